// Disk space that lets a node start, prune and reject after a copy-on-write file system has filled,
// where even overwriting allocated space needs free space.
#pragma once

#include <functional>
#include <mutex>

#include "storage/file_system.h"

namespace blockrelay {

/// Thread safety: all functions may run concurrently.
class SpaceReserve {
 public:
  SpaceReserve(FileSystem& file_system, std::string path)
      : file_system_(file_system), path_(std::move(path)) {}

  /// Creates the reserve file if necessary. Throws StorageError if the disk lacks the space.
  void allocate_space();
  /// Calls operation. If it throws StorageError, frees the reserve and calls it once more.
  void run_with_reserve(const std::function<void()>& operation);

 private:
  FileSystem& file_system_;
  const std::string path_;
  std::mutex mutex_;
  bool is_allocated_ = false;
};

}  // namespace blockrelay
