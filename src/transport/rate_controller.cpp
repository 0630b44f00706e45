#include "transport/rate_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace blockrelay {
namespace {

/// 0.25 Mbit/s, 10 Mbit/s and 20 Gbit/s. The initial rate lasts until the first train's result.
constexpr double kMinUplinkRate = 31'250;
constexpr double kInitialUplinkRate = 1.25e6;
constexpr double kMaxUplinkRate = 2.5e9;

/// The share of the capacity that the node keeps against flows that fill the queue. They get the
/// rest, less what their own back-off leaves unused.
constexpr double kFairShare = 0.47;
/// A larger excess finds free capacity sooner, and overshoots it with a longer queue.
constexpr double kMinExcessShare = 0.015;
constexpr double kMaxExcessShare = 0.25;
/// Delays that differ by less are treated as equal.
constexpr Duration kTimestampError = 200us;
/// Until a burst is this old, only a gross overload slows it, because an underestimate costs a
/// block more than a queue or some lost symbols. Other flows suffer for at most as long.
constexpr Duration kBlockBurstTime = 1s;
/// An overload is gross if less than this share of the sent rate is delivered. TCP leaves more.
constexpr double kGrossOverloadShare = 0.25;

/// Faster draining shortens the queue sooner, and risks an idle uplink afterwards.
constexpr Duration kMinDrainTime = 150ms;
constexpr double kMinDrainGain = 0.6;
constexpr double kMaxDrainGain = 0.97;
/// A queue that does not drain belongs to another flow. A shorter time yields to it sooner, and
/// loses more rate to noise.
constexpr Duration kYieldTime = 500ms;
/// The time constant with which the lowest rate returns to the fair share.
constexpr Duration kFairShareRecoveryTime = 10s;

/// The sample's bytes left the queue in the time of their sending plus the growth of the queue.
double compute_delivery_rate(const UplinkSample& sample, bool is_overloaded) {
  const Duration delivery_time =
      std::max(sample.duration + sample.queue_growth, sample.duration / 2);
  return sample.send_rate * (is_overloaded ? 1 - sample.loss.share : 1) *
         to_seconds(sample.duration) / to_seconds(delivery_time);
}

/// Delay alone is no proof, because a stall anywhere on the path causes it too.
bool is_grossly_overloaded(const UplinkSample& sample) {
  return sample.loss.is_overflow &&
         compute_delivery_rate(sample, true) < kGrossOverloadShare * sample.send_rate;
}

}  // namespace

RateController::RateController(std::optional<double> max_rate)
    : max_rate_(max_rate.value_or(kMaxUplinkRate)) {
  BLOCKRELAY_CHECK(max_rate_ > 0);
  set_capacity(kInitialUplinkRate);
}

void RateController::set_capacity(double capacity) {
  const bool has_changed = std::abs(capacity_ / clamp_rate(capacity) - 1) > kRateTolerance;
  capacity_ = clamp_rate(capacity);
  if (has_changed || !burst_.has_sample) finish_burst();
  confirm_capacity();
}

void RateController::confirm_capacity() {
  probed_capacity_ = capacity_;
  burst_.rate_at_probe = burst_.available_rate;
  needs_probe_ = false;
}

void RateController::finish_burst() {
  burst_ = {.available_rate = capacity_,
            .pacing_rate = clamp_rate(capacity_ * (1 + kMinExcessShare)),
            .min_rate = kFairShare * capacity_,
            .rate_at_probe = capacity_,
            .excess_share = kMinExcessShare};
}

