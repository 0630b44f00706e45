#include "transport/congestion_window.h"

#include <algorithm>

namespace blockrelay {
namespace {

/// The minimum delay of a round this long excludes jitter and short process stalls.
constexpr Duration kMinRoundDuration = 40ms;
constexpr std::size_t kMinRoundPacketCount = 16;
constexpr Duration kMaxPathQueueDelay = 20ms;
/// Lower loss rates are assumed to be unrelated to the sending rate.
constexpr double kMaxPathLossRate = 0.15;
constexpr std::size_t kMinWindowAfterDelay = 8 * kMaxWireBytes;
/// Keeps a link with heavy random loss usable.
constexpr std::size_t kMinWindowAfterLoss = 48 * kMaxWireBytes;
constexpr double kDrainFactor = 0.85;
constexpr double kMinReductionFactor = 0.125;
constexpr Duration kReductionLifetime = 1s;
/// The window grows by 2% in the first RTT after a reduction, by 4% in the second, and so on.
constexpr double kGrowthAcceleration = 0.02;
constexpr Duration kMaxLinkBurstTime = 2ms;
/// The excess over a reported downlink rate lets the peer notice that its downlink is faster.
constexpr double kDownlinkRateFactor = 1.25;
/// The peer repeats its report with each keepalive.
constexpr Duration kDownlinkReportLifetime = 5s;

}  // namespace

void CongestionWindow::handle_feedback(TimePoint now, const Feedback& feedback) {
  if (feedback.send_time < reduction_time_) return;
  if (round_.packet_count++ == 0) round_.first_send_time = feedback.send_time;
  round_.lost_count += feedback.is_lost;
  round_.max_in_flight_bytes = std::max(round_.max_in_flight_bytes, feedback.in_flight_bytes);
  if (feedback.path_queue_delay) {
    round_.min_queue_delay =
        std::min(round_.min_queue_delay.value_or(Duration::max()), *feedback.path_queue_delay);
  }
  if (!feedback.is_lost && round_.packet_count >= kMinRoundPacketCount &&
      feedback.send_time - round_.first_send_time >= kMinRoundDuration) {
    finish_round(now, feedback);
    round_ = {};
  }
}

void CongestionWindow::finish_round(TimePoint now, const Feedback& last_feedback) {
  const double lost_share = static_cast<double>(round_.lost_count) / round_.packet_count;
  if (round_.min_queue_delay > kMaxPathQueueDelay) {
    // Slightly less than the path holds without a queue, so that the queue empties.
    const Duration rtt = std::max(now - last_feedback.send_time, *round_.min_queue_delay);
    const double queued_share = to_seconds(*round_.min_queue_delay) / to_seconds(rtt);
    reduce_window(now, kDrainFactor * (1 - queued_share) * (1 - lost_share), kMinWindowAfterDelay);
  } else if (std::min(lost_share, last_feedback.loss_rate) > kMaxPathLossRate) {
    reduce_window(now, (1 - lost_share) / (1 - kMaxPathLossRate), kMinWindowAfterLoss);
  } else if (round_.max_in_flight_bytes >= window_bytes_ / 2) {
    grow_window(now, last_feedback.send_time);
  }
}

void CongestionWindow::grow_window(TimePoint now, TimePoint last_send_time) {
  const double round_s = to_seconds(last_send_time - round_.first_send_time);
  const double rtt_s = std::max(to_seconds(now - last_send_time), round_s);
  const double uncongested_rtt_count = to_seconds(now - reduction_time_) / rtt_s;
  const double growth_per_rtt = std::min(kGrowthAcceleration * uncongested_rtt_count, 1.0);
  const auto growth_bytes =
      static_cast<std::size_t>(growth_per_rtt * round_s / rtt_s * window_bytes_);
  window_bytes_ = std::min(window_bytes_ + growth_bytes, kMaxWindowBytes);
  limit_time_ = now;
}

void CongestionWindow::reduce_window(TimePoint now, double factor, std::size_t min_window_bytes) {
  const auto reduced_bytes = static_cast<std::size_t>(
      std::max(factor, kMinReductionFactor) * std::min(window_bytes_, round_.max_in_flight_bytes));
  window_bytes_ = std::min(window_bytes_, std::max(reduced_bytes, min_window_bytes));
  reduction_time_ = limit_time_ = now;
}

void CongestionWindow::set_downlink_rate(TimePoint now, double rate) {
  max_rate_ = kDownlinkRateFactor * rate;
  max_rate_expiry_time_ = rate > 0 ? now + kDownlinkReportLifetime : kDistantPast;
}

void CongestionWindow::add_packet(const SentPacket& packet, Duration rtt) {
  const bool has_max_rate = packet.send_time < max_rate_expiry_time_;
  if (window_bytes_ == kMaxWindowBytes && !has_max_rate) return;
  const Duration interval =
      from_seconds(packet.wire_bytes *
                   std::max(to_seconds(rtt) / window_bytes_, has_max_rate ? 1 / max_rate_ : 0));
  // Urgent packets do not wait, so the limit keeps them from postponing data indefinitely.
  release_time_ =
      std::clamp(release_time_, packet.send_time - kMaxLinkBurstTime, packet.send_time + rtt) +
      interval;
}

void CongestionWindow::expire_reduction(TimePoint now) {
  if (now - limit_time_ > kReductionLifetime) window_bytes_ = kMaxWindowBytes;
}

}  // namespace blockrelay
