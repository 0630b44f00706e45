#include "testnet/disk/memory_file_system.h"

#include <map>

#include <fmt/core.h>

#include "index/block_store.h"
#include "testnet/disk/memory_inode.h"
#include "testnet/disk/sqlite_vfs.h"

namespace blockrelay {

/// Paths are compared as strings. Directories themselves are always durable.
struct MemoryDisk {
  using FileTable = std::map<std::string, std::shared_ptr<MemoryInode>>;

  /// A creation has no old_path, and a removal has no new_path.
  struct DirectoryChange {
    std::string old_path;
    std::string new_path;
    std::shared_ptr<MemoryInode> inode;

    std::string get_directory() const { return get_parent_path(std::max(old_path, new_path)); }

    void apply_to(FileTable& table) const {
      const auto old_entry = table.find(old_path);
      if (old_entry != table.end() && old_entry->second == inode) table.erase(old_entry);
      if (!new_path.empty()) table[new_path] = inode;
    }
  };

  [[noreturn]] static void throw_error(const std::string& path, std::errc error) {
    throw StorageError(fmt::format("{}: {}", path, std::make_error_code(error).message()));
  }

  void check_running() const {
    if (has_crashed) throw StorageError("the simulated process has crashed");
  }

  /// Counts a modifying operation, and returns whether it must fail with EIO.
  bool count_operation() {
    check_running();
    const std::uint64_t operation_index = operation_count++;
    has_crashed = operation_index == crash_operation_index;
    check_running();
    return operation_index == error_operation_index;
  }

  void begin_write(const std::string& path) {
    if (count_operation()) throw_error(path, std::errc::io_error);
  }

  /// Returns whether the sync succeeds.
  bool begin_sync() {
    ++sync_count;
    return !count_operation() && !is_sync_failing;
  }

  void change_directory(const DirectoryChange& change) {
    const std::string directory = change.get_directory();
    begin_write(directory);
    if (!directories.contains(directory))
      throw_error(directory, std::errc::no_such_file_or_directory);
    change.apply_to(files);
    unsynced_changes[directory].push_back(change);
  }

  std::uint64_t get_used_bytes() const {
    std::uint64_t used_bytes = 0;
    for (const auto& [path, inode] : files) used_bytes += inode->get_size();
    return used_bytes;
  }

  std::mt19937_64 random;
  FileTable files;
  FileTable durable_files;
  std::set<std::string> directories;
  std::map<std::string, std::vector<DirectoryChange>> unsynced_changes;
  std::map<std::string, std::weak_ptr<void>> directory_locks;
  std::uint64_t operation_count = 0;
  std::uint64_t sync_count = 0;
  std::uint64_t crash_operation_index = UINT64_MAX;
  std::uint64_t error_operation_index = UINT64_MAX;
  std::uint64_t capacity_bytes = UINT64_MAX;
  bool is_sync_failing = false;
  bool has_crashed = false;
};

namespace {

class MemoryFile final : public File {
 public:
  MemoryFile(MemoryDisk& disk, const std::string& path, OpenMode mode)
      : disk_(disk), inode_(disk.files.at(path)), path_(path), mode_(mode) {}

  std::size_t read_bytes(std::uint64_t offset, MutableByteSpan output) override {
    disk_.check_running();
    return inode_->read_bytes(offset, output);
  }

  void write_bytes(std::uint64_t offset, ByteSpan bytes) override {
    const auto address = reinterpret_cast<std::uintptr_t>(bytes.data());
    if (mode_ == OpenMode::kDirectWrite &&
        (address | offset | bytes.size()) % PageBuffer::kPageBytes != 0) {
      MemoryDisk::throw_error(path_, std::errc::invalid_argument);
    }
    begin_write(offset + bytes.size());
    inode_->write_bytes(offset, bytes);
  }

  std::uint64_t get_size() override { return inode_->get_size(); }

  void set_size(std::uint64_t byte_count) override {
    begin_write(byte_count);
    inode_->set_size(byte_count);
  }

  void allocate_space(std::uint64_t byte_count) override {
    set_size(std::max(byte_count, get_size()));
  }

  void sync_data() override {
    if (disk_.begin_sync()) return inode_->sync_data();
    inode_->fail_sync();
    MemoryDisk::throw_error(path_, std::errc::io_error);
  }

 private:
  void begin_write(std::uint64_t end_offset) {
    disk_.begin_write(path_);
    if (disk_.capacity_bytes != UINT64_MAX && end_offset > get_size() &&
        disk_.get_used_bytes() + (end_offset - get_size()) > disk_.capacity_bytes) {
      MemoryDisk::throw_error(path_, std::errc::no_space_on_device);
    }
  }

