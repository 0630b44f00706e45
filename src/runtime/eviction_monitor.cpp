#include "runtime/eviction_monitor.h"

#include <fmt/core.h>

namespace blockrelay {

void EvictionMonitor::record_evictions(TimePoint now, std::size_t evicted_count) {
  evicted_count_ += evicted_count;
  if (now < warning_end_time_.exchange(now + kWarningDuration)) return;
  logger_.write_log(LogSeverity::kWarning, "operator action required",
                    {{"kind", std::string(get_warning_name(WarningKind::kPoolEviction))},
                     {"reason", describe_evictions()}});
}

std::optional<OperatorWarning> EvictionMonitor::find_warning(TimePoint now) const {
  if (now >= warning_end_time_.load()) return std::nullopt;
  return {{WarningKind::kPoolEviction, describe_evictions()}};
}

std::string EvictionMonitor::describe_evictions() const {
  return fmt::format(
      "the pool has evicted {} transactions to stay within max_pool_bytes={}, and a block with "
      "those arrives later; raise the limit, or have the ledger remove what leaves its own pool",
      get_evicted_count(), max_pool_bytes_);
}

}  // namespace blockrelay
