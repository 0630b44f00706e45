#include "base/logger.h"

#include <algorithm>
#include <utility>

namespace blockrelay {
namespace {

/// Admits the connection of every peer at startup.
constexpr int kLogBurstCount = 16;
constexpr Duration kLimitedLogInterval = 5s;

}  // namespace

void Logger::write_log(LogSeverity severity, std::string_view message,
                       const std::vector<LogField>& fields) const {
  if (is_logged(severity)) sink_(severity, message, fields);
}

void Logger::write_limited_log(LogSeverity severity, std::string_view message,
                               std::vector<LogField> fields) {
  if (!is_logged(severity)) return;
  const TimePoint now = std::chrono::steady_clock::now();
  std::unique_lock lock(budget_mutex_);
  Budget& budget = budgets_[std::string(message)];
  if (budget.refill_time - now > (kLogBurstCount - 1) * kLimitedLogInterval) {
    ++budget.suppressed_count;
    return;
  }
  budget.refill_time = std::max(budget.refill_time, now) + kLimitedLogInterval;
  if (budget.suppressed_count > 0) {
    fields.push_back({"suppressed_count", std::exchange(budget.suppressed_count, 0)});
  }
  lock.unlock();
  sink_(severity, message, fields);
}

}  // namespace blockrelay
