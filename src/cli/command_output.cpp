#include "cli/command_output.h"

#include <cstdio>
#include <memory>

#include "base/file_descriptor.h"

namespace blockrelay {
namespace {

void write_stream(std::FILE* stream, const std::string& path, std::string_view text) {
  if (stream == nullptr || std::fwrite(text.data(), 1, text.size(), stream) != text.size() ||
      std::fflush(stream) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path);
  }
}

}  // namespace

void write_standard_output(std::string_view text) { write_stream(stdout, "standard output", text); }

void write_output_file(const std::string& path, std::initializer_list<std::string_view> parts) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(
      path == "-" ? nullptr : std::fopen(path.c_str(), "wb"), std::fclose);
  std::FILE* stream = path == "-" ? stdout : file.get();
  for (const std::string_view part : parts) write_stream(stream, path, part);
  // A pipe or a terminal cannot be synced.
  if (fsync(fileno(stream)) < 0 && errno != EINVAL) check_errno(-1, "cannot sync " + path);
}

}  // namespace blockrelay
