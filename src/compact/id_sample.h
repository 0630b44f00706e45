// A sample of a block's transaction IDs, from which a node estimates its misses before the
// manifest.
#pragma once

#include "pool/pool_snapshot.h"

namespace blockrelay {

constexpr std::size_t kSampledIdBytes = 3;
/// Fills one datagram. At 5% misses the estimate then has a standard error of 1.1% of the block.
constexpr std::size_t kSampledIdCount = 360;

/// Returns the ID prefix of the transaction at each of kSampledIdCount evenly spaced list offsets.
/// body is not empty.
Bytes build_id_sample(const BlockBody& body);

/// Counts the entries of sample that start an ID in pool. A trailing partial entry is ignored.
std::size_t count_known_sampled_ids(const PoolSnapshot& pool, ByteSpan sample);

/// Returns the share of the block's bytes that pool lacks. sample has at least one entry.
double estimate_miss_fraction(const PoolSnapshot& pool, ByteSpan sample);

/// Answers any number of samples after one scan of the pool, from 2 MiB.
class SampledIdSet {
 public:
  explicit SampledIdSet(const PoolSnapshot& pool);
  double estimate_miss_fraction(ByteSpan sample) const;

 private:
  std::size_t entry_count_;
  /// One bit for each prefix of kSampledIdBytes.
  RecycledVector<std::uint64_t> words_;
};

}  // namespace blockrelay
