#include "storage/index_files.h"

#include <algorithm>

#include <fmt/core.h>

#include "index/block_store.h"

namespace blockrelay {
namespace {

/// Trades disk space against the size of a rejection on a full disk, at about 20 bytes per block.
constexpr std::uint64_t kSpareDatabaseBytes = 512 << 10;
/// Trades disk space against the frequency of the sync that follows an extension.
constexpr std::uint64_t kDatabaseExtensionBytes = 128 << 10;
/// Contains the headers of the log, of its first frame and of that frame's database.
constexpr std::size_t kFirstLogSectorBytes = 512;

/// Returns the commit count (see Database::run_transaction) if a database header starts at offset.
std::optional<std::uint32_t> read_commit_count(File& file, std::uint64_t offset) {
  constexpr std::string_view kMagic = "SQLite format 3";
  constexpr std::size_t kApplicationIdOffset = 68;
  Bytes header(kApplicationIdOffset + sizeof(std::uint32_t));
  if (file.read_bytes(offset, header) != header.size() ||
      !std::equal(kMagic.begin(), kMagic.end(), header.begin())) {
    return std::nullopt;
  }
  std::uint32_t commit_count = 0;
  for (const std::uint8_t byte : ByteSpan(header).subspan(kApplicationIdOffset)) {
    commit_count = commit_count << 8 | byte;
  }
  return commit_count;
}

/// A sync alone is insufficient, because a failed sync leaves the pages marked as clean.
void rewrite_log(File& log) {
  Bytes buffer(64 << 10);
  for (std::uint64_t offset = 0;; offset += buffer.size()) {
    const ByteSpan part = ByteSpan(buffer).first(log.read_bytes(offset, buffer));
    if (part.empty()) break;
    log.write_bytes(offset, part);
    // The rest is preallocated space.
    if (std::ranges::all_of(part, std::logical_not())) break;
  }
  log.sync_data();
}

}  // namespace

IndexFiles::IndexFiles(FileSystem& file_system, std::string path)
    : file_system_(file_system),
      path_(std::move(path)),
      database_file_(file_system.open_file(path_, OpenMode::kReadWrite)),
      allocated_bytes_(database_file_->get_size()) {
  // Format 2 kept the log's hash table in this file.
  file_system_.remove_file(path_ + "-shm");
  if (allocated_bytes_ == 0) return;
  const std::unique_ptr<File> log = open_log();
  check_log_continues_database(*log);
  rewrite_log(*log);
  // A commit can record the file's size, which an interrupted extension has not synced.
  database_file_->sync_data();
}

IndexFiles::~IndexFiles() {
  try {
    if (is_log_obsolete_) open_log()->write_bytes(0, Bytes(kFirstLogSectorBytes));
  } catch (const std::exception&) {
    // The next start applies the log again, which changes nothing.
  }
}

void IndexFiles::disable_log_copy_on_write(const std::function<bool()>& truncate_log) {
  try {
    const std::unique_ptr<File> log = open_log();
    if (!log->is_copy_on_write() || !truncate_log()) return;
    log->disable_copy_on_write();
    log->allocate_space(kLogBytes);
  } catch (const StorageError&) {
    // The node must start on a full disk. The next start or allocate_spare_space repeats the step.
  }
}

void IndexFiles::allocate_spare_space(std::uint64_t page_count) {
  const std::unique_ptr<File> log = open_log();
  log->allocate_space(kLogBytes);
  log->sync_data();
  extend_database(page_count);
}

void IndexFiles::allocate_pages(std::uint64_t page_count, bool may_use_spare_space) {
  const std::uint64_t spare_bytes = may_use_spare_space ? 0 : kSpareDatabaseBytes;
  if (page_count * kPageBytes + spare_bytes > allocated_bytes_) extend_database(page_count);
}

std::unique_ptr<File> IndexFiles::open_log() {
  return file_system_.open_file(path_ + "-wal", OpenMode::kReadWrite);
}

void IndexFiles::check_log_continues_database(File& log) {
  // After the headers of the log and its first frame.
  constexpr std::uint64_t kFirstPageOffset = 32 + 24;
  const auto database_count = read_commit_count(*database_file_, 0);
  const auto log_count = read_commit_count(log, kFirstPageOffset);
  if (!database_count || !log_count) return;
  if (static_cast<std::int32_t>(*log_count - *database_count) <= 1) return;
  throw StorageError(fmt::format(
      "index {} ends at commit {}, but its -wal file starts at commit {}; to complete a restore, "
      "delete the -wal file",
      quote_text(path_), *database_count, *log_count));
}

void IndexFiles::extend_database(std::uint64_t page_count) {
  const std::uint64_t byte_count = std::max(
      allocated_bytes_, page_count * kPageBytes + kSpareDatabaseBytes + kDatabaseExtensionBytes);
  // Also fills the holes of a sparse copy.
  database_file_->allocate_space(byte_count);
  database_file_->sync_data();
  allocated_bytes_ = byte_count;
}

}  // namespace blockrelay
