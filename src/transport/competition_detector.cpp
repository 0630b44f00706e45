#include "transport/competition_detector.h"

namespace blockrelay {
namespace {

/// Outlasts CUBIC's cycle. After the other flow has ended, it leaves half of the uplink unused.
constexpr Duration kCompetitionTime = 20s;
/// A queue belongs to a competing flow if it should have drained twice, plus this margin.
constexpr double kDrainMarginSeconds = 0.03;
/// Each sample without a queue keeps this much of that evidence, since TCP's back-off causes some.
constexpr double kDrainDecayFactor = 0.9;
/// Longer than the overflow that follows a sudden change of the available rate.
constexpr Duration kMinLossyTime = 800ms;
/// Above this noise the capacity is inexact, so the node's own rate could explain the loss.
constexpr Duration kMaxNoiseForLoss = 10ms;
/// Random loss costs half of the rate for this long. A shorter check would be less reliable.
constexpr Duration kLossCheckTime = 3s;
constexpr double kMaxRemainingLossRatio = 0.8;

}  // namespace

void CompetitionDetector::handle_queue(TimePoint now, const UplinkSample& sample,
                                       double available_rate) {
  if (drain_base_rate_ == 0 || sample.queue_growth > kRateTolerance * sample.duration) {
    drain_base_rate_ = available_rate;
  }
  queue_growth_s_.add_sample(to_seconds(sample.queue_growth));
  expected_drain_s_ +=
      std::max(1 - sample.send_rate / drain_base_rate_, 0.0) * to_seconds(sample.interval_duration);
  const bool is_refilled =
      queue_growth_s_.get_value() >= 0 &&
      expected_drain_s_ > 2 * to_seconds(sample.queue_delay) + kDrainMarginSeconds;
  if (is_refilled || has_competitor(now)) end_time_ = now + kCompetitionTime;
}

void CompetitionDetector::handle_empty_queue(double available_rate) {
  expected_drain_s_ *= kDrainDecayFactor;
  drain_base_rate_ =
      std::lerp(available_rate, std::max(drain_base_rate_, available_rate), kDrainDecayFactor);
}

void CompetitionDetector::handle_loss(TimePoint now, const UplinkSample& sample, double capacity) {
  lost_share_.add_sample(sample.loss.share);
  if (now >= loss_check_time_) {
    loss_check_time_ = kNoDeadline;
    if (lost_share_.get_value() > kMaxRemainingLossRatio * initial_lost_share_) {
      random_lost_share_ = 2 * lost_share_.get_value();
      end_time_ = kDistantPast;
      lossy_time_ = {};
    }
  }
  const double explained_share = std::max(sample.send_rate / capacity - 1, 0.0) +
                                 std::max(random_lost_share_, sample.loss.uncertainty);
  const bool is_lossy = sample.loss.share > explained_share && sample.noise < kMaxNoiseForLoss &&
                        (sample.is_pacer_limited() || 2 * sample.send_rate > capacity);
  lossy_time_ = std::clamp<Duration>(lossy_time_ + (is_lossy ? 1 : -1) * sample.interval_duration,
                                     0s, kMinLossyTime);
  if (!has_competitor(now) && lossy_time_ == kMinLossyTime) {
    loss_check_time_ = now + kLossCheckTime;
    initial_lost_share_ = lost_share_.get_value();
  }
  if (lossy_time_ == kMinLossyTime || (is_lossy && has_competitor(now)))
    end_time_ = now + kCompetitionTime;
}

}  // namespace blockrelay
