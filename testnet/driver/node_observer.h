// Follows each node's events and reads its blocks back.
#pragma once

#include <deque>

#include "testnet/driver/run_context.h"

namespace blockrelay::testnet {

/// Passes everything that it observes to the history and to the promise checker.
class NodeObserver {
 public:
  /// handle_delivery runs after each delivered event has been recorded.
  NodeObserver(RunContext& context, std::function<void(NodeIndex)> handle_delivery);

  /// Subscribes to the node's events. After a restart, also checks what has survived it.
  void handle_node_start(NodeIndex node, std::optional<TimePoint> wipe_time);
  /// Returns whether the node has replayed every event that it reported before its restart.
  bool has_replayed_log(NodeIndex node) const;
  /// Checks the events that were read before this host had learnt of their block's publish call.
  void check_deferred_events();
  /// handle_completion runs unless the node is killed first.
  void read_block(
      NodeIndex node, BlockOrdinal block, std::string_view reason,
      const Cluster::Task& handle_completion = [] {});

  /// Reads the statistics and every block of every running node.
  void read_final_state();
  bool has_pending_requests() const { return pending_request_count_ > 0; }

 private:
  struct Subscription {
    std::size_t id = 0;
    /// The log index of the next event.
    std::size_t next_index = 0;
    /// The number of events that the log is known to have had at the request.
    std::size_t initial_event_count = 0;
  };

  /// A non-empty last_event_id must be that of the last known event, or precede a wipe.
  void subscribe_to_events(NodeIndex node, const std::string& last_event_id,
                           unsigned expected_status);
  /// Returns whether block_id may belong to a publish call that another host has yet to report.
  bool may_be_unreported(const BlockId& block_id) const;
  void check_event(TimePoint time, NodeIndex node, Subscription& subscription,
                   const NodeEvent& event);
  /// Probes until the node is ready or killed, and then reads blocks_to_read.
  void probe_readiness(NodeIndex node, std::size_t kill_count,
                       const std::vector<BlockOrdinal>& blocks_to_read);

  RunContext& context_;
  std::function<void(NodeIndex)> handle_delivery_;
  /// The subscriptions to each node's latest process. Events of older ones are ignored.
  std::vector<std::vector<std::shared_ptr<Subscription>>> subscriptions_;
  /// Each task checks one event of that block. No queue is empty.
  std::map<NodeIndex, std::deque<std::pair<BlockId, Cluster::Task>>> deferred_events_;
  std::size_t next_subscription_id_ = 0;
  /// Counts only the requests of read_final_state.
  std::size_t pending_request_count_ = 0;
};

}  // namespace blockrelay::testnet
