// Checks events and replies against promises 1 to 4.
#pragma once

#include "testnet/report/run_record.h"

namespace blockrelay::testnet {

/// Enters each node's events in the record, and appends to its violations.
class PromiseChecker {
 public:
  /// Both arguments must outlive this object.
  PromiseChecker(const Plan& plan, RunRecord& record);

  /// Returns the events that node has reported since its last wipe.
  const std::vector<NodeEvent>& get_events(NodeIndex node) const { return events_[node]; }
  /// log_index is the event's position in the node's log, at most get_events(node).size(). An event
  /// at a known position is a replay, which must be identical.
  void check_event(TimePoint time, NodeIndex node, std::size_t log_index, const NodeEvent& event);
  /// Returns the first index from log_index on whose event is next_event or cannot have been
  /// pruned.
  std::size_t skip_pruned_events(NodeIndex node, std::size_t log_index,
                                 const NodeEvent& next_event = {}) const;
  /// From now on, node may have deleted the blocks and events below below_height.
  void record_prune(NodeIndex node, std::uint64_t below_height) {
    prune_heights_[node] = below_height;
  }
  std::uint64_t get_prune_height(NodeIndex node) const { return prune_heights_[node]; }
  void record_wipe(TimePoint time, NodeIndex node);

  void check_publish_reply(BlockOrdinal block, const PublishReply& reply);
  /// was_held is whether the node had reported the block as saved before the request.
  void check_read_reply(NodeIndex node, BlockOrdinal block, bool was_held, const ReadReply& reply);
  /// Returns whether an event or a publish reply since the last wipe says that the block is saved.
  bool is_saved(NodeIndex node, BlockOrdinal block) const;

  /// Returns is_saved for each block of each of nodes, as one byte each.
  Bytes list_saved_flags(std::span<const NodeIndex> nodes) const;
  /// Checks promise 4 at the end of observation: a block that one node of a component has saved
  /// must be held by all, and be delivered wherever its parent is. Checks only nodes;
  /// saved_flags covers the nodes of all hosts.
  void check_completeness(TimePoint now, std::span<const NodeIndex> nodes, ByteSpan saved_flags);

  void add_violation(int promise, NodeIndex node, const BlockId& block_id, std::string message);

 private:
  void check_new_event(TimePoint time, NodeIndex node, const NodeEvent& event);
  bool has_delivered_parent(NodeIndex node, BlockOrdinal block) const;

  const Plan& plan_;
  RunRecord& record_;
  std::vector<std::vector<NodeEvent>> events_;
  std::vector<std::uint64_t> prune_heights_;
  /// For each block, whether its producer has confirmed it and has not been wiped since.
  std::vector<bool> is_confirmed_;
};

}  // namespace blockrelay::testnet
