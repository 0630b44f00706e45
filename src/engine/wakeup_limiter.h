// Limits how often the network thread wakes.
#pragma once

#include "base/host_load.h"

namespace blockrelay {

/// A wake-up finds the caches and the TLB cold, and costs as much as several packets. Both limits
/// are bounded by the transmission time of a number of packets at uplink_rate, in bytes per second,
/// so they vanish on a fast uplink. journal/network-cpu.md has the measurements.
class WakeupLimiter {
 public:
  /// Returns how long an expired timer may wait for a packet to wake the thread.
  static Duration get_timer_slack(double uplink_rate);

  /// Returns the time between two batches, which grows with the mean scheduling delay.
  static Duration get_min_interval(const HostLoad& load, double uplink_rate);
  /// Notes that a wake-up has sent or received packets. Returns the time of the next batch if the
  /// traffic is dense enough to fill one, and else kDistantPast.
  TimePoint add_traffic(TimePoint wakeup_time, const HostLoad& load, double uplink_rate);

 private:
  TimePoint last_traffic_time_ = kDistantPast;
};

}  // namespace blockrelay
