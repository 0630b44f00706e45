#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <climits>
#include <filesystem>

#include <fmt/core.h>

#include "index/block_store.h"
#include "storage/file_system.h"
#include "storage/unreadable_data_error.h"

namespace blockrelay {
namespace {

template <typename Error = StorageError>
[[noreturn]] void throw_system_error(std::string_view operation, const std::string& path,
                                     int error_number) {
  throw Error(fmt::format("cannot {} {}: {}", operation, quote_text(path),
                          std::generic_category().message(error_number)));
}

template <typename Result>
Result check_errno(std::string_view operation, const std::string& path, Result result) {
  if (result < 0) throw_system_error(operation, path, errno);
  return result;
}

template <typename Result>
Result check_read_errno(std::string_view operation, const std::string& path, Result result) {
  // Replacing the file would not cure a lack of descriptors or memory.
  if (result < 0 && errno != EMFILE && errno != ENFILE && errno != ENOMEM) {
    throw_system_error<UnreadableDataError>(operation, path, errno);
  }
  return check_errno(operation, path, result);
}

class PosixFile final : public File {
 public:
  /// Takes ownership of descriptor, which is the result of open.
  PosixFile(int descriptor, const std::string& path)
      : descriptor_(check_errno("open", path, descriptor)), path_(path) {}
  PosixFile(const PosixFile&) = delete;
  ~PosixFile() override { close(descriptor_); }

  std::size_t read_bytes(std::uint64_t offset, MutableByteSpan output) override {
    std::size_t total_bytes = 0;
    while (total_bytes < output.size()) {
      const ssize_t result = TEMP_FAILURE_RETRY(pread(
          descriptor_, &output[total_bytes], output.size() - total_bytes, offset + total_bytes));
      if (result == 0) break;
      total_bytes += check_read_errno("read", path_, result);
    }
    return total_bytes;
  }

  void write_bytes(std::uint64_t offset, ByteSpan bytes) override {
    for (std::size_t total_bytes = 0; total_bytes < bytes.size();) {
      const ssize_t result = TEMP_FAILURE_RETRY(pwrite(
          descriptor_, &bytes[total_bytes], bytes.size() - total_bytes, offset + total_bytes));
      // A device whose sectors exceed a page refuses the alignment.
      if (result < 0 && errno == EINVAL && disable_direct_writes()) continue;
      total_bytes += check_errno("write", path_, result);
    }
  }

  std::uint64_t get_size() override {
    return check_read_errno("seek", path_, lseek(descriptor_, 0, SEEK_END));
  }

  void set_size(std::uint64_t byte_count) override {
    check_errno("truncate", path_, ftruncate(descriptor_, byte_count));
  }

  void allocate_space(std::uint64_t byte_count) override {
    const int error_number = posix_fallocate(descriptor_, 0, byte_count);
    if (error_number != 0) throw_system_error("allocate", path_, error_number);
  }

  void sync_data() override { check_errno("sync", path_, fdatasync(descriptor_)); }

  bool is_copy_on_write() override {
    struct statfs disk {};
    check_errno("examine", path_, fstatfs(descriptor_, &disk));
    return disk.f_type == BTRFS_SUPER_MAGIC && (read_attributes() & FS_NOCOW_FL) == 0;
  }

  void disable_copy_on_write() override {
    // btrfs refuses FS_NOCOW_FL if the old or the new attributes have a compression flag.
    const int attributes = read_attributes() & ~(FS_COMPR_FL | FS_NOCOMP_FL);
    write_attributes(attributes);
    write_attributes(attributes | FS_NOCOW_FL);
  }

  int get_descriptor() const { return descriptor_; }

 private:
  int read_attributes() const {
    int attributes = 0;
    check_errno("examine", path_, ioctl(descriptor_, FS_IOC_GETFLAGS, &attributes));
    return attributes;
  }

  void write_attributes(int attributes) const {
    check_errno("set the attributes of", path_, ioctl(descriptor_, FS_IOC_SETFLAGS, &attributes));
  }

  /// Returns false if they were disabled already.
  bool disable_direct_writes() const {
    return (fcntl(descriptor_, F_GETFL) & O_DIRECT) != 0 && fcntl(descriptor_, F_SETFL, 0) == 0;
  }

  const int descriptor_;
  const std::string path_;
};

std::unique_ptr<PosixFile> open_directory(const std::string& path) {
  return std::make_unique<PosixFile>(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), path);
}

class PosixFileSystem final : public FileSystem {
 public:
  std::unique_ptr<File> open_file(const std::string& path, OpenMode mode) override {
    const int flags = mode == OpenMode::kRead ? O_RDONLY : O_RDWR | O_CREAT;
    const int descriptor = open(path.c_str(), flags | O_CLOEXEC, 0644);
    if (mode == OpenMode::kRead) {
      if (descriptor < 0 && errno == ENOENT) return nullptr;
      check_read_errno("open", path, descriptor);
    }
    auto file = std::make_unique<PosixFile>(descriptor, path);
    // A file system that refuses O_DIRECT is only slower.
    if (mode == OpenMode::kDirectWrite) fcntl(descriptor, F_SETFL, O_DIRECT);
    return file;
  }

  void rename_file(const std::string& old_path, const std::string& new_path) override {
    check_errno("rename", old_path, rename(old_path.c_str(), new_path.c_str()));
  }

  void remove_file(const std::string& path) override {
    if (unlink(path.c_str()) < 0 && errno != ENOENT) throw_system_error("remove", path, errno);
  }

  bool create_directory(const std::string& path) override {
    if (mkdir(path.c_str(), 0700) == 0) return true;
    if (errno != EEXIST) throw_system_error("create", path, errno);
    return false;
  }

  void visit_directory(const std::string& path, const NameVisitor& visitor) override {
    try {
      for (const auto& entry : std::filesystem::directory_iterator(path)) {
        visitor(entry.path().filename().native());
      }
    } catch (const std::filesystem::filesystem_error& error) {
      throw_system_error("list", path, error.code().value());
    }
  }

  void sync_directory(const std::string& path) override {
    check_errno("sync", path, fsync(open_directory(path)->get_descriptor()));
  }

  std::uint64_t read_available_bytes(const std::string& path) override {
    struct statvfs disk {};
    check_errno("examine", path, statvfs(path.c_str(), &disk));
    // A file system without a size, such as ramfs, reports no blocks at all.
    return disk.f_blocks == 0 ? UINT64_MAX : disk.f_bavail * disk.f_frsize;
  }

  std::shared_ptr<void> lock_directory(const std::string& path) override {
    std::unique_ptr<PosixFile> directory = open_directory(path);
    const int result = flock(directory->get_descriptor(), LOCK_EX | LOCK_NB);
    if (result < 0 && errno == EWOULDBLOCK) return nullptr;
    check_errno("lock", path, result);
    return directory;
  }

  std::string resolve_path(const std::string& path) override {
    std::array<char, PATH_MAX> resolved_path{};
    if (realpath(path.c_str(), resolved_path.data())) return resolved_path.data();
    if (errno != ENOENT && errno != ENOTDIR) throw_system_error("resolve", path, errno);
    return {};
  }

  /// This VFS locks out other processes, and so keeps the log's hash table on the heap. A write to
  /// a mapped file would raise SIGBUS on a full copy-on-write file system.
  const char* get_sqlite_vfs_name() override { return "unix-excl"; }
};

}  // namespace

FileSystem& get_posix_file_system() {
  static PosixFileSystem file_system;
  return file_system;
}

}  // namespace blockrelay
