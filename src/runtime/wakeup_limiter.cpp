#include "runtime/wakeup_limiter.h"

#include <algorithm>

#include "net/udp_socket.h"

namespace blockrelay {
namespace {

constexpr double kTimerSlackPacketCount = 1.5;
constexpr Duration kMaxTimerSlack = 2ms;

/// The weight of a sample in the moving average is the inverse of this count.
constexpr int kAveragedSampleCount = 32;
/// Keeps one long stall from counting as lasting contention.
constexpr Duration kMaxDelaySample = 4ms;
/// An idle virtual machine wakes a thread within this time.
constexpr Duration kIdleSchedulingDelay = 150us;
constexpr int kIntervalFactor = 8;
/// A shorter sleep often ends before the next packet, and then adds a wake-up.
constexpr Duration kMinWakeupInterval = 1ms;
constexpr double kMaxIntervalPacketCount = 12;
constexpr Duration kMaxWakeupInterval = 12ms;

Duration get_transmission_time(double packet_count, double uplink_rate) {
  return from_seconds(packet_count * kMaxUdpPayloadBytes / uplink_rate);
}

}  // namespace

Duration WakeupLimiter::get_timer_slack(double uplink_rate) {
  return std::min(get_transmission_time(kTimerSlackPacketCount, uplink_rate), kMaxTimerSlack);
}

void WakeupLimiter::add_scheduling_delay(Duration delay) {
  mean_delay_ += (std::min(delay, kMaxDelaySample) - mean_delay_) / kAveragedSampleCount;
}

Duration WakeupLimiter::get_min_interval(double uplink_rate) const {
  const Duration interval =
      std::min({kIntervalFactor * (mean_delay_ - kIdleSchedulingDelay), kMaxWakeupInterval,
                get_transmission_time(kMaxIntervalPacketCount, uplink_rate)});
  return interval < kMinWakeupInterval ? Duration::zero() : interval;
}

}  // namespace blockrelay
