#include "cli/command_files.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cstdio>
#include <filesystem>
#include <memory>

#include "base/file_descriptor.h"
#include "base/input_error.h"
#include "base/page_buffer.h"
#include "base/whole_file.h"

namespace blockrelay {
namespace {

void write_stream(std::FILE* stream, const std::string& path, ByteSpan bytes) {
  if (stream == nullptr ||
      (!bytes.empty() && std::fwrite(bytes.data(), bytes.size(), 1, stream) != 1) ||
      std::fflush(stream) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path);
  }
}

/// Returns true for a path such as /dev/stdout, whose open file a rename would not change.
bool is_descriptor_path(const std::string& path) {
  const open_how options{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_NO_MAGICLINKS};
  const long descriptor = syscall(SYS_openat2, AT_FDCWD, path.c_str(), &options, sizeof(options));
  if (descriptor < 0) return errno == ELOOP;
  close(static_cast<int>(descriptor));
  return false;
}

/// Keeps the mode and owner of an existing file, and a symbolic link to it.
void replace_regular_file(const std::string& path, std::initializer_list<ByteSpan> parts) {
  const mode_t mask = umask(0);
  umask(mask);
  struct stat status {};
  if (stat(path.c_str(), &status) < 0) return replace_durable_file(path, parts, 0666 & ~mask);
  check_errno(access(path.c_str(), W_OK), "cannot write " + path);
  replace_durable_file(std::filesystem::canonical(path), parts, status.st_mode & ACCESSPERMS);
}

}  // namespace

void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) >= 0) continue;
    // open returns the lowest free number.
    check_errno(open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY),
                "cannot open /dev/null");
  }
}

SharedBytes read_input_file(const std::string& path, std::size_t max_bytes) {
  const std::string name = path == "-" ? "standard input" : path;
  const std::string description = "cannot read " + name;
  const UniqueDescriptor file(check_errno(
      path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY | O_CLOEXEC), description));
  struct stat status {};
  check_errno(fstat(file.get(), &status), description);
  if (path != "-" && S_ISREG(status.st_mode) && status.st_size > 0) {
    const std::size_t byte_count = check_range(name + ": size", status.st_size, 0, max_bytes);
    void* address = mmap(nullptr, byte_count, PROT_READ, MAP_PRIVATE | MAP_POPULATE, file.get(), 0);
    check_errno(address == MAP_FAILED ? -1 : 0, description);
    return {std::shared_ptr<void>(address, [=](void* start) { munmap(start, byte_count); }),
            {static_cast<const std::uint8_t*>(address), byte_count}};
  }
  std::size_t total_bytes = 0;
  return read_into_pages(max_bytes + 1, [&](MutableByteSpan output) {
    const std::size_t byte_count =
        check_errno(read(file.get(), output.data(), output.size()), description);
    check_range(name + ": size", total_bytes += byte_count, 0, max_bytes);
    return byte_count;
  });
}

void write_standard_output(std::string_view text) {
  write_stream(stdout, "standard output", to_byte_span(text));
}

void write_output_file(const std::string& path, std::initializer_list<ByteSpan> parts) {
  const bool is_absent = !std::filesystem::exists(std::filesystem::symlink_status(path));
  if (path != "-" &&
      (is_absent || (std::filesystem::is_regular_file(path) && !is_descriptor_path(path)))) {
    return replace_regular_file(path, parts);
  }
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(
      path == "-" ? nullptr : std::fopen(path.c_str(), "wb"), std::fclose);
  std::FILE* stream = path == "-" ? stdout : file.get();
  for (const ByteSpan part : parts) write_stream(stream, path, part);
  // A pipe or a terminal cannot be synced.
  if (fsync(fileno(stream)) < 0 && errno != EINVAL) check_errno(-1, "cannot sync " + path);
}

}  // namespace blockrelay
