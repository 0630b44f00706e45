// The bounded working set of the durable block index.
#pragma once

#include <list>
#include <set>

#include "index/held_log.h"
#include "index/index_lookups.h"

namespace blockrelay {

/// No chain reaches this height, and a store may keep heights as signed integers.
constexpr std::uint64_t kMaxHeight = INT64_MAX;

/// The part of the store's index that the engine has reported. The store is briefly ahead of it.
struct IndexView {
  std::uint64_t event_sequence = 0;
  BlockId checkpoint_id{};

  /// Returns the block's state as of event_sequence, or nothing if it was not held then.
  std::optional<BlockState> get_state(const StoredBlock& block) const;
};

enum class Presence : std::uint8_t {
  kUnknown,  ///< The answer requires a lookup of the block's ID.
  kNew,      ///< The node has never held the block.
  kLost,     ///< The contents are damaged, or their deletion was undone.
  kStored,
  kObsolete,  ///< The height is pruned, or is not above the checkpoint.
  kRejected,
};

constexpr bool is_needed(Presence presence) {
  return presence == Presence::kNew || presence == Presence::kLost;
}

/// Has the totals of the store's index, the damaged blocks, and the working set: the blocks with
/// the latest events. Changes only after the store has, so everything that it reports is durable.
/// Eviction ignores heights, so no flood of blocks keeps those of another branch out.
/// Complexity: O(log capacity) per block.
class BlockIndex {
 public:
  /// state.totals.checkpoint counts as delivered. state.latest_events must have no gap, and only
  /// stored blocks. is_checkpoint_waiting: the store has the checkpoint in state kHeld.
  BlockIndex(const StoredState& state, std::size_t capacity, bool is_checkpoint_waiting = false);
  BlockIndex(const BlockIndex&) = delete;

  /// The more fields are known, the rarer kUnknown is. It never applies to the header of a child of
  /// a recent delivery above all rejected heights. A lookup that precedes a commit can only cause a
  /// redundant download.
  Presence get_presence(const BlockReference& block, const IndexLookups& lookups = {}) const;
  Presence get_presence(const SignedHeader& header, const IndexLookups& lookups = {}) const;
  /// The block's presence must be kStored with these lookups.
  BlockState get_stored_state(const BlockId& block_id, const IndexLookups& lookups) const;
  /// Returns nothing if the answer requires a lookup of header.parent_id.
  std::optional<bool> is_parent_rejected(const Header& header,
                                         const IndexLookups& lookups = {}) const;
  /// Returns true if the block is outside the working set, and the store may have an entry.
  bool requires_lookup(const BlockId& block_id) const;
  bool is_height_obsolete(std::uint64_t height) const {
    return height < totals_.prune_height || height <= totals_.checkpoint.height;
  }

  // These functions know only the working set and the damaged blocks.
  /// Returns the height of an unpruned block with a kHeld event, even while it is damaged.
  std::optional<std::uint64_t> find_held_height(const BlockId& block_id) const;
  bool is_held(const BlockId& block_id) const { return find_held_height(block_id).has_value(); }
  /// Returns the height of a delivered block. The checkpoint and the tip are always known.
  std::optional<std::uint64_t> find_delivered_height(const BlockId& block_id) const;

  IndexView get_view() const { return {totals_.event_sequence, totals_.checkpoint.block_id}; }
  const IndexTotals& get_totals() const { return totals_; }
  const HeldLog& get_held_log() const { return held_log_; }
  std::size_t get_capacity() const { return capacity_; }
  /// Changes with each decision that makes earlier lookups obsolete.
  std::uint64_t get_lookup_generation() const { return lookup_generation_; }
  const BlockReference& get_checkpoint() const { return totals_.checkpoint; }
  const BlockReference& get_tip() const { return get_tip(totals_); }
  static const BlockReference& get_tip(const IndexTotals& totals) {
    return totals.tip.height > totals.checkpoint.height ? totals.tip : totals.checkpoint;
  }
  std::uint64_t get_prune_height() const { return totals_.prune_height; }
  std::uint64_t get_finalized_height() const {
    return totals_.finalized ? totals_.finalized->height : 0;
  }
  /// Unlike IndexTotals::waiting_count, excludes the checkpoint.
  std::size_t get_waiting_count() const;
  bool is_damaged(const BlockId& block_id) const { return damaged_heights_.contains(block_id); }
  const std::set<BlockReference>& get_damaged_blocks() const { return damaged_blocks_; }
  /// Returns true if the store may have a waiting block whose parent is delivered.
  bool are_deliveries_due() const { return are_deliveries_due_; }

  // totals are those of the store after the change.
  void apply_commit(std::span<const BlockEvent> events, const IndexTotals& totals,
                    bool are_deliveries_due);
  void apply_decision(const IndexTotals& totals);
  /// Takes the counts that garbage collection lowers.
  void update_counts(const IndexTotals& totals);
  /// Follows a rejection or an undo, either of which can change the availability of any block.
  void invalidate_entries();
  /// Follows a commit that has restored or rejected a block.
  void clear_working_set();
  /// Returns true if the damage is new. The store must have an entry for the block.
  bool mark_damaged(const BlockReference& block);
  void clear_damage(const BlockId& block_id);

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
  bool is_checkpoint_waiting_;
  IndexTotals totals_;
  bool are_deliveries_due_;
  /// No stored block outside the working set is higher. 0 if there is none.
  std::uint64_t max_evicted_height_;
  std::uint64_t lookup_generation_ = 0;
  /// Ordered by each block's latest event, oldest first.
  std::list<Entry> entries_;
  std::map<BlockId, std::list<Entry>::iterator> entries_by_id_;
  std::set<BlockReference> damaged_blocks_;
  std::map<BlockId, std::uint64_t> damaged_heights_;
  HeldLog held_log_;
};

}  // namespace blockrelay
