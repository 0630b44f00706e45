#include "engine/block_index.h"

#include <algorithm>

namespace blockrelay {
namespace {

template <typename Key>
std::vector<BlockId> get_mapped_ids(const std::multimap<Key, BlockId>& index, const Key& key) {
  std::vector<BlockId> block_ids;
  for (auto [entry, end] = index.equal_range(key); entry != end; ++entry) {
    block_ids.push_back(entry->second);
  }
  return block_ids;
}

}  // namespace

BlockIndex::BlockIndex(const BlockReference& root, const StoredState& state)
    : root_(root), tip_(root), prune_height_(state.prune_height) {
  blocks_.reserve(state.blocks.size());
  std::uint64_t tip_sequence = 0;
  for (const StoredBlock& block : state.blocks) {
    insert_block(block);
    if (block.state != BlockState::kDelivered || block.height < tip_.height) continue;
    if (block.height > tip_.height || block.delivery_sequence < tip_sequence) {
      tip_ = {block.height, block.block_id};
      tip_sequence = block.delivery_sequence;
    }
  }
}

const StoredBlock* BlockIndex::find_block(const BlockId& block_id) const {
  const auto entry = blocks_.find(block_id);
  return entry == blocks_.end() ? nullptr : &entry->second;
}

bool BlockIndex::is_held(const BlockId& block_id) const {
  const StoredBlock* block = find_block(block_id);
  return block != nullptr && block->height >= prune_height_;
}

bool BlockIndex::needs_block(const BlockReference& block) const {
  if (block.height < prune_height_) return false;
  if (const StoredBlock* stored = find_block(block.block_id)) return stored->is_damaged;
  return block.height > root_.height;
}

std::optional<std::uint64_t> BlockIndex::find_delivered_height(const BlockId& block_id) const {
  if (block_id == root_.block_id) return root_.height;
  const StoredBlock* block = find_block(block_id);
  if (block == nullptr || block->state != BlockState::kDelivered) return std::nullopt;
  return block->height;
}

std::vector<BlockId> BlockIndex::get_blocks_at_height(std::uint64_t height) const {
  return get_mapped_ids(blocks_by_height_, height);
}

std::vector<BlockId> BlockIndex::get_waiting_children(const BlockId& parent_id) const {
  return get_mapped_ids(waiting_children_, parent_id);
}

std::set<BlockId> BlockIndex::get_awaited_parents() const {
  std::set<BlockId> parent_ids;
  for (const auto& [parent_id, block_id] : waiting_children_) parent_ids.insert(parent_id);
  return parent_ids;
}

std::uint64_t BlockIndex::get_max_held_height() const {
  return blocks_by_height_.empty() ? 0 : blocks_by_height_.rbegin()->first;
}

void BlockIndex::apply_event(const BlockEvent& event) {
  if (event.type == BlockState::kHeld) {
    insert_block({event.block_id, event.parent_id, event.height});
    return;
  }
  StoredBlock& block = blocks_.at(event.block_id);
  erase_waiting_child(block);
  block.state = event.type;
  if (event.type == BlockState::kDelivered && block.height > tip_.height) {
    tip_ = {block.height, block.block_id};
  }
}

void BlockIndex::prune_blocks(std::uint64_t below_height) {
  prune_height_ = std::max(prune_height_, below_height);
  const auto end = blocks_by_height_.lower_bound(prune_height_);
  for (auto entry = blocks_by_height_.begin(); entry != end;) {
    StoredBlock& block = blocks_.at(entry->second);
    erase_waiting_child(block);
    block.is_damaged = false;
    damaged_blocks_.erase({block.height, block.block_id});
    entry = blocks_by_height_.erase(entry);
  }
}

bool BlockIndex::set_damaged(const BlockId& block_id, bool is_damaged) {
  if (!is_held(block_id)) return false;
  StoredBlock& block = blocks_.at(block_id);
  block.is_damaged = is_damaged;
  const BlockReference reference{block.height, block_id};
  return is_damaged ? damaged_blocks_.insert(reference).second
                    : damaged_blocks_.erase(reference) > 0;
}

void BlockIndex::check_invariants() const {
  std::size_t held_count = 0, waiting_count = 0, damaged_count = 0;
  for (const auto& [block_id, block] : blocks_) {
    if (block.state == BlockState::kDelivered && block.height > tip_.height) {
      throw std::logic_error("delivered block_id=" + to_hex(block_id) + " is above the tip");
    }
    if (block.height < prune_height_) continue;
    ++held_count;
    waiting_count += block.state == BlockState::kHeld;
    damaged_count += block.is_damaged;
  }
  if (held_count != get_held_count() || waiting_count != get_waiting_count() ||
      damaged_count != damaged_blocks_.size()) {
    throw std::logic_error("the size of a secondary block index differs from its recount");
  }
}

void BlockIndex::insert_block(StoredBlock block) {
  // An event for the root would follow those of its descendants.
  if (block.block_id == root_.block_id) block.state = BlockState::kDelivered;
  const bool is_pruned = block.height < prune_height_;
  block.is_damaged &= !is_pruned;
  blocks_.emplace(block.block_id, block);
  if (is_pruned) return;
  blocks_by_height_.emplace_hint(blocks_by_height_.end(), block.height, block.block_id);
  if (block.state == BlockState::kHeld) waiting_children_.emplace(block.parent_id, block.block_id);
  if (block.is_damaged) damaged_blocks_.insert({block.height, block.block_id});
}

void BlockIndex::erase_waiting_child(const StoredBlock& block) {
  if (block.state != BlockState::kHeld) return;
  auto entry = waiting_children_.lower_bound(block.parent_id);
  while (entry->second != block.block_id) ++entry;
  waiting_children_.erase(entry);
}

}  // namespace blockrelay
