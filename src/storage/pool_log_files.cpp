#include "storage/pool_log_files.h"

#include <charconv>

#include <fmt/core.h>

#include "block/transaction_list.h"
#include "storage/unreadable_data_error.h"

namespace blockrelay {
namespace {

constexpr std::string_view kLogSuffix = ".log";
constexpr std::size_t kLogFieldBytes = 2 * sizeof(std::uint64_t);
constexpr std::uint64_t kMaxLogFileBytes = 32 << 20;
/// A smaller limit still frees its space in parts of this share.
constexpr std::uint64_t kMinLogFileCount = 8;
/// Exceeds the transactions of any file, so a startup needs no scan to find an unused number.
constexpr std::uint64_t kRestartSequenceGap = 1 << 24;
constexpr std::uint64_t kMaxLogSequence = std::uint64_t{1} << 62;
static_assert((kMaxLogFileBytes + PoolLogFiles::kMaxBatchBytes) / (kLengthPrefixBytes + 1) <
              kRestartSequenceGap);

std::string format_log_name(std::uint64_t first_sequence) {
  return fmt::format("{:020}{}", first_sequence, kLogSuffix);
}

}  // namespace

PoolLogFrame parse_pool_log_frame(ByteSpan payload) {
  WireReader reader(payload);
  return {check_range("first_sequence", reader.read_integer<std::uint64_t>("first_sequence"), 1,
                      2 * kMaxLogSequence - kRestartSequenceGap),
          reader.read_integer<std::uint64_t>("pool_bytes"),
          parse_transaction_list(reader.get_remainder())};
}

PoolLogFiles::PoolLogFiles(FileSystem& file_system, std::string data_directory,
                           WriteMeter& write_meter, std::uint64_t initial_sequence)
    : file_system_(file_system),
      data_directory_(std::move(data_directory)),
      path_(data_directory_ + "/pool"),
      write_meter_(write_meter),
      next_sequence_(std::clamp<std::uint64_t>(initial_sequence, 1, kMaxLogSequence / 4 * 3)) {
  if (file_system_.resolve_path(path_).empty()) return;
  // A power loss must not restore a file whose sequence numbers are used again.
  file_system_.sync_directory(path_);
  file_system_.visit_directory(path_, [&](std::string_view name) {
    std::uint64_t sequence = 0;
    std::from_chars(name.data(), name.data() + name.size(), sequence);
    if (sequence > 0 && sequence < kMaxLogSequence && name == format_log_name(sequence))
      files_.push_back(std::make_shared<PoolLogFile>(PoolLogFile{sequence}));
  });
  std::ranges::sort(files_, {}, &PoolLogFile::first_sequence);
  for (const auto& entry : files_) {
    next_sequence_ = entry->first_sequence + kRestartSequenceGap;
    try {
      const auto file =
          file_system_.open_file(get_file_path(entry->first_sequence), OpenMode::kRead);
      if (file) entry->byte_count = file->get_size();
    } catch (const UnreadableDataError&) {
      // It matters only to a reference file, whose read reports the error.
    }
  }
}

PoolLogLease PoolLogFiles::acquire_lease() const {
  const std::lock_guard lock(mutex_);
  if (expired_count_ == files_.size()) return {};
  return {files_[expired_count_], files_[expired_count_]->first_sequence, next_sequence_};
}

std::vector<PoolLogFile> PoolLogFiles::list_files() const {
  const std::lock_guard lock(mutex_);
  std::vector<PoolLogFile> files;
  for (std::size_t index = expired_count_; index < files_.size(); ++index)
    files.push_back(*files_[index]);
  return files;
}

std::uint64_t PoolLogFiles::get_total_bytes() const {
  const std::lock_guard lock(mutex_);
  std::uint64_t total_bytes = 0;
  for (const auto& file : files_) total_bytes += file->byte_count;
  return total_bytes;
}

void PoolLogFiles::read_file(std::uint64_t first_sequence,
                             const std::function<bool(const PoolLogFrame&)>& visit) const {
  const auto file = file_system_.open_file(get_file_path(first_sequence), OpenMode::kRead);
  if (!file) return;
  FrameReader reader(*file, kPoolLogMagic);
  while (const std::optional<ByteSpan> payload = reader.read_frame()) {
    PoolLogFrame frame;
    try {
      frame = parse_pool_log_frame(*payload);
    } catch (const InputError&) {
      return;
    }
    if (!visit(frame)) return;
  }
}

bool PoolLogFiles::are_files_present(const PoolLogLease& lease) const {
  std::vector<PoolLogFile> files;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& file : files_) {
      if (file->first_sequence >= lease.first_sequence && file->first_sequence < lease.end_sequence)
        files.push_back(*file);
    }
  }
  return std::ranges::all_of(files, [&](const PoolLogFile& entry) {
    const auto file = file_system_.open_file(get_file_path(entry.first_sequence), OpenMode::kRead);
    return file && file->get_size() >= entry.byte_count;
  });
}

