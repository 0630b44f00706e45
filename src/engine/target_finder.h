// Finds the height up to which the node is catching up.
#pragma once

#include "engine/block_tracker.h"
#include "engine/holder_client.h"
#include "index/tree_summary.h"

namespace blockrelay {

/// Combines the tracked blocks with a TreeSummary, which it keeps current while that matters.
class TargetFinder {
 public:
  /// handle_change runs after each new summary.
  TargetFinder(const BlockIndex& index, HeaderTree& tree, const BlockTracker& tracker,
               const GrowthLimiter& growth_limiter, StoreClient& store,
               std::function<void()> handle_change)
      : index_(index),
        tree_(tree),
        tracker_(tracker),
        growth_limiter_(growth_limiter),
        store_(store),
        handle_change_(std::move(handle_change)),
        initial_header_count_(index.get_totals().header_log_end.entry_count) {}

  /// Sets the heights of progress, and is_target_delayed. chosen_links are the active links of the
  /// configured and outbound peers.
  void update_target(TimePoint now, const HolderClient& holder_client, const LinkSet& chosen_links,
                     bool is_catching_up, SyncProgress& progress);
  /// Returns the missing ancestors of each producer's waiting blocks.
  std::multimap<PublicKey, BlockId> list_gaps() const;
  /// Returns those of them that no peer is known to hold.
  std::set<BlockReference> list_untracked_gaps() const;
  /// Returns the parents whose headers the unconnected headers and the waiting blocks lack.
  std::set<BlockReference> list_missing_parents() const;

 private:
  /// Returns the highest delayed block beyond the next height that counts as a backlog: most chosen
  /// peers have delivered that height, or the tip is following the block at the storage rate limit.
  /// Rationale: the ledger cannot reject a block that is not held, so the headers of other peers
  /// must not keep a current node unready.
  std::optional<BlockReference> find_backlog(TimePoint now, const HolderClient& holder_client,
                                             const LinkSet& chosen_links) const;
  void start_summary(TimePoint now, const std::optional<BlockReference>& backlog);

  const BlockIndex& index_;
  HeaderTree& tree_;
  const BlockTracker& tracker_;
  const GrowthLimiter& growth_limiter_;
  StoreClient& store_;
  std::function<void()> handle_change_;
  std::uint64_t initial_header_count_;
  std::optional<TreeSummary> summary_;
  /// The latest backlog that a summary has checked for an exclusion, and the rows that it has read.
  std::optional<BlockReference> checked_backlog_;
  std::size_t checked_row_count_ = 0;
  std::uint64_t lookup_generation_ = 0;
  TimePoint summary_time_ = kDistantPast;
  bool is_summary_running_ = false;
  std::uint64_t tip_height_ = index_.get_tip().height;
  /// When the tip last rose and stayed far below a block that a peer holds.
  TimePoint rise_time_ = kDistantPast;
};

}  // namespace blockrelay
