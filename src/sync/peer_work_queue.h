// Limits the index reads and signature checks that peers can cause.
#pragma once

#include "base/token_bucket.h"
#include "index/store_client.h"
#include "transport/link_id.h"

namespace blockrelay {

// Nominal CPU times. They only weigh the kinds of work against each other and against the share.
constexpr Duration kIndexRowCost = 20us;
constexpr Duration kHeaderReadCost = 50us;
constexpr Duration kSignatureCheckCost = 60us;

/// Each network group, which is a subnet or a single peer in a private network, has a token bucket
/// for a tenth of one core. Operations beyond it wait in the order of their submission. A caller
/// has at most one operation per link outstanding, so the links of a group take turns and the queue
/// is bounded. A group's debt outlives its links, so reconnecting gains nothing.
class PeerWorkQueue {
 public:
  explicit PeerWorkQueue(StoreClient& store) : store_(store) {}

  void add_peer(LinkId link_id, std::uint64_t network_group);
  /// The completions of the link's operations never run.
  void remove_peer(TimePoint now, LinkId link_id);

  void submit_operation(TimePoint now, LinkId link_id, Duration cost, StoreOperation operation);
  /// Charges work that the caller does itself. Returns false, and charges nothing, if the group's
  /// bucket is empty.
  [[nodiscard]] bool charge_cost(TimePoint now, LinkId link_id, Duration cost);

  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return deadline_; }

 private:
  struct Peer {
    std::uint64_t network_group = 0;
  };

  struct Task {
    std::weak_ptr<const Peer> peer;
    Duration cost;
    StoreOperation operation;
  };

  struct Group {
    TokenBucket bucket;
    std::list<Task> tasks;

    bool charge_cost(TimePoint now, Duration cost);
  };

  void start_tasks(TimePoint now, Group& group);

  StoreClient& store_;
  LinkMap<std::shared_ptr<const Peer>> peers_;
  std::map<std::uint64_t, Group> groups_;
  TimePoint deadline_ = kNoDeadline;
};

}  // namespace blockrelay
