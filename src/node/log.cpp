#include "node/log.h"

#include <spdlog/async_logger.h>
#include <spdlog/details/thread_pool.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "base/clock.h"

namespace blockrelay {
namespace {

constexpr std::size_t kMaxQueuedLineCount = 256;
/// Admits the connection of every peer at start-up.
constexpr int kLogBurstCount = 16;
constexpr Duration kLimitedLogInterval = 5s;

struct LogBudget {
  /// The time at which the whole burst is available again.
  TimePoint refill_time = kDistantPast;
  std::uint64_t suppressed_count = 0;
};

struct LogState {
  LogFormat format = LogFormat::kText;
  std::shared_ptr<spdlog::logger> logger;
  /// Joined before logger is released, because TSan cannot see the reference counts inside spdlog.
  std::shared_ptr<spdlog::details::thread_pool> thread_pool;
  std::mutex budget_mutex;
  std::map<std::string, LogBudget> budgets;
};

std::unique_ptr<LogState> log_state;

spdlog::level::level_enum to_spdlog_level(LogSeverity severity) {
  return static_cast<spdlog::level::level_enum>(spdlog::level::debug + static_cast<int>(severity));
}

bool is_logged(LogSeverity severity) {
  return log_state && log_state->logger->should_log(to_spdlog_level(severity));
}

std::string format_field_value(const LogField& field, LogFormat format) {
  if (const auto* integer = std::get_if<std::uint64_t>(&field.value)) {
    return std::to_string(*integer);
  }
  if (const auto* number = std::get_if<double>(&field.value)) return fmt::format("{:.1f}", *number);
  const auto& text = std::get<std::string>(field.value);
  const bool is_one_word = !text.empty() && std::all_of(text.begin(), text.end(), [](char letter) {
    return letter > ' ' && letter <= '~' && letter != '"' && letter != '=';
  });
  if (format == LogFormat::kText && is_one_word) return text;
  return nlohmann::json(text).dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
}

}  // namespace

LogWriter::LogWriter(LogSeverity min_severity, LogFormat format) {
  log_state = std::make_unique<LogState>();
  log_state->format = format;
  log_state->thread_pool = std::make_shared<spdlog::details::thread_pool>(kMaxQueuedLineCount, 1);
  log_state->logger = std::make_shared<spdlog::async_logger>(
      "blockrelay", std::make_shared<spdlog::sinks::stderr_sink_mt>(), log_state->thread_pool,
      spdlog::async_overflow_policy::overrun_oldest);
  log_state->logger->set_level(to_spdlog_level(min_severity));
  log_state->logger->set_pattern(format == LogFormat::kJson
                                     ? R"({"time":"%Y-%m-%dT%T.%eZ","level":"%l",%v})"
                                     : "%Y-%m-%dT%T.%eZ %-7l %v",
                                 spdlog::pattern_time_type::utc);
}

LogWriter::~LogWriter() { log_state.reset(); }

void write_log(LogSeverity severity, std::string_view message,
               const std::vector<LogField>& fields) {
  if (!is_logged(severity)) return;
  const bool is_json = log_state->format == LogFormat::kJson;
  std::string line = is_json ? fmt::format(R"("message":"{}")", message) : std::string(message);
  for (const LogField& field : fields) {
    line += is_json ? ",\"" + field.name + "\":" : " " + field.name + "=";
    line += format_field_value(field, log_state->format);
  }
  log_state->logger->log(to_spdlog_level(severity), spdlog::string_view_t(line));
}

void write_limited_log(LogSeverity severity, std::string_view message,
                       std::vector<LogField> fields) {
  if (!is_logged(severity)) return;
  const TimePoint now = std::chrono::steady_clock::now();
  const std::lock_guard lock(log_state->budget_mutex);
  LogBudget& budget = log_state->budgets[std::string(message)];
  if (budget.refill_time - now > (kLogBurstCount - 1) * kLimitedLogInterval) {
    ++budget.suppressed_count;
    return;
  }
  budget.refill_time = std::max(budget.refill_time, now) + kLimitedLogInterval;
  if (budget.suppressed_count > 0) {
    fields.push_back({"suppressed_count", std::exchange(budget.suppressed_count, 0)});
  }
  write_log(severity, message, fields);
}

}  // namespace blockrelay
