#include "tests/engine/memory_store.h"

namespace blockrelay {

void MemoryStore::write_block(const BlockPtr& block) {
  throw_if_failing(Failure::kWrite);
  blocks[block->block_id] = block;
  damaged_ids.erase(block->block_id);
}

void MemoryStore::append_events(std::span<const BlockEvent> new_events,
                                std::span<const SignedHeader> held_headers) {
  throw_if_failing(Failure::kBeforeCommit);
  for (const SignedHeader& header : held_headers) read_block(header.block_id);
  for (const BlockEvent& event : new_events) {
    const auto [entry, is_new] = block_indexes_.emplace(event.block_id, state.blocks.size());
    if (is_new) state.blocks.push_back({event.block_id, event.parent_id, event.height});
    StoredBlock& block = state.blocks[entry->second];
    if (!is_new && (event.type == BlockState::kHeld || event.type == block.state)) continue;
    events.push_back(event);
    block.state = event.type;
    if (event.type == BlockState::kDelivered) block.delivery_sequence = events.size();
  }
  throw_if_failing(Failure::kAfterCommit);
}

void MemoryStore::prune_blocks(std::uint64_t below_height) {
  throw_if_failing(Failure::kBeforeCommit);
  state.prune_height = std::max(state.prune_height, below_height);
  std::erase_if(blocks,
                [&](const auto& entry) { return entry.second->header.height < below_height; });
}

void MemoryStore::write_record(std::string_view name, ByteSpan value) {
  throw_if_failing(Failure::kBeforeCommit);
  state.records[std::string(name)].assign(value.begin(), value.end());
}

std::vector<Hash> MemoryStore::read_chunk_roots(const BlockId& block_id) {
  return read_block(block_id)->body.chunk_roots;
}

Bytes MemoryStore::read_chunk(const BlockId& block_id, std::size_t chunk_index) {
  const BlockBody& body = read_block(block_id)->body;
  check_range("chunk_count", chunk_index + 1, 1, body.chunk_roots.size());
  const std::size_t begin = chunk_index * kChunkTransactionCount;
  const std::size_t end = std::min(begin + kChunkTransactionCount, body.get_transaction_count());
  return Bytes(body.buffer.data() + body.offsets[begin], body.buffer.data() + body.offsets[end]);
}

BlockPtr MemoryStore::read_block(const BlockId& block_id) {
  if (!blocks.contains(block_id) || damaged_ids.contains(block_id)) {
    throw DamagedBlockError("block_id=" + to_hex(block_id) + " is absent or damaged");
  }
  return blocks.at(block_id);
}

void MemoryStore::throw_if_failing(Failure step) const {
  if (failure == step) throw StorageError("No space left on device");
}

}  // namespace blockrelay
