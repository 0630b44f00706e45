// A link's round-trip time and one-way queueing delay.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/clock.h"

namespace blockrelay {

/// The mean of the first kSampleCount samples, and then their exponential moving average.
template <unsigned kSampleCount>
class RunningMean {
 public:
  void add_sample(double sample) {
    count_ = std::min(count_ + 1, kSampleCount);
    value_ += (sample - value_) / count_;
  }
  unsigned get_count() const { return count_; }
  /// Returns 0 before the first sample.
  double get_value() const { return value_; }

 private:
  unsigned count_ = 0;
  double value_ = 0;
};

/// The range of a link's one-way delay, from packets that are too far apart to delay each other.
class JitterEstimator {
 public:
  /// Returns the change of the delay.
  Duration add_sample(Duration one_way_delay) {
    const Duration change = one_way_delay - previous_delay_.value_or(one_way_delay);
    if (previous_delay_) difference_s_.add_sample(std::min(std::abs(to_seconds(change)), 1.0));
    previous_delay_ = one_way_delay;
    return change;
  }
  /// Two uniform values differ by a third of their range on average.
  Duration get_range() const { return from_seconds(3 * difference_s_.get_value()); }

 private:
  std::optional<Duration> previous_delay_;
  RunningMean<16> difference_s_;
};

/// The minimum of the samples of the last 5 to 10 s, so it follows route changes and clock drift.
class RecentMinimum {
 public:
  /// Returns the new minimum.
  Duration add_sample(TimePoint now, Duration sample) {
    if (now - period_start_time_ >= kPeriod) {
      period_start_time_ = now;
      previous_minimum_ = current_minimum_;
      current_minimum_ = sample;
    }
    current_minimum_ = std::min(current_minimum_, sample);
    return get_value();
  }
  Duration get_value() const { return std::min(current_minimum_, previous_minimum_); }

 private:
  static constexpr Duration kPeriod = 5s;

  TimePoint period_start_time_ = kDistantPast;
  Duration current_minimum_ = Duration::max();
  Duration previous_minimum_ = Duration::max();
};

/// Moving averages of the RTT and of its deviation, as in TCP, and its recent minimum. The delay
/// that a peer claims for its acknowledgement is subtracted only down to the shortest round trip
/// that the local clock has measured.
class RttEstimator {
 public:
  void add_sample(TimePoint now, Duration elapsed_time, Duration claimed_ack_delay) {
    min_elapsed_time_ = std::clamp<Duration>(elapsed_time, 1us, min_elapsed_time_);
    const Duration claimed_rtt = elapsed_time - claimed_ack_delay;
    min_claimed_rtt_ = std::clamp<Duration>(
        claimed_rtt, 0s, sample_count_ == 0 ? Duration::max() : min_claimed_rtt_);
    has_unconfirmed_claim_ = claimed_rtt + 1ms < min_elapsed_time_ - min_elapsed_time_ / 16;
    const Duration rtt = std::max(claimed_rtt, min_elapsed_time_);
    sample_count_ = std::min(sample_count_ + 1, 8);
    if (sample_count_ == 1) {
      smoothed_rtt_ = rtt;
      deviation_ = rtt / 8;
    }
    latest_rtt_ = rtt;
    min_rtt_ = recent_minimum_.add_sample(now, rtt);
    deviation_ += (std::chrono::abs(rtt - smoothed_rtt_) - deviation_) / std::max(sample_count_, 4);
    smoothed_rtt_ += (rtt - smoothed_rtt_) / 8;
  }

  /// Takes a round trip through a queue that is about to vanish. It counts until the next sample.
  void add_transient_sample(Duration rtt) { latest_rtt_ = rtt; }

  /// Returns true if the last sample claimed a clearly lower RTT, which a ping could confirm.
  bool has_unconfirmed_claim() const { return has_unconfirmed_claim_; }
  Duration get_min_rtt() const { return min_rtt_; }
  /// Returns the lowest RTT less the claimed delay, or 0 before the first sample.
  Duration get_claimed_rtt() const { return min_claimed_rtt_; }
  Duration get_smoothed_rtt() const { return smoothed_rtt_; }
  /// Returns a time that few round trips exceed, not counting the acknowledgement delay.
  Duration get_rtt_bound(Duration min_margin = {}) const {
    return std::max(smoothed_rtt_, latest_rtt_) +
           std::max<Duration>({4 * deviation_, 1ms, min_margin});
  }

 private:
  static constexpr Duration kInitialRtt = 150ms;

  /// Saturates. The first samples weigh more, because the initial deviation is a guess.
  int sample_count_ = 0;
  bool has_unconfirmed_claim_ = false;
  Duration min_elapsed_time_ = Duration::max();
  Duration min_claimed_rtt_{};
  RecentMinimum recent_minimum_;
  Duration min_rtt_ = kInitialRtt;
  Duration smoothed_rtt_ = kInitialRtt;
  Duration latest_rtt_ = kInitialRtt;
  Duration deviation_ = kInitialRtt / 8;
};

}  // namespace blockrelay
