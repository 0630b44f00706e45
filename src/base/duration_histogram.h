// A histogram of durations with the same buckets on every node.
#pragma once

#include <array>
#include <cstdint>

#include "base/clock.h"

namespace blockrelay {

/// Has ten buckets for each power of ten from 1 µs to 800 s, whose bounds include 1, 2, 3 and 5.
class DurationHistogram {
 public:
  static constexpr std::size_t kBucketCount = 90;

  /// The bound is inclusive. The last bucket also counts all greater samples.
  static Duration get_upper_bound(std::size_t bucket_index);

  void add_sample(Duration sample, std::uint64_t count = 1);
  void add_samples(const DurationHistogram& other);
  std::uint64_t get_bucket_count(std::size_t bucket_index) const { return counts_[bucket_index]; }
  std::uint64_t get_sample_count() const { return sample_count_; }
  Duration get_sum() const { return sum_; }
  /// Returns the upper bound of the bucket that contains the quantile, or zero without samples.
  Duration get_quantile(double quantile) const;

 private:
  std::array<std::uint64_t, kBucketCount> counts_{};
  std::uint64_t sample_count_ = 0;
  Duration sum_{};
};

}  // namespace blockrelay
