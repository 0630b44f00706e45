#include "transport/capacity_probe.h"

#include <cmath>
#include <functional>
#include <random>

#include "transport/order_statistics.h"

namespace blockrelay {
namespace {

/// 1.3 MB. Longer trains would exhaust larger token buckets, and overflow a peer's socket buffer.
constexpr std::size_t kMaxTrainLength = 1'024;
/// Bounds the cost of a probe whose results never agree.
constexpr std::size_t kMaxTrainCount = 12;
/// A measurement outlasts the batches of network cards. A longer one uses more links and exhausts a
/// larger token bucket, and delays the node's other packets by as much.
constexpr double kMinMeasurementSeconds = 0.015;
/// Late wake-ups can distort all fits alike, so they must also be this much longer than their
/// noise.
constexpr double kMinFitResidualRatio = 6;
/// n fits agree if their median relative deviation is below n times this. A larger value ends the
/// probe sooner, but more often because a few noisy fits coincide.
constexpr double kMaxDeviationPerFit = 0.004;
/// A tail is sent at this multiple of the expected rate. A higher one leaves less of the queue to
/// other traffic, which lowers the result, and wastes more packets.
constexpr double kTailGain = 3;
/// A wider window separates more nodes' probes, and leaves a provisional estimate for longer.
constexpr Duration kMaxRetryWindow = 16s;
/// Outlasts the first probes of nodes that have started together.
constexpr Duration kMinRepetitionDelay = 5s;
/// Bounds the cost on a path whose probes never agree.
constexpr std::size_t kMaxRepetitionCount = 3;

/// Bounds a head or a tail, and thus the burst above max_rate and the pause that compensates for
/// it.
std::size_t get_max_train_length(double max_rate) {
  return static_cast<std::size_t>(std::clamp<double>(
      max_rate * to_seconds(kMaxPacketGap) / kMaxWireBytes, kMinPacketsPerLink, kMaxTrainLength));
}

/// The medians of some fits. It is empty if they show a negative rate.
struct FitSummary {
  std::size_t count = 0;
  double rate = 0;
  double duration_s = 0;
  Duration bucket_time{};
  bool do_agree = false;
  /// They agree roughly, and the arrival times are close to their lines.
  bool is_precise = false;
};

FitSummary summarize_fits(std::span<const TrainFit> fits) {
  if (fits.empty()) return {};
  const auto select_median = [&](auto get_value) {
    std::vector<double> values;
    for (const TrainFit& fit : fits) values.push_back(std::invoke(get_value, fit));
    return select_value(values, values.size() / 2);
  };
  const double slope = -select_median([](const TrainFit& fit) { return -fit.seconds_per_byte; });
  if (slope < 0) return {};
  if (slope == 0) return {fits.size(), HUGE_VAL};
  const double deviation = select_median(
      [&](const TrainFit& fit) { return std::abs(fit.seconds_per_byte / slope - 1); });
  const double duration_s = slope * select_median(&TrainFit::span_bytes);

  return {fits.size(),
          1 / slope,
          duration_s,
          from_seconds(std::min(select_median(&TrainFit::bucket_s), to_seconds(kFeedbackTimeout))),
          deviation < kMaxDeviationPerFit * fits.size(),
          deviation < kRateTolerance &&
              duration_s > kMinFitResidualRatio * select_median(&TrainFit::residual_s)};
}

}  // namespace

void CapacityProbe::set_links(const LinkSet& responsive_links) {
  // A train that has been sent keeps the other links' results.
  if (train_ && train_->is_sending() && (links_ & ~responsive_links).any()) train_.reset();
  links_ = responsive_links;
  link_count_ = links_.count();
}

void CapacityProbe::start_train(TimePoint now, bool is_result_contradicted) {
  if (train_ || link_count_ == 0) return;
  if ((has_result_ || state_ == State::kIdle) && host_load_.is_overloaded(now)) return;
  if (state_ == State::kIdle) {
    is_result_contradicted |= repetition_count_ > 0 && now >= retry_time_;
    // More links matter until a majority of them is a quorum.
    if (probed_link_count_ >= 2 * kQuorumLinkCount - 1 ||
        2 * link_count_ < 3 * probed_link_count_) {
      if ((has_result_ && !is_result_contradicted) || now - last_train_time_ < back_off_) return;
      if (now - last_train_time_ > 2 * kPathMemoryTime) back_off_ = {};
      back_off_ = std::clamp(4 * back_off_, kFeedbackTimeout, kPathMemoryTime);
      shape_.head_length = std::max(shape_.head_length / 4, kMinPacketsPerLink);
    }
    state_ = State::kFitting;
    samples_ = {};
    train_count_ = 0;
    has_met_contention_ = false;
    overflow_length_ = 0;
    retry_time_ = now;
  }
  if (now < retry_time_) return;
  if (now < full_downlink_end_time_) return postpone_train(now);
  if (samples_.train_count == 0) probed_link_count_ = link_count_;
  if (state_ == State::kFitting) shape_.tail_length = 0;
  const std::size_t packet_count = state_ == State::kFitting ? shape_.head_length : accepted_count_;
  std::vector<std::size_t> link_indexes(std::clamp<std::size_t>(
      packet_count / kMinPacketsPerLink, std::min(link_count_, kQuorumLinkCount), link_count_));
  for (std::size_t& index : link_indexes) {
    index = previous_link_index_ = links_.find_next_index(previous_link_index_);
  }
  train_.emplace(now, shape_, std::move(link_indexes));
}

std::optional<Capacity> CapacityProbe::poll_result(TimePoint now, double current_rate) {
  if (!train_ || !train_->is_complete(now)) return std::nullopt;
  const TrainResult train = train_->compute_result();
  const bool was_overloaded = host_load_.get_overload_end_time() > train_->get_start_time();
  const bool has_met_full_downlinks = full_downlink_end_time_ > train_->get_start_time();
  train_.reset();
  last_train_time_ = now;
  // A queue that drains compresses a train, so its rate is not even a lower bound.
  if (has_met_full_downlinks) {
    samples_ = {};
    has_met_contention_ = true;
    if (++train_count_ == kMaxTrainCount) state_ = State::kIdle;
    return std::nullopt;
  }
  // A train that has measured its sender gives only a lower bound of the capacity.
  const FitSummary fits = summarize_fits(train.fits);
  const double rate = train.tail_rate.value_or(fits.rate);
  const bool is_preempted = (train.tail_rate && was_overloaded) ||
                            (2 * rate > train.max_visible_rate &&
                             (was_overloaded || rate < (1 - kMaxRateStep) * current_rate));
  std::optional<Capacity> result;
  if (!is_preempted && (train.accepted_count > 0 || rate > 0))
    result = add_train(train, current_rate);
  if (result) result->rate = std::min(std::max(result->rate, kMinRate), max_rate_);
  if (state_ != State::kIdle) {
    if (has_result_ || (was_overloaded && !fits.is_precise)) result.reset();
    if (++train_count_ == kMaxTrainCount) state_ = State::kIdle;
  }
  if (state_ == State::kIdle) {
    plan_repetition(
        now, has_result_ && result && std::abs(result->rate / current_rate - 1) < kRateTolerance);
  }
  if (state_ == State::kIdle && result) {
    has_result_ = true;
    if (std::abs(result->rate / current_rate - 1) > kMaxRateStep) back_off_ = {};
  }
  const double min_rate = std::min({rate, train.max_visible_rate, max_rate_});
  if (!is_preempted || !fits.is_precise || min_rate <= current_rate) return result;
  return Capacity{.rate = min_rate, .accepted_count = accepted_count_};
}

std::optional<Capacity> CapacityProbe::add_train(const TrainResult& train, double current_rate) {
  accepted_count_ = train.accepted_count;
  // A queue that is the node's own overflows at the same length each time.
  if (train.has_overflowed) {
    const auto [lower, higher] = std::minmax(overflow_length_, accepted_count_);
    has_met_contention_ |= overflow_length_ > 0 && 2 * higher > 3 * lower;
    overflow_length_ = accepted_count_;
  }
  const std::size_t max_length = get_max_train_length(max_rate_);
  for (TrainFit fit : train.fits) {
    // The trains are too short to resolve rates far above max_rate_, so such fits count as equal.
    if (std::isfinite(max_rate_)) {
      fit.seconds_per_byte = std::max(fit.seconds_per_byte, 1 / (kTailGain * max_rate_));
    }
    samples_.fits.push_back(fit);
  }
  samples_.links |= train.fitted_links;
  samples_.train_count += !train.fits.empty();
  const FitSummary fits = summarize_fits(samples_.fits);
  // The accepted packets cannot show a rate far above that at which they last for one measurement.
  const double length_rate = accepted_count_ * kMaxWireBytes / kMinMeasurementSeconds;
  const Capacity capacity{std::min(fits.rate, kTailGain * length_rate), fits.bucket_time,
                          accepted_count_};
  const bool is_long = fits.duration_s >= kMinMeasurementSeconds;
  const bool is_sufficient = (is_long && fits.is_precise && fits.do_agree) ||
                             (shape_.head_length == max_length && !train.has_overflowed);
  state_ = train.has_overflowed ? State::kCounting : State::kFitting;
  if (is_sufficient && fits.do_agree && samples_.train_count > 1 &&
      samples_.links.count() >= std::min(probed_link_count_, kQuorumLinkCount)) {
    state_ = State::kIdle;
  } else if (train.tail_rate) {
    const double expected_rate = shape_.tail_send_rate / kTailGain;
    const double rate =
        std::min(std::max(*train.tail_rate, expected_rate / (kTailGain * kTailGain)), max_rate_);
    // Random loss and other traffic take a part of the tail. Behind a policer, the fits are far
    // higher: they show the rate of the local network or of the peers' downlinks.
    if (fits.is_precise && samples_.fits.size() > 1 && fits.rate > (1 - kMaxRateStep) * rate &&
        fits.rate < 2 * rate) {
      state_ = State::kIdle;
      return Capacity{fits.rate, fits.bucket_time, accepted_count_};
    }
    const bool needs_fits = samples_.fits.size() < 2 && 2 * train_count_ < kMaxTrainCount;
    if (std::abs(rate / expected_rate - 1) < kRateTolerance && !needs_fits) state_ = State::kIdle;
    plan_tail(rate);
    return Capacity{rate, from_seconds(accepted_count_ * kMaxWireBytes / rate), accepted_count_};
  } else if (train.has_overflowed) {
    shape_.head_length =
        std::min(shape_.head_length, 3 * (accepted_count_ / 2 + kMinPacketsPerLink));
    const double assumed_rate = has_result_ ? current_rate : length_rate;
    plan_tail(is_long ? capacity.rate : assumed_rate);
  } else if (!is_sufficient) {
    const double factor = (1 + kMaxRateStep) * kMinMeasurementSeconds / fits.duration_s;
    const double length =
        shape_.head_length * (fits.is_precise && !is_long ? std::min(factor, 8.0) : 4);
    shape_.head_length = std::min(static_cast<std::size_t>(length), max_length);
    samples_ = {};
  }
  // A lone fit can be precise by chance, and a low rate would delay acknowledgements.
  const bool is_usable = fits.is_precise || is_sufficient || (train.has_overflowed && is_long);
  const bool is_confirmed = fits.count > 1 || capacity.rate > current_rate;
  return is_usable && is_confirmed ? std::optional(capacity) : std::nullopt;
}

void CapacityProbe::plan_repetition(TimePoint now, bool is_result_confirmed) {
  // Other nodes' probes may have filled the downlinks of the only peers.
  const bool is_doubtful = link_count_ < kQuorumLinkCount && !is_result_confirmed &&
                           (repetition_count_ > 0 || has_met_contention_);
  if (is_doubtful && repetition_count_++ < kMaxRepetitionCount)
    return postpone_train(now + kMinRepetitionDelay);
  repetition_count_ = 0;
  retry_window_ = kFeedbackTimeout;
}

void CapacityProbe::postpone_train(TimePoint min_time) {
  // The clock's low digits differ among nodes.
  std::mt19937_64 random(min_time.time_since_epoch().count());
  retry_window_ = std::min(2 * retry_window_, kMaxRetryWindow);
  retry_time_ = min_time + Duration(random() % retry_window_.count());
}

void CapacityProbe::plan_tail(double expected_rate) {
  // No link sends during a tail, so its duration is bounded whatever the peers report.
  constexpr Duration kMaxTailDuration = 3 * kMaxPacketGap;
  shape_.tail_send_rate =
      std::max(kTailGain * std::max(expected_rate, kMinRate),
               shape_.head_length * kMaxWireBytes / to_seconds(kMaxTailDuration));
  const double packet_rate = shape_.tail_send_rate / kMaxWireBytes;
  // An exact share needs many packets, but all other traffic waits for them.
  const double length = std::clamp<double>(kMinPacketsPerLink * kMinPacketsPerLink,
                                           packet_rate * kMinMeasurementSeconds,
                                           packet_rate * to_seconds(kMaxPacketGap));
  shape_.tail_length = std::clamp(static_cast<std::size_t>(length), shape_.head_length,
                                  get_max_train_length(max_rate_));
}

}  // namespace blockrelay
