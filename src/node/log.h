// Structured logging to the standard error stream. Thread safety: any thread may write.
#pragma once

#include <cstdint>
#include <string>
#include <variant>
#include <vector>

namespace blockrelay {

enum class LogSeverity { kDebug, kInfo, kWarning, kError };
enum class LogFormat { kText, kJson };

struct LogField {
  std::string name;
  std::variant<std::string, std::uint64_t, double> value;
};

/// While this object exists, a thread writes the log, so that a blocked reader of the log cannot
/// block the node; the oldest lines are then dropped. Without it, nothing is logged.
class LogWriter {
 public:
  LogWriter(LogSeverity min_severity, LogFormat format);
  LogWriter(const LogWriter&) = delete;
  ~LogWriter();
};

/// message is a constant. Variable and untrusted text belongs in fields, which are escaped.
void write_log(LogSeverity severity, std::string_view message,
               const std::vector<LogField>& fields = {});

/// For lines that a peer can cause: each message has a burst limit and a rate limit. The next line
/// after an omission has the field suppressed_count.
void write_limited_log(LogSeverity severity, std::string_view message,
                       std::vector<LogField> fields);

}  // namespace blockrelay
