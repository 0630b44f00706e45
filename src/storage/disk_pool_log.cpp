#include "storage/disk_pool_log.h"

#include <fmt/core.h>

#include "index/block_store.h"
#include "storage/reference_file.h"

namespace blockrelay {
namespace {

/// A transaction is referenced until the pool has been replaced about this many times.
constexpr std::uint64_t kLoggedPoolCount = 4;
/// A pool is nearly empty after a block that has taken most of it.
constexpr std::uint64_t kBaseLogBytes = 256 << 20;
/// A smaller limit would be mostly padding.
constexpr std::uint64_t kMinLogBytes = 64 << 10;
/// The log does not say which transactions the ledger has removed, so a restart loads the newest,
/// up to this multiple of the pool's former size.
constexpr std::uint64_t kRestoredPoolCount = 2;

}  // namespace

class DiskPoolLog::ReferenceFile final : public ReferenceWrite,
                                         public std::enable_shared_from_this<ReferenceFile> {
 public:
  explicit ReferenceFile(DiskPoolLog& log) : log_(log), dependencies_(log.dependencies_) {}

  std::size_t find_references(const std::shared_ptr<const BlockBody>& body,
                              std::size_t body_index) override {
    const PoolLogLease lease = dependencies_.files.acquire_lease();
    // A pin also protects the later files.
    if (!lease_.pin) lease_ = lease;
    lease_.end_sequence = std::max(lease_.end_sequence, lease.end_sequence);
    return ranges_.emplace_back(find_reference_range(*dependencies_.pool, lease, body, body_index))
        .byte_count;
  }

  void write_references(bool has_bytes) override {
    if (!writer_) {
      dependencies_.prepare_save();
      path_ = dependencies_.directory.reserve_temporary_file(weak_from_this());
      file_ = dependencies_.directory.open_temporary_file(path_);
      writer_.emplace(*file_);
    }
    for (ReferenceRange& range : std::exchange(ranges_, {}))
      writer_->write_range(std::move(range), has_bytes);
  }

  void finish_file(const BlockPtr& block) override {
    const std::size_t list_bytes = block->header.get_list_bytes();
    if (dependencies_.directory.read_available_bytes() < 2 * list_bytes) {
      throw StorageError(fmt::format("the disk lacks twice list_bytes={}", list_bytes));
    }
    if (!dependencies_.files.are_files_present(lease_)) {
      log_.has_missing_file_ = true;
      throw StorageError("another program has removed a file of the pool log");
    }
    dependencies_.prepare_save();
    dependencies_.prepare_adoption(block->block_id);
    write_references(/*has_bytes=*/false);
    writer_->write_end(*block);
    dependencies_.directory.sync_temporary_file(path_, *file_);
    dependencies_.directory.adopt_reference_file(path_, block, lease_);
    ++log_.reference_save_count_;
  }

 private:
  DiskPoolLog& log_;
  const Dependencies& dependencies_;
  /// Covers the leases of all lookups.
  PoolLogLease lease_;
  std::vector<ReferenceRange> ranges_;
  std::string path_;
  std::unique_ptr<File> file_;
  std::optional<ReferenceFileWriter> writer_;
};

DiskPoolLog::DiskPoolLog(Dependencies dependencies) : dependencies_(std::move(dependencies)) {
  if (get_status().mode != PoolLogMode::kOff) restorable_files_ = dependencies_.files.list_files();
  if (!restorable_files_.empty()) restorable_bytes_ = restorable_files_.back().byte_count + 1;
}

PoolLogStatus DiskPoolLog::get_status() {
  const TransactionPool* pool = dependencies_.pool;
  PoolLogStatus status{.mode = pool != nullptr ? dependencies_.mode : PoolLogMode::kOff,
                       .write_rate = dependencies_.get_write_rate(),
                       .added_bytes = pool != nullptr ? pool->get_inflow().transaction_bytes : 0,
                       .log_bytes = dependencies_.files.get_total_bytes(),
                       .is_log_full = is_log_full_,
                       .restorable_bytes = restorable_bytes_,
                       .next_deferred_bytes = remaining_write_bytes_,
                       .has_abandoned_writes = dependencies_.directory.has_abandoned_writes(),
                       .appended_bytes = appended_bytes_,
                       .reference_save_count = reference_save_count_,
                       .restored_count = restored_count_};
  for (const BlockPtr& block : dependencies_.directory.list_deferred_blocks()) {
    const std::size_t list_bytes = block->header.get_list_bytes();
    ++status.deferred_count;
    status.deferred_bytes += list_bytes;
    if (status.next_deferred_bytes == 0)
      status.next_deferred_bytes = std::max<std::size_t>(list_bytes, 1);
  }
  return status;
}

std::size_t DiskPoolLog::estimate_unlogged_bytes() {
  return dependencies_.pool != nullptr ? dependencies_.pool->estimate_unlogged_bytes() : 0;
}

std::shared_ptr<ReferenceWrite> DiskPoolLog::begin_reference_write() {
  return std::make_shared<ReferenceFile>(*this);
}

void DiskPoolLog::append_transactions(std::size_t max_bytes) {
  const std::uint64_t max_log_bytes = enforce_size_limit(/*keeps_log=*/true);
  if (is_log_full_) return;
  appended_bytes_ += dependencies_.files.append_frame(
      *dependencies_.pool, std::min<std::uint64_t>(max_bytes, max_log_bytes / 4), max_log_bytes);
}

void DiskPoolLog::remove_unused_files(bool keeps_log) {
  dependencies_.directory.remove_abandoned_writes();
  enforce_size_limit(keeps_log);
}

std::uint64_t DiskPoolLog::enforce_size_limit(bool keeps_log) {
  PoolLogFiles& files = dependencies_.files;
  TransactionPool* pool = dependencies_.pool;
  std::uint64_t max_bytes = 0;
  if (keeps_log && pool != nullptr) {
    const std::uint64_t available_bytes =
        std::min(files.read_available_bytes(), dependencies_.directory.read_available_bytes());
    max_bytes = std::min({available_bytes / 4 + files.get_total_bytes() / 4,
                          kLoggedPoolCount * pool->get_used_bytes() + kBaseLogBytes,
                          2 * std::min<std::uint64_t>(pool->get_max_bytes(), UINT64_MAX / 2)});
  }
  if (has_missing_file_.exchange(false) || (max_bytes < kMinLogBytes && files.acquire_lease().pin))
    files.expire_all_files(pool);
  files.expire_old_files(max_bytes);
  files.remove_expired_files();
  // Deferred blocks can keep expired files.
  is_log_full_ = keeps_log &&
                 (max_bytes < kMinLogBytes || files.get_total_bytes() > max_bytes + max_bytes / 2);
  return max_bytes;
}

void DiskPoolLog::write_deferred_part(std::size_t max_bytes) {
  BlockDirectory& directory = dependencies_.directory;
  // An exception abandons the file: after a failed sync, the next one may falsely succeed.
  std::shared_ptr<DeferredWrite> write = std::exchange(deferred_write_, nullptr);
  remaining_write_bytes_ = 0;
  const std::vector<BlockPtr> blocks = directory.list_deferred_blocks();
  const auto position =
      write ? std::ranges::find(blocks, write->block_id, &Block::block_id) : blocks.begin();
  if (position == blocks.end()) {
    write.reset();
    return directory.remove_abandoned_writes();
  }
  const Block& block = **position;
  if (!write) {
    directory.remove_abandoned_writes();
    dependencies_.prepare_save();
    write = std::make_shared<DeferredWrite>(DeferredWrite{block.block_id});
    write->path = directory.reserve_temporary_file(write);
    write->file = directory.open_temporary_file(write->path);
  }
  if (write->writer.write_part(*write->file, block, max_bytes)) {
    directory.sync_temporary_file(write->path, *write->file);
    return directory.adopt_deferred_file(write->path, block.block_id);
  }
  remaining_write_bytes_ = block.header.get_list_bytes() - write->writer.get_written_bytes();
  deferred_write_ = std::move(write);
}

void DiskPoolLog::restore_transactions() {
  // After an exception, the rest is not restored.
  std::vector<PoolLogFile> files = std::exchange(restorable_files_, {});
  try {
    if (files.empty() || !restore_file(files.back())) files.clear();
  } catch (...) {
    restorable_bytes_ = 0;
    throw;
  }
  if (!files.empty()) files.pop_back();
  restorable_bytes_ = files.empty() ? 0 : files.back().byte_count + 1;
  restorable_files_ = std::move(files);
}

bool DiskPoolLog::restore_file(const PoolLogFile& file) {
  // Only a successor proves that a frame was synced. The pool logs a file's last frame again, and
  // any that overlaps a later file, as after a merge of two directories.
  std::uint64_t last_sequence = 0, pool_bytes = 0;
  dependencies_.files.read_file(file.first_sequence, [&](const PoolLogFrame& frame) {
    last_sequence = frame.first_sequence;
    pool_bytes = std::max(pool_bytes, frame.pool_bytes);
    return true;
  });
  if (last_sequence == 0) return true;
  if (!max_restored_bytes_) max_restored_bytes_ = kRestoredPoolCount * pool_bytes;
  std::uint64_t end_sequence = last_sequence;
  for (const PoolLogFile& other : dependencies_.files.list_files()) {
    if (other.first_sequence > file.first_sequence)
      end_sequence = std::min(end_sequence, other.first_sequence);
  }
  bool has_room = true;
  dependencies_.files.read_file(file.first_sequence, [&](const PoolLogFrame& frame) {
    has_room = dependencies_.pool->restore_transactions(
        frame.transactions, frame.first_sequence + frame.transactions.size() <= end_sequence
                                ? frame.first_sequence
                                : 0);
    if (has_room) restored_count_ += frame.transactions.size();
    return has_room;
  });
  restored_bytes_ += file.byte_count;
  return has_room && restored_bytes_ < *max_restored_bytes_;
}

void DiskPoolLog::remove_restored_transactions() {
  dependencies_.pool->remove_restored_transactions();
}

}  // namespace blockrelay
