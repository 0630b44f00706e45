// A BlockStore that keeps references to the written blocks instead of files.
#pragma once

#include "index/index_updater.h"
#include "testnet/disk/memory_tables.h"

namespace blockrelay {

/// A copy is a backup. Queries scan the index, so it suits only short chains. Thread safety: one
/// caller at a time.
class MemoryBlockStore : public BlockStore, protected MemoryTables {
 public:
  StoredState load_state(std::size_t max_event_count) override;
  IndexTotals get_totals() override;
  ProducerUsage get_producer_usage(const PublicKey& producer_key) override;
  std::uint64_t read_available_bytes() override;
  void write_block(const BlockPtr& block) override { blocks[block->block_id] = block; }
  std::shared_ptr<EarlyWrite> begin_early_write() override;
  void finish_early_write(const BlockPtr& block, EarlyWrite& early_write,
                          std::span<const ListExtent> extents) override;
  void remove_abandoned_writes() override {}
  void append_events(std::span<const BlockEvent> new_events,
                     std::span<const SignedHeader> headers) override;
  void discard_block(const BlockId& block_id) override;
  void set_head(const BlockId& head_id, const std::optional<BlockId>& finalized_id) override;
  void reject_block(const BlockId& block_id) override;
  void undo_rejection(const BlockId& block_id) override;
  void set_prune_height(std::uint64_t below_height) override;
  void set_checkpoint(const BlockReference& checkpoint) override;
  bool collect_garbage() override;
  void write_record(std::string_view name, ByteSpan value) override;
  void append_to_record(std::string_view name, ByteSpan bytes) override;
  std::optional<StoredBlock> find_entry(const BlockId& block_id) override {
    return inspect_entry(block_id);
  }
  std::vector<StoredBlock> find_waiting_children(const BlockId& parent_id,
                                                 std::size_t max_count) override;
  std::vector<StoredBlock> find_due_blocks(std::size_t max_count) override;
  std::vector<StoredBlock> find_waiting_blocks(std::uint64_t min_height,
                                               std::size_t max_count) override;
  std::optional<SignedHeader> find_header(const BlockId& block_id) override;
  std::uint64_t find_pending_height(std::uint64_t entry_count) override;
  std::vector<BlockReference> find_pending_blocks(const PublicKey& producer_key,
                                                  const BlockReference& first_block,
                                                  std::size_t max_count) override;
  LogPage read_header_log(const LogCursor& cursor, const LogCursor& end,
                          std::size_t max_entry_count, std::uint64_t min_height) override;
  LogPage read_log(const LogCursor& cursor, const LogCursor& end,
                   std::size_t max_entry_count) override;
  SignedHeader read_header(const BlockId& block_id) override;
  std::vector<Hash> read_chunk_roots(const BlockId& block_id) override;
  Bytes read_chunk(const BlockId& block_id, std::size_t chunk_index) override;
  BlockPtr read_block(const BlockId& block_id) override;
  /// As find_entry, without the effects of an override.
  std::optional<StoredBlock> inspect_entry(const BlockId& block_id) const;

  using MemoryTables::events;
  std::map<BlockId, BlockPtr> blocks;
  std::size_t finished_early_write_count = 0;
  /// Only read_available_bytes uses this.
  std::uint64_t capacity_bytes = UINT64_MAX;

 protected:
  virtual void update_index(const std::function<void(IndexUpdater&)>& update);

 private:
  bool is_stored(const BlockRow& row) const;
  bool is_waiting(const BlockRow& row) const;

  IndexTotals totals_;
  UsageTable usage_;
  DetachedBlockCache detached_ids_;
  std::map<std::string, Bytes, std::less<>> records_;
};

}  // namespace blockrelay
