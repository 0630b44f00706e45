#include "testnet/disk/memory_block_store.h"

#include "block/merkle.h"
#include "index/log_page_builder.h"

namespace blockrelay {

StoredState MemoryBlockStore::load_state(std::size_t max_event_count) {
  StoredState state{.totals = totals_, .records = records_};
  for (std::size_t index = events.size() - std::min(events.size(), max_event_count);
       index < events.size(); ++index) {
    const BlockRow& row = get_row(events[index].block_id);
    const bool is_current = index + 1 == row.held_sequence || index + 1 == row.outcome_sequence;
    if (is_current && row.has_contents && !row.is_rejected) {
      state.latest_events.push_back(events[index]);
    }
  }
  if (!rows_.empty() && is_stored(rows_.back())) state.latest_block_id = rows_.back().block_id;
  return state;
}

IndexTotals MemoryBlockStore::get_totals() { return totals_; }

ProducerUsage MemoryBlockStore::get_producer_usage(const PublicKey& producer_key) {
  return usage_.get_usage(producer_key);
}

std::uint64_t MemoryBlockStore::read_available_bytes() {
  return capacity_bytes - std::min(capacity_bytes, totals_.list_bytes);
}

std::shared_ptr<EarlyWrite> MemoryBlockStore::begin_early_write() {
  /// The store keeps a reference to the complete block, so it needs no bytes in advance.
  struct EmptyEarlyWrite final : EarlyWrite {
    void append_bytes(std::span<const ByteSpan>) override {}
  };
  return std::make_shared<EmptyEarlyWrite>();
}

void MemoryBlockStore::finish_early_write(const BlockPtr& block, EarlyWrite&,
                                          std::span<const ListExtent>) {
  write_block(block);
  ++finished_early_write_count;
}

void MemoryBlockStore::append_events(std::span<const BlockEvent> new_events,
                                     std::span<const SignedHeader> headers) {
  update_index([&](IndexUpdater& updater) {
    for (const BlockId& block_id : updater.append_events(new_events, headers)) {
      blocks.erase(block_id);
    }
  });
}

void MemoryBlockStore::discard_block(const BlockId& block_id) {
  const std::optional<BlockRow> row = find_row(block_id);
  if (!row || !row->has_contents) blocks.erase(block_id);
}

void MemoryBlockStore::set_head(const BlockId& head_id,
                                const std::optional<BlockId>& finalized_id) {
  update_index([&](IndexUpdater& updater) { updater.set_head(head_id, finalized_id); });
}

void MemoryBlockStore::reject_block(const BlockId& block_id) {
  update_index([&](IndexUpdater& updater) { updater.reject_block(block_id); });
}

void MemoryBlockStore::undo_rejection(const BlockId& block_id) {
  update_index([&](IndexUpdater& updater) { updater.undo_rejection(block_id); });
}

void MemoryBlockStore::set_prune_height(std::uint64_t below_height) {
  update_index([&](IndexUpdater& updater) { updater.set_prune_height(below_height); });
}

void MemoryBlockStore::set_checkpoint(const BlockReference& checkpoint) {
  if (checkpoint == totals_.checkpoint) return;
  update_index([&](IndexUpdater& updater) { updater.set_checkpoint(checkpoint); });
}

bool MemoryBlockStore::collect_garbage() {
  if (find_garbage(totals_.prune_height, 1).empty()) return false;
  update_index([&](IndexUpdater& updater) {
    for (const BlockId& block_id : updater.release_garbage()) blocks.erase(block_id);
  });
  return true;
}

void MemoryBlockStore::update_index(const std::function<void(IndexUpdater&)>& update) {
  IndexUpdater updater(*this, totals_, detached_ids_);
  update(updater);
  totals_ = updater.get_totals();
  usage_.add_table(updater.get_usage_changes());
}

void MemoryBlockStore::write_record(std::string_view name, ByteSpan value) {
  records_[std::string(name)].assign(value.begin(), value.end());
}

void MemoryBlockStore::append_to_record(std::string_view name, ByteSpan bytes) {
  Bytes value = records_[std::string(name)];
  WireWriter(value).write_bytes(bytes);
  write_record(name, value);
}

std::optional<StoredBlock> MemoryBlockStore::inspect_entry(const BlockId& block_id) const {
  const std::optional<BlockRow> row = inspect_row(block_id);
  if (!row || row->is_pending()) return std::nullopt;
  return row->make_entry(totals_.prune_height);
}

std::vector<StoredBlock> MemoryBlockStore::find_waiting_children(const BlockId& parent_id,
                                                                 std::size_t max_count) {
  std::vector<StoredBlock> children;
  for (const BlockRow& row : find_children(parent_id)) {
    if (children.size() == max_count) break;
    if (is_waiting(row)) children.push_back(row.make_entry(totals_.prune_height));
  }
  return children;
}

std::vector<StoredBlock> MemoryBlockStore::find_due_blocks(std::size_t max_count) {
  std::vector<StoredBlock> due_blocks;
  for (const BlockRow& row : rows_) {
    if (due_blocks.size() == max_count) break;
    if (!is_waiting(row)) continue;
    const std::optional<BlockRow> parent = find_row(row.parent_id);
    if (parent && parent->state == BlockState::kDelivered) {
      due_blocks.push_back(row.make_entry(totals_.prune_height));
    }
  }
  return due_blocks;
}

std::vector<StoredBlock> MemoryBlockStore::find_waiting_blocks(std::uint64_t min_height,
                                                               std::size_t max_count) {
  std::vector<StoredBlock> waiting_blocks;
  for (const BlockRow& row : rows_) {
    if (is_waiting(row) && row.height >= min_height)
      waiting_blocks.push_back(row.make_entry(totals_.prune_height));
  }
  std::ranges::stable_sort(waiting_blocks, {}, &StoredBlock::height);
  waiting_blocks.resize(std::min(waiting_blocks.size(), max_count));
  return waiting_blocks;
}

std::optional<SignedHeader> MemoryBlockStore::find_header(const BlockId& block_id) {
  if (!header_indexes_.contains(block_id)) return std::nullopt;
  return headers_[header_indexes_.at(block_id)];
}

std::vector<BlockReference> MemoryBlockStore::find_pending_blocks(const PublicKey& producer_key,
                                                                  const BlockReference& first_block,
                                                                  std::size_t max_count) {
  std::vector<BlockReference> blocks;
  for (const auto& [block_id, row] : unheld_rows_) {
    if (row.is_pending() && row.get_reference() >= first_block &&
        headers_[header_indexes_.at(block_id)].header.producer_key == producer_key)
      blocks.push_back(row.get_reference());
  }
  std::ranges::sort(blocks);
  blocks.resize(std::min(blocks.size(), max_count));
  return blocks;
}

std::uint64_t MemoryBlockStore::find_pending_height(std::uint64_t entry_count) {
  std::uint64_t height = 0;
  for (const auto& [block_id, row] : unheld_rows_) {
    if (row.is_pending() && header_indexes_.at(block_id) >= entry_count)
      height = std::max(height, row.height);
  }
  return height;
}

LogPage MemoryBlockStore::read_header_log(const LogCursor& cursor, const LogCursor& end,
                                          std::size_t max_entry_count, std::uint64_t min_height) {
  LogPageBuilder page(cursor, end, max_entry_count, [this](const LogCursor& position) {
    return header_cursors_[position.entry_count] == position;
  });
  for (std::size_t index = page.get_position(); index < end.entry_count; ++index) {
    const BlockRow row = inspect_row(headers_[index].block_id).value();
    const bool is_listed = !row.is_rejected && row.height >= min_height;
    const auto block = is_listed ? std::optional(row.get_reference()) : std::nullopt;
    if (!page.add_entry(block, header_cursors_[index + 1])) break;
  }
  return page.take_page();
}

LogPage MemoryBlockStore::read_log(const LogCursor& cursor, const LogCursor& end,
                                   std::size_t max_entry_count) {
  LogPageBuilder page(cursor, end, max_entry_count, [this](const LogCursor& position) {
    return cursors_[position.entry_count] == position;
  });
  for (std::size_t index = page.get_position(); index < end.entry_count; ++index) {
    const BlockRow& row = get_row(held_log_[index]);
    const auto stored_block = is_stored(row) ? std::optional(row.get_reference()) : std::nullopt;
    if (!page.add_entry(stored_block, cursors_[index + 1])) break;
  }
  return page.take_page();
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
  Bytes chunk(body.offsets[end] - body.offsets[begin]);
  body.copy_list(body.offsets[begin], chunk);
  return chunk;
}

BlockPtr MemoryBlockStore::read_block(const BlockId& block_id) {
  const auto entry = blocks.find(block_id);
  if (entry == blocks.end()) throw DamagedBlockError("block_id=" + to_hex(block_id) + " is absent");
  return entry->second;
}

bool MemoryBlockStore::is_stored(const BlockRow& row) const {
  return row.get_availability(totals_.prune_height) == Availability::kStored;
}

bool MemoryBlockStore::is_waiting(const BlockRow& row) const {
  return row.state == BlockState::kHeld && is_stored(row);
}

}  // namespace blockrelay
