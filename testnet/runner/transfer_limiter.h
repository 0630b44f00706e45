// Limits how many block-sized request bodies the harness holds at once.
#pragma once

#include <list>
#include <set>

#include "testnet/network/network_model.h"

namespace blockrelay::testnet {

/// Starts transfers in order, at most max_active_count at once. Those of a paused node neither
/// start nor count towards the limit, so they cannot block other nodes.
class TransferLimiter {
 public:
  explicit TransferLimiter(std::size_t max_active_count) : max_active_count_(max_active_count) {}

  /// start_transfer may run inside this call. finish_transfer must follow it, in a later call.
  void add_transfer(NodeIndex node, std::function<void()> start_transfer);
  void finish_transfer(NodeIndex node);
  void pause_node(NodeIndex node);
  void resume_node(NodeIndex node);

 private:
  void start_transfers();

  std::size_t max_active_count_;
  std::list<std::pair<NodeIndex, std::function<void()>>> pending_transfers_;
  std::multiset<NodeIndex> active_nodes_;
  std::set<NodeIndex> paused_nodes_;
};

}  // namespace blockrelay::testnet
