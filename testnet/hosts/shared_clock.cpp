#include "testnet/hosts/shared_clock.h"

#include <algorithm>

namespace blockrelay::testnet {
namespace {

/// Two clocks are assumed to drift apart by at most 100 ppm. A higher bound replaces precise
/// samples sooner.
constexpr int kDriftDivisor = 10'000;
/// A correction changes the clock's rate by 1%. A faster one distorts short intervals more.
constexpr int kSlewDivisor = 100;

}  // namespace

void SharedClock::add_sample(TimePoint send_time, TimePoint shared_time, TimePoint receive_time) {
  const std::lock_guard lock(mutex_);
  const bool is_initial = ++sample_count_ <= kInitialSampleCount;
  const Duration error = (receive_time - send_time) / 2;
  const Duration previous_error = sample_error_ + (receive_time - sample_time_) / kDriftDivisor;
  const Duration offset = compute_offset(receive_time);
  max_error_ = std::max(max_error_, previous_error + std::chrono::abs(offset - sample_offset_));
  if (sample_count_ == 1 || error < previous_error) {
    sample_time_ = receive_time;
    sample_offset_ = shared_time - (send_time + error);
    sample_error_ = error;
    initial_offset_ = is_initial ? sample_offset_ : offset;
  }
  if (is_initial) max_error_ = sample_error_;
}

bool SharedClock::has_initial_samples() const {
  const std::lock_guard lock(mutex_);
  return sample_count_ >= kInitialSampleCount;
}

Duration SharedClock::get_offset(TimePoint local_time) const {
  const std::lock_guard lock(mutex_);
  return compute_offset(local_time);
}

Duration SharedClock::get_max_error() const {
  const std::lock_guard lock(mutex_);
  return max_error_;
}

Duration SharedClock::compute_offset(TimePoint local_time) const {
  const Duration max_change = std::max(Duration{}, local_time - sample_time_) / kSlewDivisor;
  return initial_offset_ + std::clamp(sample_offset_ - initial_offset_, -max_change, max_change);
}

}  // namespace blockrelay::testnet