std::size_t PoolLogFiles::append_frame(TransactionPool& pool, std::size_t max_batch_bytes,
                                       std::uint64_t max_log_bytes) try {
  const LogBatch batch =
      pool.assign_log_sequences(next_sequence_, std::min(max_batch_bytes, kMaxBatchBytes));
  if (batch.transactions.empty()) return 0;
  // One size for all frames lets them reuse one buffer.
  FrameBuffer frame(kLogFieldBytes + kMaxBatchBytes);
  frame.append_integer(next_sequence_);
  frame.append_integer(std::uint64_t{pool.get_used_bytes()});
  for (const ByteSpan transaction : batch.transactions) {
    frame.append_integer(static_cast<std::uint32_t>(transaction.size()));
    frame.append_bytes(transaction);
  }
  if (!writer_ ||
      writer_->get_offset() >= std::min(kMaxLogFileBytes, max_log_bytes / kMinLogFileCount)) {
    begin_file();
  }
  writer_->write_frame(*file_, frame);
  file_->sync_data();
  const std::lock_guard lock(mutex_);
  files_.back()->byte_count = writer_->get_offset();
  next_sequence_ += batch.transactions.size();
  return get_frame_bytes(kLogFieldBytes + batch.list_bytes);
} catch (...) {
  // The pool has numbers of a frame that may never become durable, even if it is readable.
  expire_all_files(&pool);
  throw;
}

void PoolLogFiles::begin_file() {
  writer_.reset();
  file_system_.create_directory(path_);
  file_system_.sync_directory(data_directory_);
  {
    // The entry precedes the file, so that a failure leaves nothing behind.
    const std::lock_guard lock(mutex_);
    files_.push_back(std::make_shared<PoolLogFile>(PoolLogFile{next_sequence_, 1}));
  }
  file_ = write_meter_.open_file(file_system_, get_file_path(next_sequence_));
  file_system_.sync_directory(path_);
  writer_ = FrameWriter::begin_file(*file_, kPoolLogMagic);
}

void PoolLogFiles::expire_old_files(std::uint64_t max_log_bytes) {
  const std::lock_guard lock(mutex_);
  std::uint64_t byte_count = 0;
  for (std::size_t index = files_.size(); index > expired_count_; --index) {
    byte_count += files_[index - 1]->byte_count;
    if (byte_count > max_log_bytes && index < files_.size()) expired_count_ = index;
  }
}

void PoolLogFiles::expire_all_files(TransactionPool* pool) {
  writer_.reset();
  file_.reset();
  {
    const std::lock_guard lock(mutex_);
    expired_count_ = files_.size();
    next_sequence_ += kRestartSequenceGap;
  }
  if (pool != nullptr) pool->clear_log_sequences();
}

void PoolLogFiles::remove_expired_files() {
  std::unique_lock lock(mutex_);
  while (expired_count_ > 0 && files_.front().use_count() == 1) {
    const std::string path = get_file_path(files_.front()->first_sequence);
    lock.unlock();
    file_system_.remove_file(path);
    lock.lock();
    files_.pop_front();
    --expired_count_;
  }
}

std::string PoolLogFiles::get_file_path(std::uint64_t first_sequence) const {
  return fmt::format("{}/{}", path_, format_log_name(first_sequence));
}

}  // namespace blockrelay
