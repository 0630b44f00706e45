// A temporary directory that is deleted even if the harness crashes.
#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "testnet/runner/child_process.h"

namespace blockrelay::testnet {

/// The destructor deletes the directory. If it never runs, a separate process does so as soon as
/// the harness's end of their pipe closes.
class ScratchDirectory {
 public:
  /// The files of a cgroup cannot be deleted; they disappear with their directory.
  enum class Kind { kFiles, kCgroup };

  /// Creates a directory with a unique name, and parent_path if it is absent.
  explicit ScratchDirectory(const std::filesystem::path& parent_path, Kind kind = Kind::kFiles);
  ~ScratchDirectory();

  const std::filesystem::path& get_path() const { return path_; }

 private:
  Kind kind_;
  std::filesystem::path path_;
  std::optional<UniqueDescriptor> pipe_writer_;
  std::optional<ChildProcess> cleanup_process_;
};

}  // namespace blockrelay::testnet
