#include "transport/delivery_estimator.h"

namespace blockrelay {
namespace {

/// An undetected TCP flow can make a block's delivery rate appear as 0.
constexpr double kMinShare = 0.15;
/// The time constant of the share's moving average.
constexpr Duration kAveragingTime = 150ms;
/// A shorter queue does no harm, and keeps the uplink busy.
constexpr Duration kTargetUplinkDelay = 10ms;
/// Together these show a full queue whose drops hit too few links to count as an overflow.
constexpr Duration kMinFullQueueDelay = 30ms;
constexpr double kMinFullQueueLossShare = 0.05;
/// Consecutive samples overlap by two thirds, so fewer could show one late interval.
constexpr unsigned kMinGrowthSampleCount = 2;
/// The weight of the whole capacity beside the first busy samples.
constexpr double kPriorSampleCount = 0.3;
/// Bounds the gain without a queue.
constexpr double kMaxExcess = 0.5;
/// The gains beside a queue. One that persists at the higher gain reveals a TCP flow.
constexpr double kMinGain = 0.5, kMaxDrainGain = 0.97;

}  // namespace

double compute_delivered_share(const UplinkSample& sample, double lost_share,
                               double capacity_rate) {
  // The queue has grown by what the uplink has neither delivered nor dropped.
  return sample.send_rate / capacity_rate * (1 - lost_share) -
         to_seconds(sample.queue_growth) / to_seconds(sample.duration);
}

void DeliveryEstimator::start_burst(TimePoint now) {
  if (now >= expiry_time_) *this = {};
  if (now < sample_time_ + kFeedbackTimeout) return;
  own_queue_s_ = 0;
  gain_ = compute_gain(0s, 0s);
}

bool DeliveryEstimator::has_constant_flow() const {
  return growth_sample_count_ >= kMinGrowthSampleCount && share_ < 1 - kRateTolerance / 2;
}

void DeliveryEstimator::add_sample(TimePoint now, const UplinkSample& sample,
                                   double capacity_rate) {
  const double sent_share = sample.send_rate / capacity_rate;
  const double share = compute_delivered_share(sample, sample.loss.share, capacity_rate);
  const Duration end_delay = sample.end_delay - sample.idle_jitter;
  const Duration min_delay = sample.queue_delay + sample.jitter_delay - sample.idle_jitter;
  const bool is_loaded = sent_share > (1 - kRateTolerance) * share_;
  const bool is_full = sample.loss.is_overflow || (min_delay > kMinFullQueueDelay &&
                                                   sample.loss.share > kMinFullQueueLossShare);
  const bool is_growing = sample.queue_growth > sample.noise && end_delay > kTargetUplinkDelay &&
                          end_delay >= sample.queue_growth;
  const bool is_draining = -sample.queue_growth > sample.noise && has_constant_flow();
  // A queue that was empty for a part of the sample shows only a lower bound.
  const bool is_busy = is_full || (is_growing && is_loaded) ||
                       ((is_growing || is_draining) && min_delay > kTargetUplinkDelay);
  double weight = std::min(to_seconds(sample.interval_duration) / to_seconds(kAveragingTime), 1.0);
  if (is_busy) {
    weight = std::max(weight, 1 / (++busy_sample_count_ + kPriorSampleCount));
    growth_sample_count_ += !is_full && share > kMinShare && share < 1 - kRateTolerance;
    if (is_full || is_growing) own_queue_s_ = to_seconds(end_delay);
    expiry_time_ = now + kPathMemoryTime;
  }
  if (is_busy || (is_loaded && share > share_))
    share_ = std::lerp(share_, std::clamp(share, kMinShare, 1.0), weight);
  if (is_busy) busy_share_ = share_;
  own_queue_s_ += (sent_share - share_) * to_seconds(sample.interval_duration);
  own_queue_s_ = std::max(0.0, std::min(own_queue_s_, to_seconds(end_delay)));
  gain_ = compute_gain(end_delay, now - sample.end_time);
  sample_time_ = now;
}

double DeliveryEstimator::compute_gain(Duration queue_delay, Duration feedback_delay) const {
  const double target_s = to_seconds(kTargetUplinkDelay);
  if (queue_delay < kTargetUplinkDelay) {
    // The search accelerates once it has passed the rate that last caused a queue.
    const double excess = std::clamp(share_ / busy_share_ - 1, kRateTolerance, kMaxExcess);
    return 1 + excess * (1 - std::max(0.0, to_seconds(queue_delay)) / target_s);
  }
  // Draining faster than the feedback arrives would leave the uplink idle afterwards.
  const double drain_s = to_seconds(std::max(kAveragingTime, 2 * feedback_delay));
  return std::clamp(1 - (own_queue_s_ - target_s) / drain_s / share_, kMinGain, kMaxDrainGain);
}

}  // namespace blockrelay
