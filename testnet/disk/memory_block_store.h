// A BlockStore that keeps references to the written blocks instead of files.
#pragma once

#include "index/block_store.h"

namespace blockrelay {

/// A copy is a backup. Queries scan the index, so it suits only short chains. Thread safety: one
/// caller at a time.
class MemoryBlockStore : public BlockStore {
 public:
  StoredState load_state(std::size_t max_event_count) override;
  IndexTotals get_totals() override;
  void write_block(const BlockPtr& block) override { blocks[block->block_id] = block; }
  void append_events(std::span<const BlockEvent> new_events,
                     std::span<const SignedHeader> held_headers) override;
  void prune_blocks(std::uint64_t below_height) override;
  void write_record(std::string_view name, ByteSpan value) override;
  std::optional<StoredBlock> find_entry(const BlockId& block_id) override {
    return inspect_entry(block_id);
  }
  std::vector<StoredBlock> find_waiting_children(const BlockId& parent_id,
                                                 std::size_t max_count) override;
  std::vector<StoredBlock> find_due_blocks(std::size_t max_count) override;
  LogPage read_log(const LogCursor& cursor, const LogCursor& end,
                   std::size_t max_entry_count) override;
  SignedHeader read_header(const BlockId& block_id) override;
  std::vector<Hash> read_chunk_roots(const BlockId& block_id) override;
  Bytes read_chunk(const BlockId& block_id, std::size_t chunk_index) override;
  BlockPtr read_block(const BlockId& block_id) override;
  /// As find_entry, without the effects of an override.
  std::optional<StoredBlock> inspect_entry(const BlockId& block_id) const;

  /// Includes the events of pruned blocks.
  std::vector<BlockEvent> events;
  std::map<BlockId, BlockPtr> blocks;

 private:
  bool is_waiting(const StoredBlock& block) const;

  /// In the order of the held log.
  std::vector<StoredBlock> entries_;
  std::map<BlockId, std::size_t> entry_indexes_;
  /// cursors_[n] follows the first n entries.
  std::vector<LogCursor> cursors_{LogCursor()};
  BlockReference tip_;
  std::uint64_t prune_height_ = 0;
  std::map<std::string, Bytes, std::less<>> records_;
};

}  // namespace blockrelay
