// The SQLite index's writing connection, and what SQLite leaves to its caller about the two files.
#pragma once

#include "storage/database.h"
#include "storage/file_system.h"

namespace blockrelay {

/// Keeps allocated space at the end of the database and of its write-ahead log, so that a decision
/// needs no free space. Deleting a file is no substitute: another writer, or ext4's reserve for
/// root, can take what it frees. Must outlive every other connection, because closing a descriptor
/// releases the process's POSIX locks. Thread safety: one caller at a time.
class IndexFiles {
 public:
  static constexpr std::uint64_t kPageBytes = 4'096;
  /// A transaction on a full disk has what the pages since the last checkpoint leave of this.
  static constexpr std::uint64_t kLogBytes = 2 << 20;

  /// Creates the index, or checks it. Throws DamagedIndexError, or StorageError for a newer format.
  IndexFiles(FileSystem& file_system, const std::string& path);
  ~IndexFiles();
  static void remove_files(FileSystem& file_system, const std::string& path);

  Database& get_database() { return database_; }
  /// Returns 0 for a new index.
  std::uint64_t read_format_version() { return database_.read_integer("PRAGMA user_version"); }
  /// Ends the settings for startup's large transactions. Commits are no longer synced.
  void finish_start_up();
  /// Allocates the log, and extends the database file by the spare space.
  void allocate_spare_space();
  /// Call before a commit, since a checkpoint that cannot extend the file would let the log fill
  /// up.
  void allocate_pages(std::uint64_t page_count, bool may_use_spare_space);

 private:
  void check_log_continues_database(const std::string& path);
  void extend_database(std::uint64_t page_count);

  const std::unique_ptr<File> database_file_;
  const std::unique_ptr<File> log_file_;
  std::uint64_t allocated_bytes_;
  Database database_;
};

}  // namespace blockrelay
