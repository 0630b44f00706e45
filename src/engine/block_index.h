// The in-memory copy of the durable block index.
#pragma once

#include <optional>
#include <set>
#include <unordered_map>

#include "engine/block_store.h"

namespace blockrelay {

/// Ordered by height first.
struct BlockReference {
  std::uint64_t height = 0;
  BlockId block_id{};

  auto operator<=>(const BlockReference&) const = default;
};

inline BlockReference get_block_reference(const SignedHeader& header) {
  return {header.header.height, header.block_id};
}

/// Changes only after the store has, so everything that it reports is durable.
/// Complexity: O(log n) per block for n blocks.
class BlockIndex {
 public:
  /// root counts as delivered: it is the checkpoint, or else the chain ID at height 0.
  BlockIndex(const BlockReference& root, const StoredState& state);

  /// Finds pruned blocks too.
  const StoredBlock* find_block(const BlockId& block_id) const;
  /// Returns true for an unpruned block with a kHeld event, even while it is damaged.
  bool is_held(const BlockId& block_id) const;
  /// Returns true if the block is damaged, or is unknown and above the root and the pruned heights.
  bool needs_block(const BlockReference& block) const;
  /// Returns the height of a delivered block or of the root.
  std::optional<std::uint64_t> find_delivered_height(const BlockId& block_id) const;
  std::vector<BlockId> get_blocks_at_height(std::uint64_t height) const;
  /// Returns the unpruned children that are in state kHeld.
  std::vector<BlockId> get_waiting_children(const BlockId& parent_id) const;
  /// Returns the parents of all unpruned blocks that are in state kHeld.
  std::set<BlockId> get_awaited_parents() const;

  const BlockReference& get_root() const { return root_; }
  const BlockReference& get_tip() const { return tip_; }
  std::uint64_t get_max_held_height() const;
  std::uint64_t get_prune_height() const { return prune_height_; }
  std::size_t get_held_count() const { return blocks_by_height_.size(); }
  std::size_t get_waiting_count() const { return waiting_children_.size(); }
  const std::set<BlockReference>& get_damaged_blocks() const { return damaged_blocks_; }

  void apply_event(const BlockEvent& event);
  void prune_blocks(std::uint64_t below_height);
  /// Returns true if the block is held and its flag has changed.
  bool set_damaged(const BlockId& block_id, bool is_damaged);

  /// Throws std::logic_error if a secondary index contradicts the blocks.
  void check_invariants() const;

 private:
  struct BlockIdHash {
    std::size_t operator()(const BlockId& block_id) const {
      return std::bit_cast<std::array<std::uint64_t, 4>>(block_id)[0];
    }
  };

  void insert_block(StoredBlock block);
  void erase_waiting_child(const StoredBlock& block);

  BlockReference root_;
  BlockReference tip_;
  std::uint64_t prune_height_;
  std::unordered_map<BlockId, StoredBlock, BlockIdHash> blocks_;
  // The secondary indexes exclude pruned blocks.
  std::multimap<std::uint64_t, BlockId> blocks_by_height_;
  std::multimap<BlockId, BlockId> waiting_children_;
  std::set<BlockReference> damaged_blocks_;
};

}  // namespace blockrelay
