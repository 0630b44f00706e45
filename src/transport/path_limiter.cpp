#include "transport/path_limiter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace blockrelay {
namespace {

/// A path is congested if every packet of an interval waits for longer.
constexpr Duration kMaxPathQueueDelay = 20ms;
/// The limit grows by 5% in the first RTT after its last step, by 10% in the second, and so on.
constexpr double kGrowthAcceleration = 0.05;
/// A link keeps the unused grant of this time, because it waits for the pacer and for other links.
constexpr Duration kMaxGrantCredit = 20ms;

}  // namespace

void PathLimiter::handle_outcome(TimePoint now, const SentPacket& packet, bool is_lost,
                                 std::optional<Duration> queue_delay, double loss_rate) {
  if (packet.send_time < step_time_) return;
  // An interval that included an idle period would understate the link's rate.
  const Duration gap = packet.send_time - last_send_time_;
  last_send_time_ = std::max(last_send_time_, packet.send_time);
  if (interval_.sent_bytes == 0 || gap > kMaxPacketGap) interval_ = {packet.send_time};
  interval_.sent_bytes += packet.wire_bytes;
  if (is_lost) interval_.lost_bytes += packet.wire_bytes;
  if (queue_delay && !has_grant(now)) {
    interval_.min_queue_delay =
        std::min(interval_.min_queue_delay.value_or(*queue_delay), *queue_delay);
  }
  // A fast uplink would lose megabytes within the usual duration.
  if (interval_.lost_bytes >= kLossSampleCount * kMaxWireBytes ||
      (!is_lost && interval_.sent_bytes >= kMinIntervalBytes &&
       packet.send_time - interval_.first_send_time >= 2 * kMinIntervalDuration)) {
    finish_interval(now, packet.send_time, loss_rate);
    interval_ = {};
  }
}

void PathLimiter::finish_interval(TimePoint now, TimePoint last_send_time, double loss_rate) {
  const double duration_s =
      to_seconds(std::max(last_send_time - interval_.first_send_time, kMinIntervalDuration));
  const double rtt_s = std::max(to_seconds(now - last_send_time), duration_s);
  const double send_rate = interval_.sent_bytes / duration_s;
  const double lost_share = static_cast<double>(interval_.lost_bytes) / interval_.sent_bytes;
  const double limit = congestion_limit_.get_rate(now);
  double rate = send_rate * (1 - lost_share);
  const std::optional<Duration> previous_delay =
      std::exchange(previous_queue_delay_, interval_.min_queue_delay);
  if (interval_.min_queue_delay > kMaxPathQueueDelay) {
    // A queue outlasts a sufficient reduction by several round trips, and must cause no further one
    // while it drains.
    const bool is_draining = !previous_delay || *interval_.min_queue_delay < *previous_delay;
    if (is_draining && std::isfinite(limit) && lost_share <= kMaxRandomLossRate) return;
    drained_rate_ = (1 - kRateTolerance) * std::min(rate, limit);
    rate = std::max((1 - kMaxRateStep) * rate, kMinIntervalBytes / (2 * rtt_s));
  } else if (std::min(lost_share, loss_rate) > kMaxRandomLossRate && !has_grant(now)) {
    drained_rate_ = 0;
    // The lower bound keeps a link with heavy random loss usable.
    rate = std::max(rate / (1 - kMaxRandomLossRate), 3 * kMinIntervalBytes / rtt_s);
  } else {
    if (2 * send_rate < limit) return;
    if (limit < drained_rate_) {
      congestion_limit_ = {drained_rate_, now + 2 * kFeedbackTimeout};
      step_time_ = now;
      return;
    }
    const double growth_per_rtt =
        std::min(kGrowthAcceleration * to_seconds(now - step_time_) / rtt_s, 1.0);
    congestion_limit_ = {limit * (1 + growth_per_rtt * duration_s / rtt_s),
                         now + 2 * kFeedbackTimeout};
    return;
  }
  congestion_limit_ = {std::min(rate, limit), now + 2 * kFeedbackTimeout};
  step_time_ = now;
  previous_queue_delay_.reset();
}

void PathLimiter::set_downlink_rate(TimePoint now, double rate) {
  // The excess lets the peer notice that its downlink is faster.
  downlink_limit_ = {(1 + kMaxRateStep) * rate, rate > 0 ? now + kPathMemoryTime : kDistantPast};
}

void PathLimiter::set_grant(TimePoint now, std::optional<double> rate) {
  // The peer's downlink explains the queue and the losses so far.
  if (rate && !has_grant(now)) {
    congestion_limit_ = {};
    interval_ = {};
    step_time_ = now;
  }
  grant_ = rate ? Limit{std::max(*rate, kMinRate), now + kFeedbackTimeout} : Limit{};
}

void PathLimiter::add_packet(const SentPacket& packet, Duration rtt) {
  const TimePoint now = packet.send_time;
  const double rate = std::min(
      {congestion_limit_.get_rate(now), downlink_limit_.get_rate(now), grant_.get_rate(now)});
  if (std::isinf(rate)) return;
  const Duration max_credit = needs_single_packets(now) ? kMaxQuantum : kMaxGrantCredit;
  // Urgent packets do not wait, so the upper bound keeps them from postponing data indefinitely.
  release_time_ = std::clamp(release_time_, now - max_credit, now + rtt) +
                  from_seconds(packet.wire_bytes / rate);
}

}  // namespace blockrelay
