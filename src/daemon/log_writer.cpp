#include "daemon/log_writer.h"

#include <spdlog/async_logger.h>
#include <spdlog/details/thread_pool.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace blockrelay {
namespace {

constexpr std::size_t kMaxQueuedLineCount = 256;

spdlog::level::level_enum to_spdlog_level(LogSeverity severity) {
  return static_cast<spdlog::level::level_enum>(spdlog::level::debug + static_cast<int>(severity));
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

struct LogWriter::State {
  LogFormat format;
  std::shared_ptr<spdlog::logger> logger;
  /// Joined before logger is released, because TSan cannot see the reference counts inside spdlog.
  std::shared_ptr<spdlog::details::thread_pool> thread_pool;
};

LogWriter::LogWriter(LogFormat format) : state_(new State{format}) {
  state_->thread_pool = std::make_shared<spdlog::details::thread_pool>(kMaxQueuedLineCount, 1);
  state_->logger = std::make_shared<spdlog::async_logger>(
      "blockrelay", std::make_shared<spdlog::sinks::stderr_sink_mt>(), state_->thread_pool,
      spdlog::async_overflow_policy::overrun_oldest);
  state_->logger->set_level(spdlog::level::debug);
  state_->logger->set_pattern(format == LogFormat::kJson
                                  ? R"({"time":"%Y-%m-%dT%T.%eZ","level":"%l",%v})"
                                  : "%Y-%m-%dT%T.%eZ %-7l %v",
                              spdlog::pattern_time_type::utc);
}

LogWriter::~LogWriter() = default;

bool LogWriter::flush_lines() const {
  // The thread takes this request from the queue only after it has written the last line.
  state_->logger->flush();
  const TimePoint deadline = std::chrono::steady_clock::now() + 1s;
  while (state_->thread_pool->queue_size() > 0) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

LogSink LogWriter::get_sink() const {
  return [&state = *state_](LogSeverity severity, std::string_view message,
                            const std::vector<LogField>& fields) {
    const bool is_json = state.format == LogFormat::kJson;
    std::string line = is_json ? fmt::format(R"("message":"{}")", message) : std::string(message);
    for (const LogField& field : fields) {
      line += is_json ? ",\"" + field.name + "\":" : " " + field.name + "=";
      line += format_field_value(field, state.format);
    }
    state.logger->log(to_spdlog_level(severity), spdlog::string_view_t(line));
  };
}

}  // namespace blockrelay
