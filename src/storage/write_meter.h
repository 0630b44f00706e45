// Measures the disk's sustained write rate from the node's own large writes.
#pragma once

#include <mutex>
#include <optional>

#include "base/clock.h"
#include "storage/file_system.h"

namespace blockrelay {

/// Only long bursts count. A short one measures the latency of a sync, or the burst allowance of a
/// throttled disk. Thread safety: any thread.
class WriteMeter {
 public:
  using Clock = std::function<TimePoint()>;

  explicit WriteMeter(Clock read_clock) : read_clock_(std::move(read_clock)) {}

  /// Opens path with OpenMode::kDirectWrite, and measures its writes and syncs. The result must not
  /// be used after this object's destruction.
  std::unique_ptr<File> open_file(FileSystem& file_system, const std::string& path);
  /// Returns bytes per second, or nothing before the first burst.
  std::optional<double> get_write_rate();

 private:
  class MeteredFile;

  void begin_operation(std::size_t byte_count);
  void end_operation(std::size_t byte_count);
  void end_burst();

  const Clock read_clock_;
  std::mutex mutex_;
  std::size_t running_count_ = 0;
  /// The latest start or end of an operation.
  TimePoint update_time_;
  std::size_t burst_bytes_ = 0;
  /// The time during which the burst had a running operation.
  Duration burst_duration_{};
  std::optional<double> seconds_per_byte_;
};

}  // namespace blockrelay
