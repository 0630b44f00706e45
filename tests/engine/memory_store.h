// A BlockStore in memory, with switches for failures.
#pragma once

#include <set>

#include "testnet/disk/memory_block_store.h"

namespace blockrelay {

class MemoryStore final : public MemoryBlockStore {
 public:
  /// With kAppend, decisions succeed, as they do on a full disk.
  enum class Failure { kNone, kWrite, kAppend, kBeforeCommit, kAfterCommit, kQuery };

  void write_block(const BlockPtr& block) override;
  void append_events(std::span<const BlockEvent> new_events,
                     std::span<const SignedHeader> headers) override;
  void write_record(std::string_view name, ByteSpan value) override;
  std::optional<StoredBlock> find_entry(const BlockId& block_id) override;
  std::vector<StoredBlock> find_waiting_children(const BlockId& parent_id,
                                                 std::size_t max_count) override;
  std::vector<StoredBlock> find_due_blocks(std::size_t max_count) override;
  LogPage read_log(const LogCursor& cursor, const LogCursor& end,
                   std::size_t max_entry_count) override;
  std::optional<SignedHeader> find_header(const BlockId& block_id) override;
  LogPage read_header_log(const LogCursor& cursor, const LogCursor& end,
                          std::size_t max_entry_count, std::uint64_t min_height) override;
  Bytes read_chunk(const BlockId& block_id, std::size_t chunk_index) override {
    ++chunk_read_count;
    return MemoryBlockStore::read_chunk(block_id, chunk_index);
  }
  BlockPtr read_block(const BlockId& block_id) override;

  Failure failure = Failure::kNone;
  /// write_record fails for this name.
  std::string failing_record_name;
  std::set<BlockId> damaged_ids;
  /// Counts the reads of the index.
  std::size_t query_count = 0;
  std::size_t chunk_read_count = 0;
  std::size_t write_count = 0;
  std::size_t commit_count = 0;

 private:
  void update_index(const std::function<void(IndexUpdater&)>& update) override;
  void begin_query();
  void throw_if_failing(Failure step) const;
};

}  // namespace blockrelay
