// One host's estimate of the monotonic clock of host 0.
#pragma once

#include <mutex>

#include "base/clock.h"

namespace blockrelay::testnet {

/// Follows the sample with the lowest error bound: half of its round trip, plus the possible drift
/// since then. After the initial samples the offset changes gradually, so shared time never
/// decreases. Without a sample the offset is 0. Thread safety: calls may be concurrent.
class SharedClock {
 public:
  static constexpr std::size_t kInitialSampleCount = 32;

  /// Host 0 read shared_time between the local times send_time and receive_time.
  void add_sample(TimePoint send_time, TimePoint shared_time, TimePoint receive_time);
  bool has_initial_samples() const;

  /// Returns shared time minus local time.
  Duration get_offset(TimePoint local_time = std::chrono::steady_clock::now()) const;
  TimePoint to_shared_time(TimePoint local_time) const {
    return local_time + get_offset(local_time);
  }
  /// Returns the largest error bound of the offset since the initial samples.
  Duration get_max_error() const;

 private:
  Duration compute_offset(TimePoint local_time) const;

  mutable std::mutex mutex_;
  std::size_t sample_count_ = 0;
  TimePoint sample_time_;
  Duration sample_offset_{};
  Duration sample_error_{};
  /// The offset at sample_time_, from which it approaches sample_offset_.
  Duration initial_offset_{};
  Duration max_error_{};
};

}  // namespace blockrelay::testnet
