// Counts incidents, and limits the rate at which the observer logs those that can repeat.
#pragma once

#include "diagnostics/engine_observer.h"

namespace blockrelay {

/// Returns true, and sets last_time to now, if interval has elapsed since last_time.
inline bool restart_if_elapsed(TimePoint& last_time, TimePoint now, Duration interval) {
  if (now - last_time < interval) return false;
  last_time = now;
  return true;
}

class Reporter {
 public:
  explicit Reporter(EngineObserver& observer) : observer_(observer) {
    refusal_times_.fill(kDistantPast);
    warning_times_.fill(kDistantPast);
  }

  EngineObserver& get_observer() { return observer_; }
  EngineCounters& get_counters() { return counters_; }
  const EngineCounters& get_counters() const { return counters_; }

  void report_refusal(TimePoint now, const SignedHeader& header, RefusalReason reason) {
    const auto index = static_cast<std::size_t>(reason);
    ++counters_.refusal_counts[index];
    if (restart_if_elapsed(refusal_times_[index], now, kReportInterval)) {
      observer_.handle_refusal(now, header, reason);
    }
  }

  void report_save_failure(TimePoint now, std::string_view message) {
    ++counters_.save_failure_count;
    if (restart_if_elapsed(save_failure_time_, now, kReportInterval)) {
      observer_.handle_save_failure(now, message);
    }
  }

  void report_events(TimePoint now, std::span<const BlockEvent> events) {
    for (const BlockEvent& event : events) {
      ++counters_.event_counts[static_cast<std::size_t>(event.type)];
    }
    if (!events.empty()) observer_.handle_events(now, events);
  }

  void report_warnings(TimePoint now, std::span<const OperatorWarning> warnings) {
    for (const OperatorWarning& warning : warnings) {
      TimePoint& last_time = warning_times_[static_cast<std::size_t>(warning.kind)];
      if (restart_if_elapsed(last_time, now, kWarningInterval))
        observer_.handle_warning(now, warning);
    }
  }

 private:
  // Shorter intervals log more of the incidents, and fill the log faster.
  static constexpr Duration kWarningInterval = 60s;
  static constexpr Duration kReportInterval = 1s;

  EngineObserver& observer_;
  EngineCounters counters_;
  std::array<TimePoint, kRefusalReasonCount> refusal_times_;
  std::array<TimePoint, kWarningKindCount> warning_times_;
  TimePoint save_failure_time_ = kDistantPast;
};

}  // namespace blockrelay
