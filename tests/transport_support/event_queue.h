// Runs callbacks in virtual time.
#pragma once

#include <functional>
#include <map>

#include "base/clock.h"

namespace blockrelay {

class TestEventQueue {
 public:
  TimePoint get_time() const { return now_; }

  /// Callbacks with equal times run in the order of these calls.
  void schedule_event(TimePoint time, std::function<void()> callback) {
    events_.emplace(std::max(time, now_), std::move(callback));
  }

  void advance_time(Duration duration) {
    const TimePoint end_time = now_ + duration;
    while (!events_.empty() && events_.begin()->first <= end_time) {
      const auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    now_ = end_time;
  }

  /// Returns false if condition is still false after timeout.
  bool run_until(const std::function<bool()>& condition, Duration timeout) {
    for (const TimePoint end_time = now_ + timeout; !condition(); advance_time(1ms)) {
      if (now_ >= end_time) return false;
    }
    return true;
  }

 private:
  TimePoint now_{1h};
  std::multimap<TimePoint, std::function<void()>> events_;
};

}  // namespace blockrelay
