// Streams with real reconstruction, joined by ideal links in virtual time.
#pragma once

#include <deque>
#include <map>

#include "compact/block_assembly.h"
#include "pool/transaction_pool.h"
#include "stream/datagram.h"
#include "stream/stream_propagation.h"
#include "tests/support/stub_transport.h"

namespace blockrelay {

/// Handles one block. A LinkId is the index of the peer.
class MeshNode final : public StubTransport, public JobRunner {
 public:
  static constexpr Duration kRtt = 20ms;
  static constexpr std::size_t kDatagramsPerMillisecond = 1;

  /// Does what the engine does for the stream's actions.
  void handle_actions(TimePoint now);
  AdmissionResult admit_header(const SignedHeader& header);
  void submit_job(Job job) override { jobs.push_back(std::move(job)); }

  const LinkStatistics& get_link_statistics(LinkId) const override { return statistics; }
  double get_uplink_rate() const override { return 1.2e6 * kDatagramsPerMillisecond; }

  LinkStatistics statistics{.min_rtt = kRtt};
  LinkSet links;
  LinkSet credited_links;
  TransactionPool pool{1 << 30};
  std::deque<Job> jobs;
  std::unique_ptr<BlockAssembly> assembly;
  BlockPtr block;
  bool prefers_fetch = false;
  std::map<LinkId, std::string> bans;
  std::unique_ptr<Propagation> stream = create_stream_factory({})(*this, *this);
};

struct MeshDatagram {
  LinkId sender, receiver;
  DatagramTag tag;
  Bytes bytes;
};

class StreamMesh {
 public:
  explicit StreamMesh(std::size_t node_count) : nodes(node_count) {}

  void connect_nodes(LinkId first, LinkId second);
  void connect_all_nodes();
  /// Returns false if is_done stays false for timeout.
  bool run_until(const std::function<bool()>& is_done, Duration timeout = 5s);
  /// An InputError bans and disconnects the sender.
  void deliver_datagram(const MeshDatagram& datagram);

  TimePoint now;
  std::deque<MeshNode> nodes;
  /// Sees and may alter each datagram on departure. Returning false drops it.
  std::function<bool(MeshDatagram&)> filter = [](MeshDatagram&) { return true; };
  /// Whether the sender of a dropped datagram learns of the loss.
  bool reports_losses = true;

 private:
  void run_node(LinkId index);
  bool send_datagram(LinkId index, DatagramClass datagram_class);

  /// The Boolean is false for a loss report.
  std::multimap<TimePoint, std::pair<bool, MeshDatagram>> in_flight_;
};

}  // namespace blockrelay
