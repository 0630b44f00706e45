#include "engine/wakeup_limiter.h"

#include <algorithm>
#include <utility>

#include "transport/sent_packet.h"

namespace blockrelay {
namespace {

constexpr double kTimerSlackPacketCount = 1.5;
constexpr Duration kMaxTimerSlack = 2ms;

/// An idle virtual machine wakes a thread within this time.
constexpr Duration kIdleSchedulingDelay = 200us;
constexpr int kIntervalFactor = 8;
/// Half of the hop delay's target.
constexpr Duration kMinWakeupInterval = 500us;
/// Bounds the bursts that batches cause on the uplink.
constexpr double kMaxIntervalPacketCount = 48;
constexpr Duration kMaxWakeupInterval = 12ms;

Duration get_transmission_time(double packet_count, double uplink_rate) {
  return from_seconds(packet_count * kMaxWireBytes / uplink_rate);
}

}  // namespace

Duration WakeupLimiter::get_timer_slack(double uplink_rate) {
  return std::min(get_transmission_time(kTimerSlackPacketCount, uplink_rate), kMaxTimerSlack);
}

Duration WakeupLimiter::get_min_interval(const HostLoad& load, double uplink_rate) {
  return std::min(std::clamp(kIntervalFactor * (load.get_mean_delay() - kIdleSchedulingDelay),
                             kMinWakeupInterval, kMaxWakeupInterval),
                  get_transmission_time(kMaxIntervalPacketCount, uplink_rate));
}

TimePoint WakeupLimiter::add_traffic(TimePoint wakeup_time, const HostLoad& load,
                                     double uplink_rate) {
  const Duration interval = get_min_interval(load, uplink_rate);
  const bool is_dense = wakeup_time - std::exchange(last_traffic_time_, wakeup_time) < 2 * interval;
  return is_dense ? wakeup_time + interval : kDistantPast;
}

}  // namespace blockrelay
