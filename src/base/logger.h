// Structured logging to a sink that the program supplies.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <variant>
#include <vector>

#include "base/clock.h"

namespace blockrelay {

enum class LogSeverity { kDebug, kInfo, kWarning, kError };

struct LogField {
  std::string name;
  std::variant<std::string, std::uint64_t, double> value;
};

/// Called concurrently from any thread, including the network thread, so it must not block. The
/// text of fields may come from a peer, so the sink must escape it.
using LogSink = std::function<void(LogSeverity severity, std::string_view message,
                                   const std::vector<LogField>& fields)>;

/// Thread safety: any thread may write.
class Logger {
 public:
  /// Without a sink, nothing is logged.
  explicit Logger(LogSink sink = {}, LogSeverity min_severity = LogSeverity::kInfo)
      : sink_(std::move(sink)), min_severity_(min_severity) {}

  /// message is a constant. Variable and untrusted text belongs in fields.
  void write_log(LogSeverity severity, std::string_view message,
                 const std::vector<LogField>& fields = {}) const;
  /// For lines that a peer can cause: each message has a burst limit and a rate limit. The next
  /// line after an omission has the field suppressed_count.
  void write_limited_log(LogSeverity severity, std::string_view message,
                         std::vector<LogField> fields);

 private:
  struct Budget {
    /// The time at which the whole burst is available again.
    TimePoint refill_time = kDistantPast;
    std::uint64_t suppressed_count = 0;
  };

  bool is_logged(LogSeverity severity) const { return sink_ && severity >= min_severity_; }

  const LogSink sink_;
  const LogSeverity min_severity_;
  std::mutex budget_mutex_;
  std::map<std::string, Budget> budgets_;
};

}  // namespace blockrelay
