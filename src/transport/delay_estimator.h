// A link's round-trip time and one-way queueing delay.
#pragma once

#include <algorithm>

#include "base/clock.h"

namespace blockrelay {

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
    return std::min(current_minimum_, previous_minimum_);
  }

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
    has_unconfirmed_claim_ = claimed_rtt + 1ms < min_elapsed_time_ - min_elapsed_time_ / 16;
    const Duration rtt = std::max(claimed_rtt, min_elapsed_time_);
    if (!has_sample_) {
      has_sample_ = true;
      smoothed_rtt_ = rtt;
      deviation_ = rtt / 8;
    }
    latest_rtt_ = rtt;
    min_rtt_ = recent_minimum_.add_sample(now, rtt);
    deviation_ += (std::chrono::abs(rtt - smoothed_rtt_) - deviation_) / 8;
    smoothed_rtt_ += (rtt - smoothed_rtt_) / 8;
  }

  /// Returns true if the last sample claimed a clearly lower RTT, which a ping could confirm.
  bool has_unconfirmed_claim() const { return has_unconfirmed_claim_; }
  Duration get_min_rtt() const { return min_rtt_; }
  Duration get_smoothed_rtt() const { return smoothed_rtt_; }
  /// Returns a time that few round trips exceed, not counting the acknowledgement delay.
  Duration get_rtt_bound() const {
    return std::max(smoothed_rtt_, latest_rtt_) + std::max<Duration>(4 * deviation_, 1ms);
  }

 private:
  static constexpr Duration kInitialRtt = 150ms;

  bool has_sample_ = false;
  bool has_unconfirmed_claim_ = false;
  Duration min_elapsed_time_ = Duration::max();
  RecentMinimum recent_minimum_;
  Duration min_rtt_ = kInitialRtt;
  Duration smoothed_rtt_ = kInitialRtt;
  Duration latest_rtt_ = kInitialRtt;
  Duration deviation_ = kInitialRtt / 8;
};

}  // namespace blockrelay