void RateController::handle_sample(TimePoint now, const UplinkSample& sample) {
  if (!std::exchange(burst_.has_sample, true)) {
    burst_.excess_start_time = sample.end_time - sample.duration;
  }
  // The minimum delay comes from small packets, so a full packet's transmission time on the uplink
  // and on the downlink appears as queueing delay.
  const Duration margin = kTimestampError + from_seconds(2 * kMaxWireBytes / capacity_);
  const Duration tolerance = sample.noise + margin;
  // A queue must empty completely, or its remainder would become part of the minimum delay.
  const bool is_draining = burst_.pacing_rate < burst_.available_rate && sample.queue_growth < 0s;
  const bool has_queue =
      sample.queue_delay > (is_draining ? sample.noise / 2 + margin / 4 : tolerance);
  const bool is_overloaded =
      sample.loss.is_overflow ||
      (has_queue && sample.queue_growth > tolerance + kRateTolerance * sample.duration);
  const bool is_block_burst = sample.burst_age < kBlockBurstTime;
  // A transfer that is limited by its peers' request windows can also crowd out other flows.
  const bool exceeds_fair_share = !is_block_burst && sample.send_rate > burst_.min_rate;
  const bool is_congested =
      is_overloaded || (has_queue && (sample.is_pacer_limited() || exceeds_fair_share));
  burst_.competition.handle_loss(now, sample, probed_capacity_);
  const bool is_competing = !is_block_burst && burst_.competition.has_competitor(now);
  if (is_congested && is_block_burst && !is_grossly_overloaded(sample)) {
    needs_probe_ |= is_overloaded;
    burst_.pacing_rate = clamp_rate(burst_.available_rate * (is_overloaded ? 1 : kMaxDrainGain));
    burst_.excess_start_time.reset();
  } else if (is_congested) {
    reduce_rate(now, sample, is_overloaded);
    burst_.competition.handle_queue(now, sample, burst_.available_rate);
  } else if (!has_queue) {
    if (!is_competing) raise_rate(now, sample, margin);
    burst_.competition.handle_empty_queue(burst_.available_rate);
  }
  if (is_competing) burst_.pacing_rate = burst_.available_rate = clamp_rate(burst_.min_rate);
  const double recovery_share =
      to_seconds(sample.interval_duration) / to_seconds(kFairShareRecoveryTime);
  burst_.min_rate = std::min(burst_.min_rate * (1 + recovery_share), kFairShare * capacity_);
  needs_probe_ |= burst_.available_rate < (1 - kRateTolerance) * burst_.rate_at_probe ||
                  capacity_ > (1 + 2 * kMinExcessShare) * probed_capacity_;
}

void RateController::reduce_rate(TimePoint now, const UplinkSample& sample, bool is_overloaded) {
  const double delivery_rate = std::min(capacity_, compute_delivery_rate(sample, is_overloaded));
  const double yield_weight =
      std::min(to_seconds(sample.interval_duration) / to_seconds(kYieldTime), 1.0);
  const bool was_share_sent = sample.send_rate < (1 + kRateTolerance) * burst_.min_rate;
  const double safe_rate =
      std::min(burst_.min_rate, clamp_rate((1 - kRateTolerance) * delivery_rate));
  if (is_grossly_overloaded(sample)) {
    burst_.min_rate = safe_rate;
  } else if (was_share_sent && sample.loss.is_overflow) {
    burst_.min_rate = std::lerp(burst_.min_rate, safe_rate, yield_weight);
  }
  double& rate = burst_.available_rate;
  const double weight = is_overloaded || delivery_rate > rate ? 1 : yield_weight;
  rate = clamp_rate(std::max(std::lerp(rate, delivery_rate, weight), burst_.min_rate));

  // Draining faster than the feedback arrives would leave the uplink idle afterwards.
  const Duration drain_time = std::max(kMinDrainTime, 2 * (now - sample.end_time));
  const double gain = 1 - to_seconds(sample.queue_delay) / to_seconds(drain_time);
  burst_.pacing_rate =
      clamp_rate(std::max(rate * std::clamp(gain, kMinDrainGain, kMaxDrainGain), burst_.min_rate));
  burst_.excess_share = kMinExcessShare;
  burst_.excess_start_time.reset();
}

void RateController::raise_rate(TimePoint now, const UplinkSample& sample, Duration margin) {
  std::optional<TimePoint>& start_time = burst_.excess_start_time;
  // A short queue drops the excess instead of delaying it.
  if (burst_.pacing_rate > capacity_ && sample.loss.share > burst_.excess_share / 2) {
    burst_.excess_share = kMinExcessShare;
    start_time.reset();
  }
  if (!start_time) start_time = now;
  if (!sample.is_pacer_limited()) start_time = std::max(*start_time, sample.end_time);
  // An excess that the uplink did not deliver would have formed a visible queue by now.
  if ((sample.end_time - *start_time - sample.duration) * burst_.excess_share >
      sample.noise + 2 * margin) {
    burst_.available_rate = std::clamp(sample.send_rate, burst_.available_rate,
                                       std::max(burst_.available_rate, burst_.pacing_rate));
    capacity_ = std::max(capacity_, burst_.available_rate);
    burst_.excess_share = std::min(2 * burst_.excess_share, kMaxExcessShare);
    start_time = now;
  }
  burst_.pacing_rate = clamp_rate(burst_.available_rate * (1 + burst_.excess_share));
}

double RateController::clamp_rate(double rate) const {
  return std::min(std::max(rate, kMinUplinkRate), max_rate_);
}

}  // namespace blockrelay
