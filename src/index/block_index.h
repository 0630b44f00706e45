// The bounded working set of the durable block index.
#pragma once

#include <list>
#include <set>

#include "index/held_log.h"

namespace blockrelay {

/// The part of the store's index that the engine has reported. The store is briefly ahead of it.
struct IndexView {
  std::uint64_t event_sequence = 0;
  BlockId root_id{};

  /// Returns the block's state as of event_sequence, or nothing if it was not held then.
  std::optional<BlockState> get_state(const StoredBlock& block) const;
};

/// Has the totals of the store's index, the damaged blocks, and the working set: the blocks with
/// the latest events. Changes only after the store has, so everything that it reports is durable.
/// Eviction ignores heights, so no flood of blocks keeps those of another branch out.
/// Complexity: O(log capacity) per block.
class BlockIndex {
 public:
  /// root counts as delivered: it is the checkpoint, or else the chain ID at height 0. root_entry
  /// is its entry in the store. Precondition: capacity >= 1.
  BlockIndex(const BlockReference& root, const std::optional<StoredBlock>& root_entry,
             const StoredState& state, std::size_t capacity);
  BlockIndex(const BlockIndex&) = delete;

  /// Returns true if the block is in the working set, even if pruned, or is damaged.
  bool contains_block(const BlockId& block_id) const;
  /// Returns true if contains_block is false and yet the store may have an unpruned entry. The more
  /// fields are known, the rarer that is. It is false for every child of a recent delivery.
  bool requires_lookup(const BlockId& block_id) const;
  bool requires_lookup(const BlockReference& block) const;
  bool requires_lookup(const SignedHeader& header) const;

  // These functions treat a block that requires a lookup as unknown.
  /// Returns the height of an unpruned block with a kHeld event, even while it is damaged.
  std::optional<std::uint64_t> find_held_height(const BlockId& block_id) const;
  bool is_held(const BlockId& block_id) const { return find_held_height(block_id).has_value(); }
  /// Returns true if the block is damaged, or is unknown and above the root and the pruned heights.
  bool needs_block(const BlockReference& block) const;
  /// Returns the height of a delivered block. The root and the tip are always known.
  std::optional<std::uint64_t> find_delivered_height(const BlockId& block_id) const;

  IndexView get_view() const { return {totals_.event_sequence, root_.block_id}; }
  const HeldLog& get_held_log() const { return held_log_; }
  std::size_t get_capacity() const { return capacity_; }
  const BlockReference& get_root() const { return root_; }
  const BlockReference& get_tip() const;
  std::uint64_t get_max_held_height() const;
  std::uint64_t get_prune_height() const { return prune_height_; }
  std::size_t get_held_count() const { return totals_.held_count; }
  std::size_t get_waiting_count() const;
  /// Unlike get_waiting_count, includes the root.
  bool has_waiting_blocks() const { return totals_.waiting_count > 0; }
  bool is_damaged(const BlockId& block_id) const { return damaged_heights_.contains(block_id); }
  const std::set<BlockReference>& get_damaged_blocks() const { return damaged_blocks_; }
  /// Returns true if the store may have a waiting block whose parent is delivered.
  bool are_deliveries_due() const { return are_deliveries_due_; }

  /// totals are those of the store after the change.
  void apply_commit(std::span<const BlockEvent> events, const IndexTotals& totals,
                    bool are_deliveries_due);
  void prune_blocks(std::uint64_t below_height, const IndexTotals& totals);
  /// Returns true if the flag has changed. Precondition: the store has an entry for the block.
  bool set_damaged(const BlockReference& block, bool is_damaged);

  /// Throws std::logic_error if the working set exceeds its capacity or contradicts the totals.
  void check_invariants() const;

 private:
  struct Entry {
    BlockReference block;
    BlockState state = BlockState::kHeld;
  };

  const Entry* find_entry(const BlockId& block_id) const;
  void apply_event(const BlockEvent& event);

  std::size_t capacity_;
  BlockReference root_;
  /// The store counts the root as waiting.
  bool is_root_waiting_;
  IndexTotals totals_;
  std::uint64_t prune_height_;
  bool are_deliveries_due_;
  /// No stored block outside the working set is higher. 0 if there is none.
  std::uint64_t max_evicted_height_;
  /// Ordered by each block's latest event, oldest first.
  std::list<Entry> entries_;
  std::map<BlockId, std::list<Entry>::iterator> entries_by_id_;
  std::set<BlockReference> damaged_blocks_;
  std::map<BlockId, std::uint64_t> damaged_heights_;
  HeldLog held_log_;
};

}  // namespace blockrelay
