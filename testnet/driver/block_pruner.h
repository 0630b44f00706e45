// Keeps the nodes' disk use independent of the length of a run.
#pragma once

#include <set>

#include "testnet/driver/node_observer.h"

namespace blockrelay::testnet {

/// Prunes a block only after every node of every host has delivered the following round, and after
/// reading it back. Nothing is pruned until the last wipe has ended, because a wiped node needs the
/// whole chain.
class BlockPruner {
 public:
  /// The rounds that a node stores at once if no node lags.
  static constexpr std::size_t kRetainedRoundCount = 3;

  BlockPruner(RunContext& context, NodeObserver& observer)
      : context_(context), observer_(observer) {}

  /// Every host calls it before filling the pools of round. Starts to prune if the options say so.
  void prepare_round(std::size_t round);
  /// Ignores paused nodes.
  bool is_pruning() const;

 private:
  bool has_delivered_round(NodeIndex node, std::size_t round) const;
  bool is_round_needed(std::size_t round) const;
  std::uint64_t compute_prune_height() const;
  /// Reads the blocks from first_block on that the prune will delete, one at a time, and prunes.
  void prune_node(NodeIndex node, std::size_t kill_count, std::uint64_t below_height,
                  BlockOrdinal first_block);

  RunContext& context_;
  NodeObserver& observer_;
  /// The leading rounds that no node of this host, and no node of any host, still has to download.
  std::size_t local_round_count_ = 0;
  std::size_t common_round_count_ = 0;
  /// The node and kill count of each prune in progress.
  std::set<std::pair<NodeIndex, std::size_t>> active_prunes_;
};

}  // namespace blockrelay::testnet
