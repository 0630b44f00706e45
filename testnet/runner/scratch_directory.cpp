#include "testnet/runner/scratch_directory.h"

#include <fcntl.h>

#include <array>

namespace blockrelay::testnet {
namespace {

/// The delay lets the kernel kill the nodes, which could otherwise still create files.
constexpr const char* kCleanupScript = R"(read -r line; sleep 1; rm -rf -- "$0")";
constexpr const char* kCgroupCleanupScript = R"(read -r line; sleep 1; rmdir -- "$0"/*/ "$0")";

}  // namespace

ScratchDirectory::ScratchDirectory(const std::filesystem::path& parent_path, Kind kind)
    : kind_(kind) {
  std::array<int, 2> pipe_ends;
  check_errno(pipe2(pipe_ends.data(), O_CLOEXEC), "pipe2");
  const UniqueDescriptor pipe_reader(pipe_ends[0]);
  pipe_writer_.emplace(pipe_ends[1]);

  std::filesystem::create_directories(parent_path);
  std::string path = std::filesystem::absolute(parent_path / "nodes-XXXXXX");
  if (!mkdtemp(path.data())) {
    throw std::system_error(errno, std::generic_category(), "cannot create " + path);
  }
  path_ = path;
  const char* const script = kind == Kind::kCgroup ? kCgroupCleanupScript : kCleanupScript;
  cleanup_process_.emplace(ProcessOptions{.arguments = {"/bin/sh", "-c", script, path},
                                          .stdin_descriptor = pipe_reader.get(),
                                          .survives_parent = true});
}

ScratchDirectory::~ScratchDirectory() {
  std::error_code ignored_error;
  if (kind_ == Kind::kFiles) {
    std::filesystem::remove_all(path_, ignored_error);
    return;
  }
  for (const auto& entry : std::filesystem::directory_iterator(path_, ignored_error)) {
    if (entry.is_directory(ignored_error)) std::filesystem::remove(entry, ignored_error);
  }
  std::filesystem::remove(path_, ignored_error);
}

}  // namespace blockrelay::testnet
