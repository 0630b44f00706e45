#include "index/block_index.h"

#include <algorithm>

namespace blockrelay {

std::optional<BlockState> IndexView::get_state(const StoredBlock& block) const {
  if (block.held_sequence > event_sequence) return std::nullopt;
  // The root gets no event, because it would follow those of its descendants.
  if (block.block_id == root_id) return BlockState::kDelivered;
  return block.outcome_sequence > event_sequence ? BlockState::kHeld : block.state;
}

BlockIndex::BlockIndex(const BlockReference& root, const std::optional<StoredBlock>& root_entry,
                       const StoredState& state, std::size_t capacity)
    : capacity_(capacity),
      root_(root),
      is_root_waiting_(root_entry && root_entry->state == BlockState::kHeld),
      totals_(state.totals),
      prune_height_(state.prune_height),
      are_deliveries_due_(get_waiting_count() > 0),
      max_evicted_height_(state.latest_events.size() < totals_.event_sequence ? totals_.max_height
                                                                              : 0),
      held_log_(totals_.log_end, capacity) {
  for (const BlockEvent& event : state.latest_events) apply_event(event);
  for (const BlockReference& block : state.damaged_blocks) set_damaged(block, true);
}

bool BlockIndex::contains_block(const BlockId& block_id) const {
  return entries_by_id_.contains(block_id) || is_damaged(block_id);
}

bool BlockIndex::requires_lookup(const BlockId& block_id) const {
  return max_evicted_height_ > 0 && !contains_block(block_id);
}

bool BlockIndex::requires_lookup(const BlockReference& block) const {
  return block.height <= max_evicted_height_ && requires_lookup(block.block_id);
}

bool BlockIndex::requires_lookup(const SignedHeader& header) const {
  // Each child of a delivered block has an event after that delivery, and so is evicted later. The
  // root is the exception.
  const Entry* parent = find_entry(header.header.parent_id);
  const bool has_all_siblings = parent != nullptr && parent->state == BlockState::kDelivered &&
                                !are_deliveries_due_ && header.block_id != root_.block_id;
  return !has_all_siblings && requires_lookup(get_block_reference(header));
}

std::optional<std::uint64_t> BlockIndex::find_held_height(const BlockId& block_id) const {
  if (is_damaged(block_id)) return damaged_heights_.at(block_id);
  const Entry* entry = find_entry(block_id);
  if (entry == nullptr || entry->block.height < prune_height_) return std::nullopt;
  return entry->block.height;
}

bool BlockIndex::needs_block(const BlockReference& block) const {
  if (block.height < prune_height_) return false;
  return contains_block(block.block_id) ? is_damaged(block.block_id) : block.height > root_.height;
}

std::optional<std::uint64_t> BlockIndex::find_delivered_height(const BlockId& block_id) const {
  if (block_id == root_.block_id) return root_.height;
  if (block_id == get_tip().block_id) return get_tip().height;
  const Entry* entry = find_entry(block_id);
  if (entry == nullptr || entry->state != BlockState::kDelivered) return std::nullopt;
  return entry->block.height;
}

const BlockReference& BlockIndex::get_tip() const {
  return totals_.tip.height > root_.height ? totals_.tip : root_;
}

std::uint64_t BlockIndex::get_max_held_height() const {
  return totals_.max_height < prune_height_ ? 0 : totals_.max_height;
}

std::size_t BlockIndex::get_waiting_count() const {
  const bool includes_root =
      is_root_waiting_ && root_.height >= prune_height_ && totals_.waiting_count > 0;
  return totals_.waiting_count - includes_root;
}

void BlockIndex::apply_commit(std::span<const BlockEvent> events, const IndexTotals& totals,
                              bool are_deliveries_due) {
  for (const BlockEvent& event : events) {
    apply_event(event);
    if (event.type == BlockState::kHeld) held_log_.append_block({event.height, event.block_id});
  }
  // The store skips an event that it has already, and its log is the one that cursors refer to.
  if (held_log_.get_end() != totals.log_end) held_log_ = HeldLog(totals.log_end, capacity_);
  totals_ = totals;
  are_deliveries_due_ = are_deliveries_due;
}

void BlockIndex::prune_blocks(std::uint64_t below_height, const IndexTotals& totals) {
  prune_height_ = std::max(prune_height_, below_height);
  // If a failed commit has taken effect, its repetition reports the events and updates the totals.
  if (totals.event_sequence == totals_.event_sequence) totals_ = totals;
  std::erase_if(damaged_blocks_, [&](const auto& block) { return block.height < prune_height_; });
  std::erase_if(damaged_heights_, [&](const auto& entry) { return entry.second < prune_height_; });
}

bool BlockIndex::set_damaged(const BlockReference& block, bool is_damaged) {
  if (block.height < prune_height_) return false;
  if (is_damaged) {
    damaged_heights_.emplace(block.block_id, block.height);
    return damaged_blocks_.insert(block).second;
  }
  damaged_heights_.erase(block.block_id);
  return damaged_blocks_.erase(block) > 0;
}

void BlockIndex::check_invariants() const {
  for (const auto& [block, state] : entries_) {
    const bool is_delivered = state == BlockState::kDelivered;
    if (block.height > (is_delivered ? get_tip().height : totals_.max_height)) {
      throw std::logic_error("block_id=" + to_hex(block.block_id) + " is above the index totals");
    }
  }
  if (entries_.size() > capacity_ || entries_.size() != entries_by_id_.size() ||
      damaged_blocks_.size() != damaged_heights_.size()) {
    throw std::logic_error("a container of the block index has an unexpected size");
  }
}

const BlockIndex::Entry* BlockIndex::find_entry(const BlockId& block_id) const {
  const auto entry = entries_by_id_.find(block_id);
  return entry == entries_by_id_.end() ? nullptr : &*entry->second;
}

void BlockIndex::apply_event(const BlockEvent& event) {
  const auto [entry, is_new] = entries_by_id_.try_emplace(event.block_id);
  if (!is_new) entries_.erase(entry->second);
  entry->second =
      entries_.insert(entries_.end(), Entry{{event.height, event.block_id}, event.type});
  if (entries_.size() <= capacity_) return;
  max_evicted_height_ = std::max(max_evicted_height_, entries_.front().block.height);
  entries_by_id_.erase(entries_.front().block.block_id);
  entries_.pop_front();
}

}  // namespace blockrelay
