// The file operations that storage needs, so that it also runs on a simulated disk.
#pragma once

#include <functional>

#include "base/bytes.h"

namespace blockrelay {

/// Every function throws a StorageError that names the operation and the path.
class File {
 public:
  virtual ~File() = default;

  /// Returns the number of bytes read, which is less than output.size() only at the file's end.
  virtual std::size_t read_bytes(std::uint64_t offset, MutableByteSpan output) = 0;
  virtual void write_bytes(std::uint64_t offset, ByteSpan bytes) = 0;
  virtual std::uint64_t get_size() = 0;
  virtual void set_size(std::uint64_t byte_count) = 0;
  /// Extends the file to byte_count, and takes the disk space immediately.
  virtual void allocate_space(std::uint64_t byte_count) = 0;
  /// Makes the contents and size durable, but not the directory entry. After a failure, earlier
  /// writes may remain readable and yet never become durable.
  virtual void sync_data() = 0;
  /// Whether overwriting allocated space needs free space until disable_copy_on_write succeeds.
  virtual bool is_copy_on_write() { return false; }
  /// The file must be empty. Also disables the file system's checksums of its contents.
  virtual void disable_copy_on_write() {}
};

enum class OpenMode {
  kRead,
  /// Creates the file if it does not exist.
  kReadWrite,
  /// Like kReadWrite, but bypasses the page cache where possible. Addresses, offsets and sizes
  /// must be multiples of PageBuffer::kPageBytes.
  kDirectWrite,
};

/// A change to a directory is durable only after sync_directory; before that, a power loss keeps
/// or discards each change as a whole. Every function throws StorageError.
class FileSystem {
 public:
  using NameVisitor = std::function<void(std::string_view name)>;

  virtual ~FileSystem() = default;

  /// Returns null if mode is kRead and the file does not exist.
  virtual std::unique_ptr<File> open_file(const std::string& path, OpenMode mode) = 0;
  /// Replaces new_path, which must be in the same directory.
  virtual void rename_file(const std::string& old_path, const std::string& new_path) = 0;
  /// Succeeds if the file does not exist.
  virtual void remove_file(const std::string& path) = 0;

  /// The parent must exist. Returns false if the directory already exists.
  virtual bool create_directory(const std::string& path) = 0;
  /// Calls visitor with each file name, in any order. It must not change the directory.
  virtual void visit_directory(const std::string& path, const NameVisitor& visitor) = 0;
  virtual void sync_directory(const std::string& path) = 0;
  /// Returns the free space that an unprivileged user has in the directory.
  virtual std::uint64_t read_available_bytes(const std::string& path) = 0;
  /// Returns an exclusive lock that lasts until it is destroyed or the process ends, or null if
  /// another lock exists.
  virtual std::shared_ptr<void> lock_directory(const std::string& path) = 0;
  /// Returns the absolute path without symbolic links, or an empty string if it does not exist.
  virtual std::string resolve_path(const std::string& path) = 0;

  /// Returns the name of the SQLite VFS that accesses the same files.
  virtual const char* get_sqlite_vfs_name() = 0;
};

/// Returns the operating system's file system, which is thread-safe.
FileSystem& get_posix_file_system();

}  // namespace blockrelay
