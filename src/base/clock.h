// Monotonic time. Sans-I/O code receives the current time as a parameter and never reads a clock.
#pragma once

#include <chrono>

namespace blockrelay {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

constexpr TimePoint kNoDeadline = TimePoint::max();
/// Precedes every real time, yet subtracting it from one does not overflow.
constexpr TimePoint kDistantPast{Duration::min() / 4};

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr double to_milliseconds(Duration duration) { return 1e3 * to_seconds(duration); }

constexpr Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace blockrelay
