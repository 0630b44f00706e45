// Runs SQLite on a FileSystem.
#pragma once

#include <map>

#include <sqlite3.h>

#include "storage/file_system.h"

namespace blockrelay {

inline std::string get_parent_path(const std::string& path) {
  return path.substr(0, path.rfind('/'));
}

/// Registers a VFS for its lifetime. It syncs files and directories where SQLite's Unix VFS does.
/// Every lock request succeeds, so the transactions of different connections must not overlap.
class SqliteVfs {
 public:
  /// The regions of a database's write-ahead log index.
  using SharedMemory = std::map<int, Bytes>;

  explicit SqliteVfs(FileSystem& file_system);
  SqliteVfs(const SqliteVfs&) = delete;
  ~SqliteVfs();

  const char* get_name() const { return name_.c_str(); }
  FileSystem& get_file_system() const { return file_system_; }
  /// The memory is discarded when the database's last connection releases it.
  std::shared_ptr<SharedMemory> open_shared_memory(const std::string& database_path);

 private:
  FileSystem& file_system_;
  const std::string name_;
  sqlite3_vfs vfs_;
  std::map<std::string, std::weak_ptr<SharedMemory>> shared_memories_;
};

}  // namespace blockrelay
