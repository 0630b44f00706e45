// Limits how often the network thread wakes.
#pragma once

#include "base/clock.h"

namespace blockrelay {

/// A wake-up finds the caches and the TLB cold, and costs as much as several packets. Both limits
/// are bounded by the transmission time of a number of packets at uplink_rate, in bytes per second,
/// so they vanish on a fast uplink. journal/network-cpu.md has the measurements.
class WakeupLimiter {
 public:
  /// Returns how long an expired timer may wait for a packet to wake the thread.
  static Duration get_timer_slack(double uplink_rate);

  /// delay is the time from the event that ended a wait until the thread ran.
  void add_scheduling_delay(Duration delay);
  /// Returns the time between two batches, which grows with the mean scheduling delay.
  Duration get_min_interval(double uplink_rate) const;
  /// Notes that a wake-up has sent or received packets. Returns the time of the next batch if the
  /// traffic is dense enough to fill one, and else kDistantPast.
  TimePoint add_traffic(TimePoint wakeup_time, double uplink_rate);

 private:
  Duration mean_delay_{};
  TimePoint last_traffic_time_ = kDistantPast;
};

}  // namespace blockrelay
