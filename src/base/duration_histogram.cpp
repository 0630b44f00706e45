#include "base/duration_histogram.h"

#include <algorithm>

namespace blockrelay {
namespace {

constexpr auto kUpperBounds = [] {
  constexpr std::array kMantissas{10, 12, 15, 20, 25, 30, 40, 50, 60, 80};
  std::array<Duration, DurationHistogram::kBucketCount> bounds{};
  std::size_t index = 0;
  for (Duration unit = 100ns; index < bounds.size(); unit *= 10) {
    for (const int mantissa : kMantissas) bounds[index++] = mantissa * unit;
  }
  return bounds;
}();

}  // namespace

Duration DurationHistogram::get_upper_bound(std::size_t bucket_index) {
  return kUpperBounds[bucket_index];
}

void DurationHistogram::add_sample(Duration sample, std::uint64_t count) {
  const auto bound = std::lower_bound(kUpperBounds.begin(), kUpperBounds.end() - 1, sample);
  counts_[bound - kUpperBounds.begin()] += count;
  sample_count_ += count;
  sum_ += static_cast<std::int64_t>(count) * sample;
}

void DurationHistogram::add_samples(const DurationHistogram& other) {
  std::ranges::transform(counts_, other.counts_, counts_.begin(), std::plus());
  sample_count_ += other.sample_count_;
  sum_ += other.sum_;
}

Duration DurationHistogram::get_quantile(double quantile) const {
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index < kBucketCount; ++index) {
    cumulative_count += counts_[index];
    if (cumulative_count > 0 && cumulative_count >= quantile * sample_count_) {
      return kUpperBounds[index];
    }
  }
  return {};
}

}  // namespace blockrelay
