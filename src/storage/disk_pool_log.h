// The pool log of a DiskBlockStore.
#pragma once

#include <atomic>

#include "index/pool_log.h"
#include "storage/block_directory.h"

namespace blockrelay {

/// The log's limit follows the pool's size, and is at most twice max_pool_bytes and a quarter of
/// the free space.
class DiskPoolLog final : public PoolLog {
 public:
  /// The references must outlive the log.
  struct Dependencies {
    PoolLogFiles& files;
    BlockDirectory& directory;
    /// If null, the log only completes the deferred blocks.
    TransactionPool* pool = nullptr;
    PoolLogMode mode = PoolLogMode::kOff;
    std::function<std::optional<double>()> get_write_rate;
    /// Precede each reference file and its adoption. Both may throw.
    std::function<void()> prepare_save;
    std::function<void(const BlockId&)> prepare_adoption;
  };

  explicit DiskPoolLog(Dependencies dependencies);

  PoolLogStatus get_status() override;
  std::size_t estimate_unlogged_bytes() override;
  std::shared_ptr<ReferenceWrite> begin_reference_write() override;
  void append_transactions(std::size_t max_bytes) override;
  void write_deferred_part(std::size_t max_bytes) override;
  void remove_unused_files(bool keeps_log) override;
  void restore_transactions() override;
  void remove_restored_transactions() override;

 private:
  class ReferenceFile;

  struct DeferredWrite {
    BlockId block_id;
    std::string path;
    std::unique_ptr<File> file;
    ContiguousFileWriter writer;
  };

  /// Expires and removes files, and sets is_log_full_. Returns the limit.
  std::uint64_t enforce_size_limit(bool keeps_log);
  /// Returns false if the pool has no room for more.
  bool restore_file(const PoolLogFile& file);

  const Dependencies dependencies_;
  std::shared_ptr<DeferredWrite> deferred_write_;
  /// The previous run's files that are not restored yet, oldest first.
  std::vector<PoolLogFile> restorable_files_;
  /// Known from the newest frame on.
  std::optional<std::uint64_t> max_restored_bytes_;
  std::uint64_t restored_bytes_ = 0;

  std::atomic<bool> is_log_full_ = false;
  /// A save has found that another program removed a file.
  std::atomic<bool> has_missing_file_ = false;
  /// The rest of deferred_write_, or 0.
  std::atomic<std::size_t> remaining_write_bytes_ = 0;
  std::atomic<std::size_t> restorable_bytes_ = 0;
  std::atomic<std::uint64_t> appended_bytes_ = 0, reference_save_count_ = 0, restored_count_ = 0;
};

}  // namespace blockrelay
