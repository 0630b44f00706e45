#include "testnet/disk/memory_block_store.h"

#include "block/merkle.h"
#include "engine/held_log.h"

namespace blockrelay {

StoredState MemoryBlockStore::load_state(std::size_t max_event_count) {
  StoredState state{
      .totals = get_totals(),
      .latest_events = {events.end() - std::min(events.size(), max_event_count), events.end()},
      .prune_height = prune_height_,
      .records = records_};
  if (!entries_.empty()) state.latest_block_id = entries_.back().block_id;
  return state;
}

IndexTotals MemoryBlockStore::get_totals() {
  IndexTotals totals{.event_sequence = events.size(), .log_end = cursors_.back(), .tip = tip_};
  for (const StoredBlock& block : entries_) {
    totals.max_height = std::max(totals.max_height, block.height);
    totals.held_count += block.height >= prune_height_;
    totals.waiting_count += is_waiting(block);
  }
  for (const auto& [block_id, block] : blocks) totals.list_bytes += block->header.get_list_bytes();
  return totals;
}

void MemoryBlockStore::append_events(std::span<const BlockEvent> new_events,
                                     std::span<const SignedHeader>) {
  for (const BlockEvent& event : new_events) {
    const auto [entry, is_new] = entry_indexes_.emplace(event.block_id, entries_.size());
    if (is_new) {
      entries_.push_back({event.block_id, event.parent_id, event.height});
      cursors_.push_back(advance_log_cursor(cursors_.back(), event.block_id));
    }
    StoredBlock& block = entries_[entry->second];
    std::uint64_t& sequence =
        event.type == BlockState::kHeld ? block.held_sequence : block.outcome_sequence;
    if (sequence != 0) continue;
    events.push_back(event);
    sequence = events.size();
    block.state = event.type;
    if (event.type == BlockState::kDelivered && event.height > tip_.height) {
      tip_ = {event.height, event.block_id};
    }
  }
}

void MemoryBlockStore::prune_blocks(std::uint64_t below_height) {
  prune_height_ = std::max(prune_height_, below_height);
  std::erase_if(blocks,
                [&](const auto& entry) { return entry.second->header.height < below_height; });
}

void MemoryBlockStore::write_record(std::string_view name, ByteSpan value) {
  records_[std::string(name)].assign(value.begin(), value.end());
}

std::optional<StoredBlock> MemoryBlockStore::inspect_entry(const BlockId& block_id) const {
  const auto entry = entry_indexes_.find(block_id);
  if (entry == entry_indexes_.end()) return std::nullopt;
  return entries_[entry->second];
}

std::vector<StoredBlock> MemoryBlockStore::find_waiting_children(const BlockId& parent_id,
                                                                 std::size_t max_count) {
  std::vector<StoredBlock> children;
  for (const StoredBlock& block : entries_) {
    if (children.size() == max_count) break;
    if (is_waiting(block) && block.parent_id == parent_id) children.push_back(block);
  }
  return children;
}

std::vector<StoredBlock> MemoryBlockStore::find_due_blocks(std::size_t max_count) {
  std::vector<StoredBlock> due_blocks;
  for (const StoredBlock& block : entries_) {
    if (due_blocks.size() == max_count) break;
    if (!is_waiting(block)) continue;
    const std::optional<StoredBlock> parent = inspect_entry(block.parent_id);
    if (parent && parent->state == BlockState::kDelivered) due_blocks.push_back(block);
  }
  return due_blocks;
}

LogPage MemoryBlockStore::read_log(const LogCursor& cursor, const LogCursor& end,
                                   std::size_t max_entry_count) {
  const bool is_known =
      cursor.entry_count <= end.entry_count && cursors_[cursor.entry_count] == cursor;
  std::size_t index = is_known ? cursor.entry_count : 0;
  LogPage page;
  for (; index < end.entry_count; ++index) {
    const StoredBlock& block = entries_[index];
    if (block.height < prune_height_) continue;
    if (page.entries.size() == max_entry_count) break;
    page.entries.push_back({block.height, block.block_id});
  }
  page.cursor = cursors_[index];
  return page;
}

SignedHeader MemoryBlockStore::read_header(const BlockId& block_id) {
  return *MemoryBlockStore::read_block(block_id);
}

std::vector<Hash> MemoryBlockStore::read_chunk_roots(const BlockId& block_id) {
  return read_block(block_id)->body.chunk_roots;
}

Bytes MemoryBlockStore::read_chunk(const BlockId& block_id, std::size_t chunk_index) {
  const BlockBody& body = read_block(block_id)->body;
  check_range("chunk_count", chunk_index + 1, 1, body.chunk_roots.size());
  const std::size_t begin = chunk_index * kChunkTransactionCount;
  const std::size_t end = std::min(begin + kChunkTransactionCount, body.get_transaction_count());
  return Bytes(body.buffer.data() + body.offsets[begin], body.buffer.data() + body.offsets[end]);
}

BlockPtr MemoryBlockStore::read_block(const BlockId& block_id) {
  const auto entry = blocks.find(block_id);
  if (entry == blocks.end()) throw DamagedBlockError("block_id=" + to_hex(block_id) + " is absent");
  return entry->second;
}

bool MemoryBlockStore::is_waiting(const StoredBlock& block) const {
  return block.state == BlockState::kHeld && block.height >= prune_height_;
}

}  // namespace blockrelay
