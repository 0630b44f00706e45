// The SQLite index's two files, in the respects that SQLite leaves to its caller.
#pragma once

#include "storage/file_system.h"

namespace blockrelay {

/// Keeps allocated space at the end of the database and of its write-ahead log, so that a decision
/// needs no free space. Deleting a file is no substitute: another writer, or ext4's reserve for
/// root, can take what it frees. Must outlive every connection, because closing a descriptor
/// releases the process's POSIX locks. Thread safety: one caller at a time.
class IndexFiles {
 public:
  static constexpr std::uint64_t kPageBytes = 4'096;
  /// A transaction on a full disk has what the pages since the last checkpoint leave of this.
  static constexpr std::uint64_t kLogBytes = 2 << 20;

  /// Makes the visible contents of the log durable: SQLite would recover a commit whose sync was
  /// interrupted or failed from the page cache. Throws StorageError if the database is older than
  /// the log's first commit, as after an incomplete restore: SQLite would combine the two files
  /// without the commits between them.
  IndexFiles(FileSystem& file_system, std::string path);
  ~IndexFiles();

  /// Makes the log's allocated space usable on a full btrfs. The log has checksums of its own. If
  /// a change is needed, calls truncate_log, which returns whether the log is now empty.
  void disable_log_copy_on_write(const std::function<bool()>& truncate_log);
  /// Allocates the log, and extends the database file beyond page_count by the spare space.
  void allocate_spare_space(std::uint64_t page_count);
  /// Call before committing a larger database, since a checkpoint that cannot extend the file
  /// would let the log fill up.
  void allocate_pages(std::uint64_t page_count, bool may_use_spare_space);
  /// The database has every commit, so the destructor marks the log as empty.
  void confirm_checkpoint() { is_log_obsolete_ = true; }

 private:
  std::unique_ptr<File> open_log();
  void check_log_continues_database(File& log);
  void extend_database(std::uint64_t page_count);

  FileSystem& file_system_;
  const std::string path_;
  const std::unique_ptr<File> database_file_;
  std::uint64_t allocated_bytes_;
  bool is_log_obsolete_ = false;
};

}  // namespace blockrelay
