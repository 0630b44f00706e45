// The rules by which events and decisions change an index. Every BlockStore uses them.
#pragma once

#include <set>

#include "index/usage_table.h"

namespace blockrelay {

/// Delivered blocks that are known not to descend from the head. Without this cache, each new block
/// of a long branch that the ledger ignores would cost a traversal of that branch.
using DetachedBlockCache = std::set<BlockId>;

/// Performs one transaction; BlockStore documents the operations. A DecisionError precedes every
/// change to the tables. The caller adopts the totals and the usage changes after its commit.
///
/// Invariants:
/// - The tip and its ancestors are marked as the main chain, and the finalized block and the head
///   are on it. An ancestry check therefore ends at the first main block.
/// - Blocks below a raised checkpoint keep that mark, because the headers between them may be
///   unknown.
/// - Every descendant of a rejected block is rejected, and none of them is on the main chain.
class IndexUpdater {
 public:
  IndexUpdater(IndexTables& tables, const IndexTotals& totals, DetachedBlockCache& detached_ids)
      : tables_(tables), totals_(totals), detached_ids_(detached_ids) {}

  /// Returns the blocks of kHeld events whose contents remain deleted, because they are pruned or
  /// rejected.
  std::vector<BlockId> append_events(std::span<const BlockEvent> events,
                                     std::span<const SignedHeader> headers);
  void set_head(const BlockId& head_id, const std::optional<BlockId>& finalized_id);
  void reject_block(const BlockId& block_id);
  void undo_rejection(const BlockId& block_id);
  void set_prune_height(std::uint64_t below_height);
  void set_checkpoint(const BlockReference& checkpoint);
  /// Marks one batch of garbage as deleted, and returns the blocks whose contents to remove.
  std::vector<BlockId> release_garbage();

  const IndexTotals& get_totals() const { return totals_; }
  const UsageTable& get_usage_changes() const { return usage_changes_; }

 private:
  void add_header(const SignedHeader& header);
  /// Returns whether the index has the contents afterwards.
  bool add_held_block(const SignedHeader& header);
  void restore_block(const BlockRow& row, const SignedHeader& header);
  void set_outcome(const BlockEvent& event);
  /// Returns false if the headers from the checkpoint down to the block's height lead to another
  /// block.
  bool may_precede_checkpoint(const BlockReference& block);
  void reject_subtree(const BlockRow& row);
  /// The blocks keep their outcome_sequence, so that the same verdict causes no second event.
  void revoke_invalid_verdicts(const BlockId& parent_id);
  void set_state_without_event(const BlockRow& row, BlockState state);

  /// Omits pending rows, which are never on the main chain.
  std::optional<BlockRow> find_entry_row(const BlockId& block_id);
  BlockRow get_known_row(const BlockId& block_id);
  BlockReference get_delivered_block(std::string_view field_name, const BlockId& block_id);
  bool is_on_main_chain(const BlockReference& block);
  /// A block counts as its own ancestor. Both blocks are delivered.
  bool is_ancestor(const BlockReference& ancestor, BlockReference block);
  /// Returns the block from which the tip must descend: the higher of the head and the checkpoint.
  BlockReference get_tip_ancestor() const;
  bool is_tip_candidate(const BlockRow& row) const;
  bool is_better_tip(const BlockRow& row, const BlockReference& tip);
  /// Makes row the tip if it is eligible and better than the current one.
  void offer_tip(const BlockRow& row);
  BlockReference find_best_descendant(const BlockReference& ancestor);
  void move_tip(const BlockReference& tip);

  /// Visits each descendant after its parent, unless visitor has returned false for that parent.
  void visit_descendants(
      const BlockReference& ancestor,
      const std::function<bool(const BlockRow& row, std::uint64_t parent_height)>& visitor);
  /// Stores and returns the result of change, and keeps the totals and the usage in step.
  BlockRow update_row(const BlockRow& previous_row, const std::function<void(BlockRow&)>& change);
  void count_row(const BlockRow& row, int sign);

  IndexTables& tables_;
  IndexTotals totals_;
  UsageTable usage_changes_;
  DetachedBlockCache& detached_ids_;
};

}  // namespace blockrelay
