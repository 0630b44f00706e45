#include "index/block_index.h"

#include <algorithm>

#include "base/check.h"

namespace blockrelay {

std::optional<BlockState> IndexView::get_state(const StoredBlock& block) const {
  if (block.held_sequence > event_sequence) return std::nullopt;
  // The checkpoint gets no event, because it would follow those of its descendants.
  if (block.block_id == checkpoint_id) return BlockState::kDelivered;
  return block.outcome_sequence > event_sequence ? BlockState::kHeld : block.state;
}

BlockIndex::BlockIndex(const StoredState& state, std::size_t capacity, bool is_checkpoint_waiting)
    : capacity_(capacity),
      is_checkpoint_waiting_(is_checkpoint_waiting),
      totals_(state.totals),
      are_deliveries_due_(get_waiting_count() > 0),
      max_evicted_height_(state.latest_events.size() < totals_.event_sequence ? totals_.max_height
                                                                              : 0),
      held_log_(totals_.log_end, capacity) {
  BLOCKRELAY_CHECK(capacity >= 1);
  for (const BlockEvent& event : state.latest_events) apply_event(event);
  for (const BlockReference& block : state.damaged_blocks) mark_damaged(block);
}

Presence BlockIndex::get_presence(const BlockReference& block, const IndexLookups& lookups) const {
  if (block.height < totals_.prune_height) return Presence::kObsolete;
  if (is_damaged(block.block_id)) return Presence::kLost;
  if (entries_by_id_.contains(block.block_id)) return Presence::kStored;
  const auto lookup = lookups.find(block.block_id);
  if (lookup == lookups.end() && block.height <= max_evicted_height_ && max_evicted_height_ > 0) {
    return Presence::kUnknown;
  }
  const std::optional<StoredBlock> entry = lookup == lookups.end() ? std::nullopt : lookup->second;
  const bool has_entry = entry && get_view().get_state(*entry);
  if (has_entry && entry->availability == Availability::kRejected) return Presence::kRejected;
  if (has_entry && entry->availability != Availability::kAbsent) return Presence::kStored;
  if (is_height_obsolete(block.height)) return Presence::kObsolete;
  return has_entry ? Presence::kLost : Presence::kNew;
}

Presence BlockIndex::get_presence(const SignedHeader& header, const IndexLookups& lookups) const {
  const Presence presence = get_presence(get_block_reference(header), lookups);
  if (presence != Presence::kUnknown) return presence;
  // Each child of a delivered block has an event after that delivery, and so is evicted later. The
  // checkpoint and a block that was rejected before its parent's delivery are the exceptions.
  const Entry* parent = find_entry(header.header.parent_id);
  const bool has_all_siblings = parent != nullptr && parent->state == BlockState::kDelivered &&
                                !are_deliveries_due_ &&
                                header.block_id != get_checkpoint().block_id;
  if (!has_all_siblings ||
      header.header.height <= std::max(get_finalized_height(), totals_.max_refused_height))
    return presence;
  return is_height_obsolete(header.header.height) ? Presence::kObsolete : Presence::kNew;
}

BlockState BlockIndex::get_stored_state(const BlockId& block_id,
                                        const IndexLookups& lookups) const {
  if (block_id == get_checkpoint().block_id) return BlockState::kDelivered;
  if (const Entry* entry = find_entry(block_id)) return entry->state;
  return get_view().get_state(lookups.at(block_id).value()).value();
}

std::optional<bool> BlockIndex::is_parent_rejected(const Header& header,
                                                   const IndexLookups& lookups) const {
  if (entries_by_id_.contains(header.parent_id) || find_delivered_height(header.parent_id) ||
      header.height - 1 > std::max(max_evicted_height_, totals_.max_refused_height)) {
    return false;
  }
  const auto lookup = lookups.find(header.parent_id);
  if (lookup == lookups.end()) return std::nullopt;
  return lookup->second && lookup->second->availability == Availability::kRejected;
}

bool BlockIndex::requires_lookup(const BlockId& block_id) const {
  return max_evicted_height_ > 0 && !entries_by_id_.contains(block_id);
}

std::optional<std::uint64_t> BlockIndex::find_held_height(const BlockId& block_id) const {
  if (is_damaged(block_id)) return damaged_heights_.at(block_id);
  const Entry* entry = find_entry(block_id);
  if (entry == nullptr || entry->block.height < totals_.prune_height) return std::nullopt;
  return entry->block.height;
}

std::optional<std::uint64_t> BlockIndex::find_delivered_height(const BlockId& block_id) const {
  if (block_id == get_checkpoint().block_id) return get_checkpoint().height;
  if (block_id == get_tip().block_id) return get_tip().height;
  const Entry* entry = find_entry(block_id);
  if (entry == nullptr || entry->state != BlockState::kDelivered) return std::nullopt;
  return entry->block.height;
}

std::size_t BlockIndex::get_waiting_count() const {
  const bool includes_checkpoint = is_checkpoint_waiting_ &&
                                   get_checkpoint().height >= totals_.prune_height &&
                                   totals_.waiting_count > 0;
  return totals_.waiting_count - includes_checkpoint;
}

void BlockIndex::apply_commit(std::span<const BlockEvent> events, const IndexTotals& totals,
                              bool are_deliveries_due) {
  for (const BlockEvent& event : events) {
    apply_event(event);
    if (event.type == BlockState::kHeld) held_log_.append_block({event.height, event.block_id});
  }
  // A restored block has a log entry but no event.
  if (held_log_.get_end() != totals.log_end) held_log_ = HeldLog(totals.log_end, capacity_);
  totals_ = totals;
  are_deliveries_due_ = are_deliveries_due;
}

void BlockIndex::apply_decision(const IndexTotals& totals) {
  IndexTotals reported_totals = totals;
  // If a failed commit has taken effect, its repetition reports the events.
  if (totals.event_sequence != totals_.event_sequence) {
    reported_totals.event_sequence = totals_.event_sequence;
    reported_totals.log_end = totals_.log_end;
  }
  apply_commit({}, reported_totals, are_deliveries_due_);
  const std::uint64_t prune_height = totals.prune_height;
  std::erase_if(damaged_blocks_, [&](const auto& block) { return block.height < prune_height; });
  std::erase_if(damaged_heights_, [&](const auto& entry) { return entry.second < prune_height; });
}

void BlockIndex::update_counts(const IndexTotals& totals) {
  if (totals.log_end != totals_.log_end || totals.event_sequence != totals_.event_sequence) return;
  totals_.held_count = totals.held_count;
  totals_.waiting_count = totals.waiting_count;
  totals_.list_bytes = totals.list_bytes;
}

void BlockIndex::invalidate_entries() {
  clear_working_set();
  ++lookup_generation_;
  are_deliveries_due_ = totals_.waiting_count > 0;
}

void BlockIndex::clear_working_set() {
  entries_.clear();
  entries_by_id_.clear();
  max_evicted_height_ = totals_.max_height;
}

bool BlockIndex::mark_damaged(const BlockReference& block) {
  if (block.height < totals_.prune_height) return false;
  damaged_heights_.emplace(block.block_id, block.height);
  return damaged_blocks_.insert(block).second;
}

void BlockIndex::clear_damage(const BlockId& block_id) {
  if (const auto entry = damaged_heights_.extract(block_id)) {
    damaged_blocks_.erase({entry.mapped(), block_id});
  }
}

void BlockIndex::check_invariants() const {
  for (const Entry& entry : entries_) BLOCKRELAY_CHECK(entry.block.height <= totals_.max_height);
  BLOCKRELAY_CHECK(entries_.size() <= capacity_ && entries_.size() == entries_by_id_.size());
  BLOCKRELAY_CHECK(damaged_blocks_.size() == damaged_heights_.size());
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
