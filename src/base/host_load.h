// The node's only signal of CPU overload.
#pragma once

#include <algorithm>

#include "base/clock.h"

namespace blockrelay {

/// Summarizes how long the network thread's events wait for it. Rationale: that time rises whatever
/// takes the CPU, be it the node's own workers, the ledger or another virtual machine.
class HostLoad {
 public:
  /// delay is the time from a packet's arrival or a timer's deadline until now, when the thread
  /// handles it. It excludes any wait that the thread has chosen.
  void add_scheduling_delay(TimePoint now, Duration delay) {
    mean_delay_ += (std::min(delay, kStallDelay / 2) - mean_delay_) / kAveragedSampleCount;
    if (delay > kStallDelay) last_stall_time_ = now;
    if (delay > kOverloadDelay) overload_end_time_ = now + kOverloadDuration;
  }

  /// A moving average that a single long delay hardly changes.
  Duration get_mean_delay() const { return mean_delay_; }
  /// Returns the end of the last delay that was long enough to distort a measurement of the
  /// network.
  TimePoint get_last_stall_time() const { return last_stall_time_; }
  /// Until this time the node omits optional work, which would only add to the load.
  TimePoint get_overload_end_time() const { return overload_end_time_; }
  bool is_overloaded(TimePoint now) const { return now < overload_end_time_; }

 private:
  static constexpr int kAveragedSampleCount = 32;
  /// Two time slices of the Linux scheduler.
  static constexpr Duration kStallDelay = 8ms;
  static constexpr Duration kOverloadDelay = 25ms;
  static constexpr Duration kOverloadDuration = 750ms;

  Duration mean_delay_{};
  TimePoint last_stall_time_ = kDistantPast;
  TimePoint overload_end_time_ = kDistantPast;
};

}  // namespace blockrelay
