// Reports the pool's evictions to the operator. Thread safety: any thread.
#pragma once

#include <atomic>

#include "base/logger.h"
#include "diagnostics/engine_observer.h"

namespace blockrelay {

class EvictionMonitor {
 public:
  /// The warning lasts this long after the latest eviction.
  static constexpr Duration kWarningDuration = 10min;

  /// logger must outlive this object.
  EvictionMonitor(Logger& logger, std::size_t max_pool_bytes)
      : logger_(logger), max_pool_bytes_(max_pool_bytes) {}

  /// Logs the warning when it begins.
  void record_evictions(TimePoint now, std::size_t evicted_count);
  std::optional<OperatorWarning> find_warning(TimePoint now) const;
  std::uint64_t get_evicted_count() const { return evicted_count_; }

 private:
  std::string describe_evictions() const;

  Logger& logger_;
  const std::size_t max_pool_bytes_;
  std::atomic<std::uint64_t> evicted_count_ = 0;
  std::atomic<TimePoint> warning_end_time_ = kDistantPast;
};

}  // namespace blockrelay
