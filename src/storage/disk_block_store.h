// Durable storage in a data directory: one file per block, the commit log and its index.
#pragma once

#include "storage/disk_pool_log.h"
#include "storage/index_reader.h"
#include "storage/unused_files.h"

namespace blockrelay {

/// Thread safety: all functions may run concurrently. Reads never wait for a write's fsync, and
/// see only durable state. Every function may throw StorageError.
class DiskBlockStore final : public IndexReader {
 public:
  /// Locks the directory, and completes or removes interrupted operations. Deletes a complete
  /// block file only to finish a prune or rejection. file_system must outlive this object.
  explicit DiskBlockStore(const DiskStoreOptions& options,
                          FileSystem& file_system = get_posix_file_system());

  StoredState load_state(std::size_t max_event_count) override;
  IndexTotals get_totals() override { return get_writer().get_totals(); }
  ProducerUsage get_producer_usage(const PublicKey& producer_key) override;
  std::uint64_t read_available_bytes() override { return directory_.read_available_bytes(); }
  void write_block(const BlockPtr& block) override;
  std::shared_ptr<EarlyWrite> begin_early_write() override;
  void finish_early_write(const BlockPtr& block, EarlyWrite& early_write,
                          std::span<const ListExtent> extents) override;
  void remove_abandoned_writes() override { directory_.remove_abandoned_writes(); }
  PoolLog* get_pool_log() override { return &*pool_log_; }
  void append_events(std::span<const BlockEvent> events,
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
  std::vector<Hash> read_chunk_roots(const BlockId& block_id) override;
  Bytes read_chunk(const BlockId& block_id, std::size_t chunk_index) override;
  BlockPtr read_block(const BlockId& block_id) override;

  /// Writes the files of all deferred blocks. No job of the pool log may be running.
  void write_deferred_blocks();

  /// Returns up to max_bytes of the transaction list from offset. Verifies checksums instead of
  /// hashes, so it is several times as fast as read_block. Throws DamagedBlockError.
  SharedBytes read_transaction_list(const BlockId& block_id, std::size_t offset = 0,
                                    std::size_t max_bytes = kMaxListBytes);
  /// Returns the offset of each chunk in that list, followed by its size. Throws DamagedBlockError.
  std::vector<std::uint32_t> read_chunk_offsets(const BlockId& block_id);
  /// Returns the number of block files that startup found without a record, and that remain.
  std::size_t count_unrecorded_files() { return unused_files_.count_unrecorded_files(); }

 private:
  /// Calls a member function of the block's BlockContents.
  auto read_block_file(const BlockId& block_id, auto read_function, auto... arguments);
  void compare_files_with_index();

  WriteMeter write_meter_{[] { return std::chrono::steady_clock::now(); }};
  PoolLogFiles log_files_;
  BlockDirectory directory_;
  UnusedFiles unused_files_{directory_};
  /// The blocks whose files were missing at startup.
  std::vector<BlockReference> missing_blocks_;
  /// Keeps an undo, after which deleted blocks can be saved again, from overlapping their removal.
  std::mutex garbage_mutex_;
  /// Set by a prune, until collect_garbage has removed the unrecorded files below its height.
  std::atomic<bool> has_new_prune_ = false;
  std::optional<DiskPoolLog> pool_log_;
};

}  // namespace blockrelay
