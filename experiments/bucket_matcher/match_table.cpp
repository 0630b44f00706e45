// The src/compact/match_table.cpp of version 0.3.0; see journal/reconstruction-passes.md.
// To measure it, copy it over that file and run compact_bench.
#include "compact/match_table.h"

#include "crypto/random.h"

namespace blockrelay {
namespace {

/// In table accesses; covers the latency of main memory.
constexpr std::size_t kBucketPrefetchDistance = 24;
constexpr std::size_t kSlotsPerBucket = 8;
/// 1.2% of the buckets are then full.
constexpr std::size_t kMeanKeysPerBucket = 3;
/// Trades the filter's cache footprint against the share of unrelated entries that pass it (6%).
constexpr std::size_t kFilterBitsPerKey = 16;

/// Returns the high bit of each byte of tags that equals tag.
constexpr std::uint64_t match_tags(std::uint64_t tags, std::uint8_t tag) {
  constexpr std::uint64_t kLowBits = 0x7f7f'7f7f'7f7f'7f7f;
  const std::uint64_t difference = tags ^ tag * std::uint64_t{0x0101'0101'0101'0101};
  return ~(((difference & kLowBits) + kLowBits) | difference | kLowBits);
}

/// tag_mask is a result of match_tags.
constexpr std::uint32_t find_first_slot(std::size_t bucket_index, std::uint64_t tag_mask) {
  return bucket_index * kSlotsPerBucket + std::countr_zero(tag_mask | std::uint64_t{1} << 63) / 8;
}

constexpr bool is_bucket_full(std::uint64_t tags) { return tags >> 56 != 0; }

/// Many lookups fail and many succeed, so a lookup compares a bucket's eight tags without a branch;
/// see journal/block-cpu.md.
class BucketTable final : public MatchTable {
 public:
  BucketTable(std::span<const std::uint64_t> short_ids, std::span<const std::uint32_t> lengths);

  std::vector<PoolHit> find_hits(const PoolSegment& segment, std::uint32_t first_entry_index,
                                 std::span<const std::uint64_t> entry_short_ids) const override;
  const Repetitions& get_repetitions() const override { return repetitions_; }

 private:
  struct KeyHash {
    std::size_t bucket_index;
    std::uint8_t tag;
  };

  KeyHash hash_key(std::uint64_t short_id, std::size_t length) const {
    const std::uint64_t sum = short_id * multipliers_[0] + length * multipliers_[1];
    const std::uint64_t hash = (sum ^ sum >> 32) * multipliers_[2];
    const auto tag = static_cast<std::uint8_t>(hash >> 24);
    return {(hash >> 32) * bucket_tags_.size() >> 32, static_cast<std::uint8_t>(tag + (tag == 0))};
  }
  std::size_t get_filter_bit(std::uint64_t short_id, std::size_t length) const {
    return ((short_id * multipliers_[0] + length * multipliers_[1]) >> 32) * filter_.size() >> 26;
  }
  [[gnu::always_inline]] void prefetch_bucket(std::span<const std::uint64_t> short_ids,
                                              auto get_length, std::size_t index) const {
    if (index >= short_ids.size()) return;
    __builtin_prefetch(&bucket_tags_[hash_key(short_ids[index], get_length(index)).bucket_index]);
  }
  /// Calls visit_slot with the index of each slot that may hold the key. Returns the first bucket
  /// that is not full.
  std::size_t probe_buckets(KeyHash hash, auto visit_slot) const {
    for (std::size_t index = hash.bucket_index;; index = (index + 1) % bucket_tags_.size()) {
      const std::uint64_t tags = bucket_tags_[index];
      for (std::uint64_t mask = match_tags(tags, hash.tag); mask != 0; mask &= mask - 1) {
        visit_slot(find_first_slot(index, mask));
      }
      if (!is_bucket_full(tags)) return index;
    }
  }
  bool has_key(std::size_t index, std::uint64_t short_id, std::size_t length) const {
    return short_ids_[index] == short_id && (lengths_.empty() || lengths_[index] == length);
  }

  std::span<const std::uint64_t> short_ids_;
  std::span<const std::uint32_t> lengths_;
  /// A producer can put any values in a manifest, so secret multipliers prevent hash flooding. No
  /// result depends on them.
  std::array<std::uint64_t, 3> multipliers_;
  /// One bit is set for each key, which rejects most of a large pool in a few instructions.
  RecycledVector<std::uint64_t> filter_;
  /// One byte for each slot, which is 0 if the slot is empty.
  RecycledVector<std::uint64_t> bucket_tags_;
  /// The transaction index in each slot.
  RecycledVector<std::uint32_t> slots_;
  Repetitions repetitions_;
};

BucketTable::BucketTable(std::span<const std::uint64_t> short_ids,
                         std::span<const std::uint32_t> lengths)
    : short_ids_(short_ids),
      lengths_(lengths),
      filter_(short_ids.size() * kFilterBitsPerKey / 64 + 1),
      bucket_tags_(short_ids.size() / kMeanKeysPerBucket + 1),
      slots_(bucket_tags_.size() * kSlotsPerBucket) {
  for (std::uint64_t& multiplier : multipliers_) multiplier = generate_random_integer() | 1;
  if (lengths.empty()) multipliers_[1] = 0;

  const auto get_length = [&](std::size_t index) { return lengths.empty() ? 0 : lengths[index]; };
  for (std::uint32_t index = 0; index < short_ids.size(); ++index) {
    prefetch_bucket(short_ids, get_length, index + kBucketPrefetchDistance);
    const std::size_t length = get_length(index);
    const KeyHash hash = hash_key(short_ids[index], length);
    const std::size_t bit = get_filter_bit(short_ids[index], length);
    filter_[bit / 64] |= std::uint64_t{1} << bit % 64;
    std::uint32_t first_index = index;
    const std::size_t bucket_index = probe_buckets(hash, [&](std::uint32_t slot_index) {
      if (has_key(slots_[slot_index], short_ids[index], length)) first_index = slots_[slot_index];
    });
    if (first_index != index) {
      repetitions_.emplace_back(index, first_index);
      continue;
    }
    std::uint64_t& tags = bucket_tags_[bucket_index];
    const std::size_t slot_index = find_first_slot(bucket_index, match_tags(tags, 0));
    tags |= std::uint64_t{hash.tag} << 8 * (slot_index % kSlotsPerBucket);
    slots_[slot_index] = index;
  }
}

std::vector<PoolHit> BucketTable::find_hits(const PoolSegment& segment,
                                            std::uint32_t first_entry_index,
                                            std::span<const std::uint64_t> entry_short_ids) const {
  const auto get_length = [&](std::size_t index) {
    return segment.get_transaction(first_entry_index + index).size();
  };
  std::vector<std::uint32_t> indexes(entry_short_ids.size() + kBucketPrefetchDistance);
  std::size_t index_count = 0;
  for (std::size_t index = 0; index < entry_short_ids.size(); ++index) {
    const std::size_t bit = get_filter_bit(entry_short_ids[index], get_length(index));
    indexes[index_count] = index;
    index_count += filter_[bit / 64] >> bit % 64 & 1;
  }
  // Each pass has independent iterations, whose cache misses overlap. Until the second one,
  // transaction_index is a slot's index.
  std::vector<PoolHit> hits(index_count), collision_hits;
  std::size_t hit_count = 0;
  for (std::size_t position = 0; position < index_count; ++position) {
    prefetch_bucket(entry_short_ids, get_length, indexes[position + kBucketPrefetchDistance]);
    const std::uint32_t index = indexes[position];
    const KeyHash hash = hash_key(entry_short_ids[index], get_length(index));
    const std::uint64_t tags = bucket_tags_[hash.bucket_index];
    const std::uint64_t mask = match_tags(tags, hash.tag);
    if (is_bucket_full(tags) || (mask & (mask - 1)) != 0) [[unlikely]] {
      probe_buckets(hash, [&](std::uint32_t slot_index) {
        collision_hits.push_back({slot_index, first_entry_index + index});
      });
      continue;
    }
    hits[hit_count] = {find_first_slot(hash.bucket_index, mask), first_entry_index + index};
    hit_count += mask != 0;
  }
  hits.resize(hit_count);
  hits.insert(hits.end(), collision_hits.begin(), collision_hits.end());
  for (PoolHit& hit : hits) {
    hit.transaction_index = slots_[hit.transaction_index];
    __builtin_prefetch(&short_ids_[hit.transaction_index]);
    if (!lengths_.empty()) __builtin_prefetch(&lengths_[hit.transaction_index]);
  }
  std::erase_if(hits, [&](const PoolHit& hit) {
    const std::size_t index = hit.entry_index - first_entry_index;
    return !has_key(hit.transaction_index, entry_short_ids[index], get_length(index));
  });
  return hits;
}

}  // namespace

std::unique_ptr<MatchTable> create_match_table(std::span<const std::uint64_t> short_ids,
                                               std::span<const std::uint32_t> lengths) {
  return std::make_unique<BucketTable>(short_ids, lengths);
}

}  // namespace blockrelay
