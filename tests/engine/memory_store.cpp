#include "tests/engine/memory_store.h"

namespace blockrelay {

void MemoryStore::write_block(const BlockPtr& block) {
  throw_if_failing(Failure::kWrite);
  MemoryBlockStore::write_block(block);
  damaged_ids.erase(block->block_id);
  ++write_count;
}

void MemoryStore::append_events(std::span<const BlockEvent> new_events,
                                std::span<const SignedHeader> headers) {
  throw_if_failing(Failure::kAppend);
  throw_if_failing(Failure::kBeforeCommit);
  for (const BlockEvent& event : new_events) {
    if (event.type == BlockState::kHeld && !inspect_entry(event.block_id))
      read_block(event.block_id);
  }
  MemoryBlockStore::append_events(new_events, headers);
  ++commit_count;
  throw_if_failing(Failure::kAfterCommit);
}

void MemoryStore::update_index(const std::function<void(IndexUpdater&)>& update) {
  throw_if_failing(Failure::kBeforeCommit);
  MemoryBlockStore::update_index(update);
}

void MemoryStore::write_record(std::string_view name, ByteSpan value) {
  throw_if_failing(Failure::kBeforeCommit);
  if (name == failing_record_name) throw StorageError("Input/output error");
  MemoryBlockStore::write_record(name, value);
}

std::optional<StoredBlock> MemoryStore::find_entry(const BlockId& block_id) {
  begin_query();
  return MemoryBlockStore::find_entry(block_id);
}

std::vector<StoredBlock> MemoryStore::find_waiting_children(const BlockId& parent_id,
                                                            std::size_t max_count) {
  begin_query();
  return MemoryBlockStore::find_waiting_children(parent_id, max_count);
}

std::vector<StoredBlock> MemoryStore::find_due_blocks(std::size_t max_count) {
  begin_query();
  return MemoryBlockStore::find_due_blocks(max_count);
}

std::optional<SignedHeader> MemoryStore::find_header(const BlockId& block_id) {
  begin_query();
  return MemoryBlockStore::find_header(block_id);
}

LogPage MemoryStore::read_header_log(const LogCursor& cursor, const LogCursor& end,
                                     std::size_t max_entry_count, std::uint64_t min_height) {
  begin_query();
  return MemoryBlockStore::read_header_log(cursor, end, max_entry_count, min_height);
}

LogPage MemoryStore::read_log(const LogCursor& cursor, const LogCursor& end,
                              std::size_t max_entry_count) {
  begin_query();
  return MemoryBlockStore::read_log(cursor, end, max_entry_count);
}

BlockPtr MemoryStore::read_block(const BlockId& block_id) {
  if (damaged_ids.contains(block_id)) {
    throw DamagedBlockError("block_id=" + to_hex(block_id) + " is damaged");
  }
  return MemoryBlockStore::read_block(block_id);
}

void MemoryStore::begin_query() {
  ++query_count;
  if (failure == Failure::kQuery) throw StorageError("Input/output error");
}

void MemoryStore::throw_if_failing(Failure step) const {
  if (failure == step) throw StorageError("No space left on device");
}

}  // namespace blockrelay
