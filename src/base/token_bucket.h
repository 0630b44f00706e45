// The node's only rate limiter.
#pragma once

#include <algorithm>

#include "base/clock.h"

namespace blockrelay {

/// Tokens are measured by the time that their refill takes, so the rate may change between calls.
/// The owner defines the capacity: the bucket is empty while get_debt exceeds it. It starts full.
class TokenBucket {
 public:
  void take_tokens(TimePoint now, Duration refill_duration) {
    full_time_ = std::max(full_time_, now) + refill_duration;
  }
  void return_tokens(Duration refill_duration) { full_time_ -= refill_duration; }

  TimePoint get_full_time() const { return full_time_; }
  /// Returns the time until the bucket is full.
  Duration get_debt(TimePoint now) const { return std::max(full_time_, now) - now; }

 private:
  TimePoint full_time_ = kDistantPast;
};

}  // namespace blockrelay
