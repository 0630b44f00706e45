#include "storage/index_files.h"

#include <algorithm>

#include <fmt/core.h>
#include <malloc.h>

#include "storage/index_schema.h"

namespace blockrelay {
namespace {

/// Trades disk space against the size of a rejection on a full disk, at about 20 bytes per block.
constexpr std::uint64_t kSpareDatabaseBytes = 512 << 10;
constexpr std::uint64_t kDatabaseExtensionBytes = 128 << 10;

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

}  // namespace

IndexFiles::IndexFiles(FileSystem& file_system, const std::string& path)
    : database_file_(file_system.open_file(path, OpenMode::kReadWrite)),
      log_file_(file_system.open_file(path + "-wal", OpenMode::kReadWrite)),
      allocated_bytes_(database_file_->get_size()),
      database_(path, file_system.get_sqlite_vfs_name()) {
  check_log_continues_database(path);
  if (read_format_version() > kFormatVersion) {
    throw StorageError(
        fmt::format("index {} has format_version={}, but this program supports only {}; upgrade it",
                    quote_text(path), read_format_version(), kFormatVersion));
  }
  // The check, an upgrade and a rebuild probe indexes at random, so they get a larger page cache.
  database_.run_script(
      "PRAGMA synchronous = FULL; PRAGMA journal_mode = WAL; PRAGMA temp_store = MEMORY;"
      "PRAGMA secure_delete = OFF; PRAGMA cache_size = -131072");
  database_.disable_truncation();
  if (database_.read_integer("SELECT integrity_check != 'ok' FROM pragma_integrity_check") != 0) {
    throw DamagedIndexError(
        fmt::format("index {} is damaged; {}", quote_text(path), kIndexRepairAdvice));
  }
}

IndexFiles::~IndexFiles() {
  try {
    // With a limit, closing the connection would truncate the log.
    database_.run_script("PRAGMA journal_size_limit = -1");
  } catch (const std::exception&) {
    // The next startup allocates it again.
  }
}

void IndexFiles::remove_files(FileSystem& file_system, const std::string& path) {
  for (const char* suffix : {"-journal", "-wal", ""}) file_system.remove_file(path + suffix);
  file_system.sync_directory(path.substr(0, path.rfind('/')));
}

void IndexFiles::finish_start_up() {
  // After an upgrade or a rebuild, the first commit would otherwise wait for this.
  if (log_file_->get_size() > kLogBytes)
    try_storage_operation([&] { database_.run_script("PRAGMA wal_checkpoint(TRUNCATE)"); });
  // Without spills, the log starts with the database header, which has the commit count. The size
  // limit shrinks the log after a large transaction.
  database_.run_script(fmt::format("PRAGMA synchronous = NORMAL; PRAGMA cache_size = -512;"
                                   "PRAGMA cache_spill = OFF; PRAGMA journal_size_limit = {}",
                                   kLogBytes)
                           .c_str());
  malloc_trim(0);
}

// SQLite would combine the two files of an incomplete restore without the commits between them.
void IndexFiles::check_log_continues_database(const std::string& path) {
  // After the headers of the log and its first frame.
  constexpr std::uint64_t kFirstPageOffset = 32 + 24;
  const auto database_count = read_commit_count(*database_file_, 0);
  const auto log_count = read_commit_count(*log_file_, kFirstPageOffset);
  if (!database_count || !log_count) return;
  if (static_cast<std::int32_t>(*log_count - *database_count) <= 1) return;
  throw DamagedIndexError(fmt::format(
      "index {} ends at commit {}, but its -wal file starts at commit {}; to complete a restore, "
      "delete the -wal file",
      quote_text(path), *database_count, *log_count));
}

void IndexFiles::allocate_spare_space() {
  // Makes the log's allocated space usable on a full btrfs. The log has checksums of its own.
  if (log_file_->is_copy_on_write() &&
      database_.read_integer("PRAGMA wal_checkpoint(TRUNCATE)") == 0) {
    log_file_->disable_copy_on_write();
  }
  log_file_->allocate_space(kLogBytes);
  extend_database(database_.read_integer("PRAGMA page_count"));
}

void IndexFiles::allocate_pages(std::uint64_t page_count, bool may_use_spare_space) {
  const std::uint64_t spare_bytes = may_use_spare_space ? 0 : kSpareDatabaseBytes;
  if (page_count * kPageBytes + spare_bytes > allocated_bytes_) extend_database(page_count);
}

void IndexFiles::extend_database(std::uint64_t page_count) {
  const std::uint64_t byte_count = std::max(
      allocated_bytes_, page_count * kPageBytes + kSpareDatabaseBytes + kDatabaseExtensionBytes);
  // Also fills the holes of a sparse copy.
  database_file_->allocate_space(byte_count);
  // A commit can record the file's size.
  database_file_->sync_data();
  allocated_bytes_ = byte_count;
}

}  // namespace blockrelay
