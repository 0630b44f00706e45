#include "base/whole_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <climits>
#include <cstdio>
#include <filesystem>
#include <functional>

#include "base/file_descriptor.h"
#include "base/input_error.h"

namespace blockrelay {
namespace {

void write_descriptor(int descriptor, ByteSpan contents, const std::string& description) {
  while (!contents.empty()) {
    contents = contents.subspan(
        check_errno(write(descriptor, contents.data(), contents.size()), description));
  }
}

/// Passes a complete temporary file beside path to commit_file, and removes it on failure.
void write_through_temporary_file(
    const std::string& path, std::initializer_list<ByteSpan> parts,
    const std::function<int(int descriptor, const char* temporary_path)>& commit_file) {
  const std::string description = "cannot create " + path;
  constexpr std::string_view kSuffix = ".XXXXXX";
  const std::size_t name_offset = path.rfind('/') + 1;
  std::string temporary_path =
      path.substr(0, name_offset + NAME_MAX - kSuffix.size()).append(kSuffix);
  const UniqueDescriptor file(check_errno(mkostemp(temporary_path.data(), O_CLOEXEC), description));
  try {
    for (const ByteSpan part : parts) write_descriptor(file.get(), part, description);
    check_errno(commit_file(file.get(), temporary_path.c_str()), description);
  } catch (const std::system_error&) {
    unlink(temporary_path.c_str());
    throw;
  }
}

void sync_parent_directory(const std::string& path) {
  const std::string directory_path = get_parent_directory(path);
  const std::string description = "cannot sync " + directory_path;
  const UniqueDescriptor directory(
      check_errno(open(directory_path.c_str(), O_RDONLY | O_CLOEXEC), description));
  check_errno(fsync(directory.get()), description);
}

}  // namespace

bool has_file(const std::string& path) { return std::filesystem::exists(path); }

std::string get_parent_directory(const std::string& path) {
  return std::filesystem::absolute(path).parent_path();
}

std::string read_descriptor(int descriptor, const std::string& path, std::size_t max_bytes) {
  const std::string description = "cannot read " + path;
  std::string contents;
  char buffer[64 << 10];
  while (const auto byte_count =
             check_errno(read(descriptor, buffer, sizeof buffer), description)) {
    check_range(path + ": size", contents.size() + byte_count, 0, max_bytes);
    contents.append(buffer, byte_count);
  }
  return contents;
}

std::string read_whole_file(const std::string& path, std::size_t max_bytes) {
  const std::string description = "cannot open " + path;
  const UniqueDescriptor file(check_errno(open(path.c_str(), O_RDONLY | O_CLOEXEC), description));
  return read_descriptor(file.get(), path, max_bytes);
}

std::string read_text_file(const std::string& path) {
  constexpr std::size_t kMaxTextBytes = 16 << 20;
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  const std::string text = read_whole_file(path, kMaxTextBytes);
  return text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
}

void create_durable_directory(const std::string& path) {
  std::filesystem::path prefix;
  for (const std::filesystem::path& component : std::filesystem::path(path)) {
    prefix /= component;
    std::error_code error;
    if (std::filesystem::create_directory(prefix, error)) sync_parent_directory(prefix);
    if (error) throw std::system_error(error, "cannot create " + quote_text(prefix.string()));
  }
}

void create_durable_file(const std::string& path, std::string_view contents) {
  write_through_temporary_file(
      path, {to_byte_span(contents)}, [&](int descriptor, const char* temporary_path) {
        // RENAME_NOREPLACE would fail on several file systems, such as ZFS before 2.2.
        if (fsync(descriptor) < 0 || link(temporary_path, path.c_str()) < 0) return -1;
        return unlink(temporary_path);
      });
  sync_parent_directory(path);
}

void replace_file(const std::string& path, std::string_view contents) {
  write_through_temporary_file(
      path, {to_byte_span(contents)},
      [&](int, const char* temporary_path) { return std::rename(temporary_path, path.c_str()); });
}

void replace_durable_file(const std::string& path, std::initializer_list<ByteSpan> parts,
                          unsigned mode) {
  write_through_temporary_file(path, parts, [&](int descriptor, const char* temporary_path) {
    // Only root may keep another user's ownership, and only if its user namespace maps the IDs.
    if (struct stat status{}; stat(path.c_str(), &status) == 0) {
      [[maybe_unused]] const int result = fchown(descriptor, status.st_uid, status.st_gid);
    }
    // FAT has no modes, and answers EPERM.
    if ((fchmod(descriptor, mode) < 0 && errno != EPERM) || fsync(descriptor) < 0) return -1;
    return std::rename(temporary_path, path.c_str());
  });
  sync_parent_directory(path);
}

void write_synced_file(const std::string& path, ByteSpan contents) {
  const std::string description = "cannot write " + path;
  const UniqueDescriptor file(
      check_errno(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666), description));
  write_descriptor(file.get(), contents, description);
  check_errno(fsync(file.get()), description);
}

}  // namespace blockrelay
