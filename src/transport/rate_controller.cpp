#include "transport/rate_controller.h"

#include <algorithm>

namespace blockrelay {
namespace {

/// 0.25 Mbit/s, 10 Mbit/s and 20 Gbit/s. The initial rate lasts until the first train's result.
constexpr double kMinUplinkRate = 31'250;
constexpr double kInitialUplinkRate = 1.25e6;
constexpr double kMaxUplinkRate = 2.5e9;

/// A rate sample spans at least one whole interval.
constexpr std::size_t kMinReportCount = 3;
constexpr std::size_t kMaxReportCount = kIntervalsPerRateSample + 1;
constexpr double kMinExcessShare = 0.015;
constexpr double kMaxExcessShare = 0.25;
/// The limits of the period over which a higher capacity is measured.
constexpr Duration kMinProofDuration = 35ms;
constexpr Duration kMaxProofDuration = 1s;
/// Smaller differences between rates, and smaller loss rates, are treated as noise.
constexpr double kNoiseShare = 0.1;
/// Any loss behind a queue this long is attributed to its overflow.
constexpr Duration kLongQueueDelay = 30ms;
/// The capacity falls after this many congested samples, which a process stall does not produce.
constexpr std::size_t kLowSampleLimit = 6;

constexpr Duration kMinDrainTime = 150ms;
constexpr double kMinDrainGain = 0.6;
constexpr double kMaxDrainGain = 0.97;
constexpr Duration kTargetDecayTime = 1s;
constexpr double kMinTargetShare = 0.7;

}  // namespace

RateController::RateController(std::optional<double> max_rate)
    : max_rate_(max_rate.value_or(kMaxUplinkRate)) {
  reset_capacity(kInitialUplinkRate);
}

void RateController::reset_capacity(double capacity) {
  set_capacity(capacity);
  probed_capacity_ = capacity_;
  reset_excess();
  handle_report_gap();
}

void RateController::handle_report_gap() {
  reports_.clear();
  reset_low_samples();
  reference_report_.reset();
  end_congestion();
}

void RateController::handle_report(TimePoint now, const IntervalReport& report) {
  const bool had_queue = !reports_.empty() && has_queue(reports_.back());
  if (reports_.size() == kMaxReportCount) reports_.erase(reports_.begin());
  reports_.push_back(report);
  const std::optional<RateSample> sample = measure_rates();
  if (!has_queue(report)) {
    if (sample) handle_uncongested_sample(*sample);
    end_congestion();
  } else if (had_queue && sample) {
    handle_congested_sample(now, *sample);
    reference_report_.reset();
    reset_excess();
  }
}

bool RateController::has_queue(const IntervalReport& report) const {
  // The minimum delay comes from small packets, so a full packet's transmission time on the uplink
  // and on the downlink appears as queueing delay.
  return report.queue_delay > 2ms + from_seconds(2 * kMaxWireBytes / capacity_);
}

std::optional<RateController::RateSample> RateController::measure_rates() const {
  if (reports_.size() < kMinReportCount) return std::nullopt;
  const IntervalReport& first = reports_.front();
  const IntervalReport& last = reports_.back();
  const Duration send_duration = last.send_time - first.send_time;
  const Duration departure_duration =
      std::max<Duration>(last.departure_time - first.departure_time, 1us);
  double min_pacing_rate = max_rate_;
  for (const IntervalReport& report : reports_) {
    min_pacing_rate = std::min(min_pacing_rate, report.pacing_rate);
  }
  const auto sent_bytes = static_cast<double>(last.uplink_offset - first.uplink_offset);
  const double send_rate = sent_bytes / to_seconds(send_duration);
  // Packets that a stall has delayed arrive in a burst, which is no evidence of capacity.
  const double max_departure_rate = std::max(send_rate, capacity_);
  return RateSample{
      .send_rate = send_rate,
      .departure_rate = std::min(sent_bytes / to_seconds(departure_duration), max_departure_rate),
      .interval_duration = send_duration / (std::ssize(reports_) - 1),
      .is_pacer_limited = send_rate >= (1 - kNoiseShare) * min_pacing_rate};
}

void RateController::handle_uncongested_sample(const RateSample& sample) {
  const IntervalReport& report = reports_.back();
  const bool has_loss = std::max(report.lost_share, report.recent_loss_rate) > kNoiseShare;
  if (has_loss && capacity_ > probed_capacity_) {
    // A bottleneck without a queue shows that the increases were wrong only by dropping packets.
    set_capacity(std::max(probed_capacity_, capacity_ * kMaxDrainGain));
    reset_excess();
  }
  if (!reference_report_ || !sample.is_pacer_limited || has_loss ||
      report.pacing_rate > reference_report_->pacing_rate * (1 + kMinExcessShare)) {
    reference_report_ = report;
    return;
  }
  // A lower bound whatever the noise, since these bytes left the uplink within this time.
  const Duration duration = report.departure_time - reference_report_->send_time;
  if (duration < kMinProofDuration) return;
  const double proven_rate =
      static_cast<double>(report.uplink_offset - reference_report_->uplink_offset) /
      to_seconds(duration);
  if (duration > kMaxProofDuration) reference_report_ = report;
  if (proven_rate < capacity_) return;
  set_capacity(proven_rate);
  if (capacity_ >= excess_base_rate_ * (1 + excess_share_ / 2)) {
    excess_share_ = std::min(2 * excess_share_, kMaxExcessShare);
    excess_base_rate_ = capacity_;
  }
}

void RateController::handle_congested_sample(TimePoint now, const RateSample& sample) {
  const IntervalReport& report = reports_.back();
  const bool may_overflow = report.lost_share > kNoiseShare || report.queue_delay > kLongQueueDelay;
  const double delivery_rate = sample.departure_rate * (may_overflow ? 1 - report.lost_share : 1);
  const bool is_overloaded =
      has_queue(reports_.front()) && delivery_rate < (1 - kNoiseShare) * sample.send_rate;
  // Delays that rise and fall while the pacer is not the limit are noise or other traffic.
  const bool is_queue_growing = std::is_sorted(
      reports_.begin(), reports_.end(),
      [](const auto& left, const auto& right) { return left.queue_delay < right.queue_delay; });
  const bool is_overload_certain =
      is_overloaded && (is_queue_growing || report.lost_share > kNoiseShare);
  if (!is_overload_certain && !sample.is_pacer_limited) return;

  if (!congestion_ || is_overloaded || delivery_rate > congestion_->measured_rate) {
    congestion_ = {.measured_rate = delivery_rate, .target_rate = delivery_rate};
  }
  double& target_rate = congestion_->target_rate;
  const double weight = to_seconds(sample.interval_duration) / to_seconds(kTargetDecayTime);
  target_rate = std::max({target_rate + weight * std::min(delivery_rate - target_rate, 0.0),
                          delivery_rate, kMinTargetShare * congestion_->measured_rate});

  max_low_rate_ = std::max(max_low_rate_, target_rate);
  if (++low_sample_count_ == kLowSampleLimit || target_rate > capacity_)
    set_capacity(max_low_rate_);

  // Draining faster than the feedback arrives would leave the uplink idle afterwards.
  const Duration drain_time = std::max(kMinDrainTime, 2 * (now - report.send_time));
  const double gain = 1 - to_seconds(report.queue_delay) / to_seconds(drain_time);
  pacing_rate_ = clamp_rate(target_rate * std::clamp(gain, kMinDrainGain, kMaxDrainGain));
}

void RateController::set_capacity(double capacity) {
  capacity_ = clamp_rate(capacity);
  reset_low_samples();
}

void RateController::reset_low_samples() {
  low_sample_count_ = 0;
  max_low_rate_ = 0;
}

void RateController::reset_excess() {
  excess_share_ = kMinExcessShare;
  excess_base_rate_ = capacity_;
}

void RateController::end_congestion() {
  congestion_.reset();
  pacing_rate_ = clamp_rate(capacity_ * (1 + excess_share_));
}

double RateController::clamp_rate(double rate) const {
  return std::min(std::max(rate, kMinUplinkRate), max_rate_);
}

}  // namespace blockrelay