  MemoryDisk& disk_;
  const std::shared_ptr<MemoryInode> inode_;
  const std::string path_;
  const OpenMode mode_;
};

}  // namespace

MemoryFileSystem::MemoryFileSystem(std::uint64_t seed)
    : disk_(std::make_unique<MemoryDisk>()), sqlite_vfs_(std::make_unique<SqliteVfs>(*this)) {
  disk_->random.seed(seed);
}

MemoryFileSystem::~MemoryFileSystem() = default;

void MemoryFileSystem::crash_process() { disk_->has_crashed = true; }

void MemoryFileSystem::lose_power() {
  crash_process();
  MemoryDisk& disk = *disk_;
  constexpr std::array kKeepProbabilities{0.0, 0.5, 0.95, 1.0};
  const auto draw_probability = [&] {
    return kKeepProbabilities[disk.random() % kKeepProbabilities.size()];
  };
  std::bernoulli_distribution is_kept(draw_probability());
  for (const auto& [directory, changes] : std::exchange(disk.unsynced_changes, {})) {
    for (const MemoryDisk::DirectoryChange& change : changes) {
      if (is_kept(disk.random)) change.apply_to(disk.durable_files);
    }
  }
  disk.files = disk.durable_files;
  for (const auto& [path, inode] : disk.files) inode->lose_power(disk.random, draw_probability());
}

void MemoryFileSystem::restart() {
  disk_->has_crashed = false;
  disk_->crash_operation_index = UINT64_MAX;
}

bool MemoryFileSystem::has_crashed() const { return disk_->has_crashed; }

void MemoryFileSystem::schedule_crash(std::uint64_t operation_count) {
  disk_->crash_operation_index = disk_->operation_count + operation_count;
}

void MemoryFileSystem::schedule_io_error(std::uint64_t operation_count) {
  disk_->error_operation_index = disk_->operation_count + operation_count;
}

void MemoryFileSystem::set_sync_failure(bool is_failing) { disk_->is_sync_failing = is_failing; }
void MemoryFileSystem::set_capacity(std::uint64_t byte_count) {
  disk_->capacity_bytes = byte_count;
}
std::uint64_t MemoryFileSystem::get_used_bytes() const { return disk_->get_used_bytes(); }
std::uint64_t MemoryFileSystem::get_operation_count() const { return disk_->operation_count; }
std::uint64_t MemoryFileSystem::get_sync_count() const { return disk_->sync_count; }

std::unique_ptr<File> MemoryFileSystem::open_file(const std::string& path, OpenMode mode) {
  disk_->check_running();
  if (!disk_->files.contains(path)) {
    if (mode == OpenMode::kRead) return nullptr;
    disk_->change_directory({.new_path = path, .inode = std::make_shared<MemoryInode>()});
  }
  return std::make_unique<MemoryFile>(*disk_, path, mode);
}

void MemoryFileSystem::rename_file(const std::string& old_path, const std::string& new_path) {
  if (!disk_->files.contains(old_path)) {
    MemoryDisk::throw_error(old_path, std::errc::no_such_file_or_directory);
  }
  disk_->change_directory({old_path, new_path, disk_->files.at(old_path)});
}

void MemoryFileSystem::remove_file(const std::string& path) {
  disk_->check_running();
  if (!disk_->files.contains(path)) return;
  disk_->change_directory({.old_path = path, .inode = disk_->files.at(path)});
}

bool MemoryFileSystem::create_directory(const std::string& path) {
  disk_->begin_write(path);
  return disk_->directories.insert(path).second;
}

void MemoryFileSystem::visit_directory(const std::string& path, const NameVisitor& visitor) {
  disk_->check_running();
  for (const auto& [file_path, inode] : disk_->files) {
    if (get_parent_path(file_path) == path) visitor(file_path.substr(path.size() + 1));
  }
}

void MemoryFileSystem::sync_directory(const std::string& path) {
  if (!disk_->begin_sync()) MemoryDisk::throw_error(path, std::errc::io_error);
  for (const auto& change : disk_->unsynced_changes[path]) change.apply_to(disk_->durable_files);
  disk_->unsynced_changes.erase(path);
}

std::uint64_t MemoryFileSystem::read_available_bytes(const std::string& /*path*/) {
  return disk_->capacity_bytes - std::min(disk_->capacity_bytes, get_used_bytes());
}

std::shared_ptr<void> MemoryFileSystem::lock_directory(const std::string& path) {
  disk_->check_running();
  if (!disk_->directory_locks[path].expired()) return nullptr;
  const auto lock = std::make_shared<bool>();
  disk_->directory_locks[path] = lock;
  return lock;
}

std::string MemoryFileSystem::resolve_path(const std::string& path) {
  return disk_->files.contains(path) || disk_->directories.contains(path) ? path : "";
}

const char* MemoryFileSystem::get_sqlite_vfs_name() { return sqlite_vfs_->get_name(); }

}  // namespace blockrelay
