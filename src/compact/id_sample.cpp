#include "compact/id_sample.h"

#include <cmath>

#include "compact/short_id.h"

namespace blockrelay {
namespace {

constexpr std::uint64_t kSampledValueCount = 1 << 8 * kSampledIdBytes;

[[gnu::noinline]] void erase_value(std::vector<std::uint64_t>& sorted_values, std::uint64_t value) {
  const auto [begin, end] = std::equal_range(sorted_values.begin(), sorted_values.end(), value);
  sorted_values.erase(begin, end);
}

std::vector<std::uint64_t> parse_sample(ByteSpan sample) {
  WireReader reader(sample);
  return read_short_ids(reader, sample.size() / kSampledIdBytes, 8 * kSampledIdBytes);
}

double compute_miss_fraction(std::size_t known_count, ByteSpan sample, std::size_t entry_count) {
  const std::size_t sampled_count = sample.size() / kSampledIdBytes;
  const double unknown_count = sampled_count - known_count;
  // A miss goes unnoticed if an unrelated entry has its prefix.
  const double detection_probability = std::exp(-1.0 * entry_count / kSampledValueCount);
  return std::min(1.0, unknown_count / sampled_count / detection_probability);
}

}  // namespace

Bytes build_id_sample(const BlockBody& body) {
  BLOCKRELAY_CHECK(body.get_transaction_count() > 0);
  Bytes sample;
  for (std::size_t index = 0; index < kSampledIdCount; ++index) {
    const std::size_t offset = (2 * index + 1) * body.get_list().size() / (2 * kSampledIdCount);
    const Hash& id = body.transaction_ids[std::ranges::upper_bound(body.offsets, offset) -
                                          body.offsets.begin() - 1];
    WireWriter(sample).write_bytes(ByteSpan(id).first(kSampledIdBytes));
  }
  return sample;
}

std::size_t count_known_sampled_ids(const PoolSnapshot& pool, ByteSpan sample) {
  std::vector<std::uint64_t> values = parse_sample(sample);
  const std::size_t sampled_count = values.size();
  std::ranges::sort(values);
  // Fits the L1 cache. A zero byte excludes 99% of a pool, and a clear bit most of the rest.
  std::array<std::uint8_t, 32 << 10> filter{};
  const auto get_bit = [&](std::uint64_t value) { return 1 << value / filter.size() % 8; };
  for (const std::uint64_t value : values) filter[value % filter.size()] |= get_bit(value);
  for (const PoolSegment& segment : pool) {
    segment.visit_id_prefixes(0, segment.ids.size(), [&](std::uint64_t prefix) {
      const std::uint8_t bits = filter[prefix % filter.size()];
      if (bits == 0) [[likely]]
        return;
      if (bits & get_bit(prefix)) erase_value(values, prefix % kSampledValueCount);
    });
  }
  return sampled_count - values.size();
}

double estimate_miss_fraction(const PoolSnapshot& pool, ByteSpan sample) {
  return compute_miss_fraction(count_known_sampled_ids(pool, sample), sample, count_entries(pool));
}

SampledIdSet::SampledIdSet(const PoolSnapshot& pool)
    : entry_count_(count_entries(pool)), words_(kSampledValueCount / 64) {
  for (const PoolSegment& segment : pool) {
    segment.visit_id_prefixes(0, segment.ids.size(), [words = words_.data()](std::uint64_t prefix) {
      words[prefix % kSampledValueCount / 64] |= std::uint64_t{1} << prefix % 64;
    });
  }
}

double SampledIdSet::estimate_miss_fraction(ByteSpan sample) const {
  const std::size_t known_count = std::ranges::count_if(
      parse_sample(sample),
      [&](std::uint64_t value) { return words_[value / 64] >> value % 64 & 1; });
  return compute_miss_fraction(known_count, sample, entry_count_);
}

}  // namespace blockrelay
