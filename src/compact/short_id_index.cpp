#include "compact/short_id_index.h"

#include <bit>

#include "compact/check_code.h"
#include "crypto/random.h"

namespace blockrelay {
namespace {

constexpr std::size_t kPageEntryCount = 256;
/// At this load, 2% of the buckets are full, and 4% of the lookups meet an unrelated tag.
constexpr std::size_t kMeanBucketLoad = 9;
/// An entry is omitted if this many consecutive buckets are full, which needs many equal keys.
/// With 4, chance alone omits about one entry in four million.
constexpr std::size_t kMaxProbeCount = 10;
/// The temporary arrays of a batch, and the entries that it loads, stay in the L2 cache.
constexpr std::size_t kLookupBatchCount = 4 * kPageEntryCount;
/// A key of more entries counts as a miss. Rationale: a faulty producer could otherwise make each
/// transaction of a manifest a candidate for a large share of the pool.
constexpr std::size_t kMaxHitCount = 12;

/// Calls prefetch with each value well before it calls visit with its index and the value.
template <typename Value>
void visit_with_prefetch(std::span<const Value> values, auto prefetch, auto visit) {
  for (std::size_t index = 0; index < values.size() + kLookupPrefetchDistance; ++index) {
    if (index < values.size()) prefetch(values[index]);
    asm volatile("");  // GCC removes the calls of a function that has no other effect.
    if (index >= kLookupPrefetchDistance)
      visit(index - kLookupPrefetchDistance, values[index - kLookupPrefetchDistance]);
  }
}

/// Bit i of the result is set if byte i of tags equals tag.
std::uint32_t find_tag(const std::array<std::uint8_t, 16>& tags, std::uint8_t tag) {
  using TagVector [[gnu::vector_size(16)]] = std::uint8_t;
  const auto [low, high] =
      std::bit_cast<std::array<std::uint64_t, 2>>(std::bit_cast<TagVector>(tags) == tag);
  const auto pack_bytes = [](std::uint64_t word) {
    return (word & 0x8040'2010'0804'0201) * 0x0101'0101'0101'0101 >> 56;
  };
  return pack_bytes(low) | pack_bytes(high) << 8;
}

}  // namespace

bool ShortIdIndex::can_index(const PoolSnapshot& pool) {
  return count_entries(pool) / kPageEntryCount + pool.size() <= UINT16_MAX;
}

std::array<std::size_t, 2> ShortIdIndex::estimate_buffer_sizes(std::size_t entry_count) {
  return {entry_count / kMeanBucketLoad * sizeof(Bucket), entry_count * sizeof(std::uint32_t)};
}

ShortIdIndex::ShortIdIndex(std::shared_ptr<const PoolSnapshot> pool, const ShortIdFormat& format)
    : pool_(std::move(pool)),
      segments_(*pool_),
      boundaries_(count_entries(segments_) + segments_.size()),
      key_bit_count_(format.bit_count - 1),
      sorted_bit_count_(format.sorted_bit_count),
      multiplier_(generate_random_integer() | 1),
      home_bucket_count_(count_entries(*pool_) / kMeanBucketLoad + 1),
      buckets_(home_bucket_count_ + kMaxProbeCount - 1),
      slot_counts_(buckets_.size()) {
  ShortIdFormat key_format = format;
  key_format.bit_count = key_bit_count_;
  std::vector<KeyHash> hashes(kLookupBatchCount);
  std::uint32_t* boundaries = boundaries_.data();
  for (std::uint32_t segment_index = 0; segment_index < pool_->size(); ++segment_index) {
    PoolSegment& segment = segments_[segment_index];
    if (segment.ids.empty()) continue;
    segment.boundaries = std::exchange(
        boundaries, std::copy_n(segment.boundaries, segment.ids.size() + 1, boundaries));
    for (std::size_t begin = 0; begin < segment.ids.size(); begin += hashes.size()) {
      const std::size_t end = std::min(segment.ids.size(), begin + hashes.size());
      segment.visit_id_prefixes(begin, end,
                                [this, key_format, &segment, output = hashes.data(),
                                 index = begin](std::uint64_t prefix) mutable {
                                  *output++ = hash_key(compute_checked_short_id(key_format, prefix),
                                                       segment.get_transaction(index++).size());
                                });
      insert_entries(std::span(hashes).first(end - begin), pages_.size());
      for (std::uint32_t index = begin; index < end; index += kPageEntryCount)
        pages_.push_back({segment_index, index});
    }
  }
}

ShortIdIndex::KeyHash ShortIdIndex::hash_key(std::uint64_t short_id_prefix,
                                             std::uint64_t length) const {
  const std::uint64_t key = short_id_prefix << std::bit_width(kMaxTransactionBytes) | length;
  const std::uint64_t product = key * multiplier_;
  const std::uint64_t hash = (product ^ product >> 32) * multiplier_;
  return {static_cast<std::uint32_t>((hash >> 32) * home_bucket_count_ >> 32),
          static_cast<std::uint8_t>(hash >> 24)};
}

void ShortIdIndex::insert_entries(std::span<const KeyHash> hashes, std::size_t first_page_index) {
  Bucket* const buckets = buckets_.data();  // Stores of bytes cannot alias these copies.
  std::uint8_t* const slot_counts = slot_counts_.data();
  const auto prefetch_bucket = [=](KeyHash hash) {
    __builtin_prefetch(&buckets[hash.bucket_index]);
  };
  visit_with_prefetch(hashes, prefetch_bucket, [=](std::size_t index, KeyHash hash) {
    const auto [home_index, tag] = hash;
    std::size_t hit_count = 0;
    for (std::size_t probe = home_index; probe < home_index + kMaxProbeCount; ++probe) {
      if (slot_counts[probe] == kSlotCount) [[unlikely]] {
        // Further entries of a key that counts as a miss would only displace those of other keys.
        hit_count += std::popcount(find_tag(buckets[probe].tags, tag));
        if (hit_count > kMaxHitCount) break;
        continue;
      }
      const std::size_t slot = slot_counts[probe]++;
      buckets[probe].tags[slot] = tag;
      buckets[probe].positions[slot] = index % kPageEntryCount;
      buckets[probe].page_indexes[slot] = first_page_index + index / kPageEntryCount;
      break;
    }
  });
}

void ShortIdIndex::find_hits(std::span<const KeyHash> hashes, std::uint32_t first_index,
                             std::vector<Hit>& hits) const {
  const auto prefetch_bucket = [this](KeyHash hash) {
    __builtin_prefetch(&buckets_[hash.bucket_index]);
    __builtin_prefetch(&slot_counts_[hash.bucket_index]);
  };
  visit_with_prefetch(hashes, prefetch_bucket, [&](std::uint32_t index, KeyHash hash) {
    const auto [home_index, tag] = hash;
    const std::size_t previous_count = hits.size();
    for (std::size_t probe = home_index; probe < home_index + kMaxProbeCount; ++probe) {
      const Bucket& bucket = buckets_[probe];
      const std::size_t slot_count = slot_counts_[probe];
      for (std::uint32_t mask = find_tag(bucket.tags, tag) & ~(UINT32_MAX << slot_count); mask != 0;
           mask &= mask - 1) {
        const int slot = std::countr_zero(mask);
        hits.push_back({first_index + index, {bucket.page_indexes[slot], bucket.positions[slot]}});
      }
      if (slot_count < kSlotCount) [[likely]]
        break;
    }
    if (hits.size() > previous_count + kMaxHitCount) hits.resize(previous_count);
  });
  // In the loop above, each mispredicted branch would wait for these loads.
  for (Hit& hit : hits) {
    const PoolMatch page = pages_[hit.match.segment_index];
    hit.match = {page.segment_index, page.entry_index + hit.match.entry_index};
  }
}

LoadedCandidates ShortIdIndex::match_manifest(const ShortIdFormat& format,
                                              std::span<const std::uint64_t> short_ids,
                                              std::span<const std::uint32_t> lengths,
                                              SharedArray<Hash> id_memory) const {
  const PoolSnapshot& pool = segments_;
  LoadedCandidates result{{RecycledVector<PoolMatch>(short_ids.size())},
                          MatchedTransactions(short_ids.size(), std::move(id_memory)),
                          std::vector<CheckValue>(short_ids.size())};
  std::vector<KeyHash> hashes;
  std::vector<Hit> hits;
  for (std::size_t begin = 0; begin < short_ids.size(); begin += kLookupBatchCount) {
    hashes.resize(std::min(kLookupBatchCount, short_ids.size() - begin));
    for (std::size_t index = 0; index < hashes.size(); ++index) {
      hashes[index] = hash_key(short_ids[begin + index] >> (format.bit_count - key_bit_count_),
                               lengths[begin + index]);
    }
    hits.clear();
    find_hits(hashes, begin, hits);
    // The pass that waits for memory has no unpredictable branch.
    std::size_t hit_count = 0;
    const auto prefetch_entry = [&](Hit hit) { hit.match.prefetch_entry(pool); };
    visit_with_prefetch<Hit>(hits, prefetch_entry, [&](std::size_t, Hit hit) {
      const auto [index, match] = hits[hit_count] = hit;
      hit_count +=
          (match.get_transaction(pool).size() == lengths[index]) &
          (compute_checked_short_id(format, get_id_prefix(match.get_id(pool))) == short_ids[index]);
    });
    for (const auto [index, match] : std::span(hits).first(hit_count)) {
      if (result.candidates.matches[index].segment_index == PoolMatch::kAbsent) [[likely]] {
        result.candidates.matches[index] = match;
        result.transactions.set_match(index, pool, match);
      } else {
        result.candidates.add_further_candidate(pool, format, index, match);
      }
      result.transactions.prefetch_slot(index);
    }
    for (std::size_t index = begin; index < begin + hashes.size(); ++index) {
      if (!result.candidates.matches[index].is_found())
        result.transactions.set_match(index, pool, {});
    }
    std::ranges::copy(
        compute_check_values(format.block_id, {&result.transactions.ids[begin], hashes.size()}),
        &result.check_values[begin]);
  }
  result.candidates.sort_alternatives(pool, format.block_id);
  return result;
}

}  // namespace blockrelay
