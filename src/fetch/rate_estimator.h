// The rate at which one peer's replies arrive.
#pragma once

#include <algorithm>

#include "base/clock.h"

namespace blockrelay {

/// A moving average over the time during which replies were due. Idle time does not count, so one
/// burst of replies shows the path's capacity, however small the request window was.
class RateEstimator {
 public:
  /// In bytes per second.
  double get_rate() const { return std::max(rate_, kMinRate); }

  /// Replaces the average by an assumption that the next samples soon outweigh.
  void assume_rate(double rate) {
    rate_ = rate;
    weight_ = kAssumptionWeight;
  }

  /// byte_count is negative if bytes of earlier samples have turned out to be unrequested.
  void add_sample(double byte_count, Duration duration, Duration averaging_time) {
    weight_ = std::min(weight_, averaging_time) + duration;
    rate_ += (byte_count - rate_ * to_seconds(duration)) / to_seconds(weight_);
  }

  /// Bounds every time that is derived from a rate.
  static constexpr double kMinRate = 4'000;

 private:
  static constexpr Duration kAssumptionWeight = 10ms;

  double rate_ = 0;
  Duration weight_ = kAssumptionWeight;
};

}  // namespace blockrelay
