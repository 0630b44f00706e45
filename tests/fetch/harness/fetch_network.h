// Fetchers with real assemblies and the real transport, on modelled links in virtual time.
#pragma once

#include <map>
#include <set>

#include "fetch/fetcher.h"
#include "fetch/messages.h"
#include "testnet/network/network_model.h"
#include "tests/compact/harness/assembly_harness.h"

namespace blockrelay {

class FetchNetwork;

/// Stands in for the engine. The LinkId of a peer is its node index.
class FetchNode final : public BlockLookup, public TransportListener, public JobRunner {
 public:
  FetchNode(FetchNetwork& network, LinkId node_index, const FetchConfig& config);

  /// Creates the block's assembly, without starting a fetch.
  BlockAssembly& add_block(const SignedHeader& header);
  /// Treats every peer that has the block now as a holder.
  void fetch_block(const SignedHeader& header, FetchMode mode = FetchMode::kMatched);
  /// Compares the bytes.
  bool has_block(const Block& block) const;
  /// Runs expired timers and sends packets. Must follow every input.
  void poll_output();

  BlockPtr find_cached_block(const BlockId& block_id) const override;
  bool may_have_block(const BlockId& block_id) const override {
    return stored_blocks.contains(block_id);
  }
  void ban_peer(TimePoint now, LinkId link_id, std::string_view reason);
  void handle_message(TimePoint now, LinkId link_id, ByteSpan message) override;
  void handle_datagrams(TimePoint, LinkId, std::span<const ByteSpan>) override {}
  void handle_datagram_loss(TimePoint, LinkId, std::uint64_t) override {}
  std::size_t poll_datagrams(TimePoint, DatagramClass, const LinkSet&,
                             std::span<OutgoingDatagram>) override {
    return 0;
  }
  void submit_job(Job job) override;

  PoolSnapshot pool;
  std::map<BlockId, BlockPtr> cached_blocks, stored_blocks;
  /// Applied to each message of this node that carries block data. An empty result is dropped.
  std::function<void(Bytes& message)> alter_data_message;
  std::set<LinkId> peers, banned_peers, credited_peers;
  std::size_t disk_read_count = 0, relayed_header_count = 0;
  /// The jobs that have hashed the pool.
  std::size_t match_count = 0;
  const std::unique_ptr<Transport> transport = create_paced_transport({});
  Fetcher fetcher;
  std::map<BlockId, std::unique_ptr<BlockAssembly>> assemblies;

 private:
  void run_action(const Fetcher::ReadChunkRoots& read);
  void run_action(const Fetcher::ReadChunk& read);
  void run_action(const Fetcher::RelayedHeader& relayed);
  void run_action(const Fetcher::BanPeer& ban);
  void run_action(const Fetcher::CreditPeer& credit) { credited_peers.insert(credit.link_id); }

  FetchNetwork& network_;
  LinkId node_index_;
  TimePoint timer_time_ = kNoDeadline;
};

struct FetchNetworkOptions {
  std::size_t node_count = 5;
  /// Connects node i to node i + 1, instead of node 0 to every other node.
  bool is_chain = false;
  Duration rtt = 100ms;
  double loss_rate = 0;
  /// Per node; the last entry repeats. Each downlink has four times the rate.
  std::vector<double> uplink_mbps{50};
  /// Of node 0's uplink and downlink.
  Duration client_queue_capacity = 100ms;
  /// The idle time before the constructor returns, in which the transports measure their links.
  Duration warm_up_duration = 5s;
};

class FetchNetwork {
 public:
  explicit FetchNetwork(const FetchNetworkOptions& options = {});
  ~FetchNetwork();

  FetchNode& get_node(std::size_t node_index) { return nodes_.at(node_index); }
  TimePoint get_time() const { return now_; }
  void connect_nodes(LinkId first, LinkId second);
  /// Gives block to every node but node 0.
  void cache_at_peers(const BlockPtr& block);
  /// Returns the elapsed time, which is timeout if is_done never held.
  Duration run_until(const std::function<bool()>& is_done, Duration timeout = 60s);
  /// Returns the time until no node has an assembly.
  Duration run_until_complete();
  void advance_time(Duration duration);
  /// Runs until a small packet of another program has gone from node 0 to node 1 and back. Returns
  /// the elapsed time, or Duration::max() if a queue has dropped it.
  Duration measure_rtt();

  void schedule_event(TimePoint time, LinkId node_index, std::function<void()> action);
  void send_packet(LinkId source, const OutgoingPacket& packet);

 private:
  testnet::NetworkModel model_;
  TimePoint now_{1s};
  std::multimap<TimePoint, std::pair<LinkId, std::function<void()>>> events_;
  std::deque<FetchNode> nodes_;
};

}  // namespace blockrelay
