#include "testnet/disk/sqlite_vfs.h"

#include <fmt/core.h>

#include "index/block_store.h"

namespace blockrelay {
namespace {

struct VfsFile : sqlite3_file {
  SqliteVfs& vfs;
  std::string path;
  std::unique_ptr<File> file;
  bool needs_directory_sync = false;
  std::shared_ptr<SqliteVfs::SharedMemory> shared_memory;
};

VfsFile& get_vfs_file(sqlite3_file* handle) { return *static_cast<VfsFile*>(handle); }
SqliteVfs& get_vfs(sqlite3_vfs* handle) { return *static_cast<SqliteVfs*>(handle->pAppData); }

/// Converts an exception, which must not pass through SQLite, to a result code.
template <typename Function>
int run_file_operation(Function operation) {
  try {
    operation();
    return SQLITE_OK;
  } catch (const StorageError&) {
    return SQLITE_IOERR;
  }
}

int close_vfs_file(sqlite3_file* handle) {
  std::destroy_at(&get_vfs_file(handle));
  return SQLITE_OK;
}

int read_vfs_file(sqlite3_file* handle, void* data, int byte_count, sqlite3_int64 offset) {
  MutableByteSpan unread(static_cast<std::uint8_t*>(data), byte_count);
  const int result = run_file_operation(
      [&] { unread = unread.subspan(get_vfs_file(handle).file->read_bytes(offset, unread)); });
  if (result != SQLITE_OK || unread.empty()) return result;
  std::fill(unread.begin(), unread.end(), 0);
  return SQLITE_IOERR_SHORT_READ;
}

int write_vfs_file(sqlite3_file* handle, const void* data, int byte_count, sqlite3_int64 offset) {
  const ByteSpan bytes(static_cast<const std::uint8_t*>(data), byte_count);
  return run_file_operation([&] { get_vfs_file(handle).file->write_bytes(offset, bytes); });
}

int truncate_vfs_file(sqlite3_file* handle, sqlite3_int64 byte_count) {
  return run_file_operation([&] { get_vfs_file(handle).file->set_size(byte_count); });
}

int sync_vfs_file(sqlite3_file* handle, int /*flags*/) {
  VfsFile& file = get_vfs_file(handle);
  return run_file_operation([&] {
    file.file->sync_data();
    if (!file.needs_directory_sync) return;
    file.vfs.get_file_system().sync_directory(get_parent_path(file.path));
    file.needs_directory_sync = false;
  });
}

int get_vfs_file_size(sqlite3_file* handle, sqlite3_int64* byte_count) {
  return run_file_operation([&] { *byte_count = get_vfs_file(handle).file->get_size(); });
}

int map_shared_memory(sqlite3_file* handle, int region_index, int region_bytes, int /*may_extend*/,
                      volatile void** address) {
  VfsFile& file = get_vfs_file(handle);
  if (!file.shared_memory) file.shared_memory = file.vfs.open_shared_memory(file.path);
  *address = file.shared_memory->try_emplace(region_index, region_bytes).first->second.data();
  return SQLITE_OK;
}

int unmap_shared_memory(sqlite3_file* handle, int /*must_delete*/) {
  get_vfs_file(handle).shared_memory.reset();
  return SQLITE_OK;
}

int check_reserved_lock(sqlite3_file* /*handle*/, int* is_locked) {
  *is_locked = 0;
  return SQLITE_OK;
}

/// Database makes every write-ahead log persistent.
int control_vfs_file(sqlite3_file* /*handle*/, int operation, void* argument) {
  if (operation != SQLITE_FCNTL_PERSIST_WAL) return SQLITE_NOTFOUND;
  *static_cast<int*>(argument) = 1;
  return SQLITE_OK;
}

constexpr sqlite3_io_methods kVfsFileMethods{
    .iVersion = 2,
    .xClose = close_vfs_file,
    .xRead = read_vfs_file,
    .xWrite = write_vfs_file,
    .xTruncate = truncate_vfs_file,
    .xSync = sync_vfs_file,
    .xFileSize = get_vfs_file_size,
    .xLock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xUnlock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xCheckReservedLock = check_reserved_lock,
    .xFileControl = control_vfs_file,
    .xSectorSize = [](sqlite3_file*) { return 512; },
    .xDeviceCharacteristics = [](sqlite3_file*) { return SQLITE_IOCAP_POWERSAFE_OVERWRITE; },
    .xShmMap = map_shared_memory,
    .xShmLock = [](sqlite3_file*, int, int, int) { return SQLITE_OK; },
    .xShmBarrier = [](sqlite3_file*) {},
    .xShmUnmap = unmap_shared_memory,
};

int open_vfs_file(sqlite3_vfs* vfs_handle, const char* path, sqlite3_file* handle, int flags,
                  int* output_flags) {
  handle->pMethods = nullptr;
  if (!path) return SQLITE_CANTOPEN;  // The index keeps temporary tables in memory.
  if (output_flags) *output_flags = flags;
  SqliteVfs& vfs = get_vfs(vfs_handle);
  return run_file_operation([&] {
    std::unique_ptr<File> file = vfs.get_file_system().open_file(path, OpenMode::kReadWrite);
    const bool is_journal = (flags & (SQLITE_OPEN_MAIN_JOURNAL | SQLITE_OPEN_WAL)) != 0;
    new (handle) VfsFile{{&kVfsFileMethods}, vfs, path, std::move(file), is_journal};
  });
}

int delete_vfs_file(sqlite3_vfs* vfs_handle, const char* path, int must_sync_directory) {
  FileSystem& file_system = get_vfs(vfs_handle).get_file_system();
  return run_file_operation([&] {
    file_system.remove_file(path);
    if (must_sync_directory) file_system.sync_directory(get_parent_path(path));
  });
}

int check_vfs_access(sqlite3_vfs* vfs_handle, const char* path, int /*flags*/, int* exists) {
  return run_file_operation([&] {
    const auto file = get_vfs(vfs_handle).get_file_system().open_file(path, OpenMode::kRead);
    *exists = file && file->get_size() > 0;
  });
}

int get_full_path(sqlite3_vfs* /*vfs_handle*/, const char* path, int output_bytes, char* output) {
  sqlite3_snprintf(output_bytes, output, "%s", path);
  return SQLITE_OK;
}

}  // namespace

SqliteVfs::SqliteVfs(FileSystem& file_system)
    : file_system_(file_system),
      name_(fmt::format("simulated-{}", static_cast<const void*>(this))),
      vfs_(*sqlite3_vfs_find(nullptr)) {
  vfs_.szOsFile = sizeof(VfsFile);
  vfs_.zName = name_.c_str();
  vfs_.pAppData = this;
  vfs_.xOpen = open_vfs_file;
  vfs_.xDelete = delete_vfs_file;
  vfs_.xAccess = check_vfs_access;
  vfs_.xFullPathname = get_full_path;
  sqlite3_vfs_register(&vfs_, /*makeDflt=*/0);
}

SqliteVfs::~SqliteVfs() { sqlite3_vfs_unregister(&vfs_); }

std::shared_ptr<SqliteVfs::SharedMemory> SqliteVfs::open_shared_memory(
    const std::string& database_path) {
  std::shared_ptr<SharedMemory> memory = shared_memories_[database_path].lock();
  if (!memory) shared_memories_[database_path] = memory = std::make_shared<SharedMemory>();
  return memory;
}

}  // namespace blockrelay
