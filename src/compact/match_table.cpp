#include "compact/match_table.h"

#include <bit>

#include "crypto/random.h"

namespace blockrelay {
namespace {

/// The low bits of a bucket, of which each key sets one. They reject 93% of an unrelated pool.
constexpr unsigned kFilterBitCount = 8;
static_assert(kMaxTransactionCount <= UINT32_MAX >> kFilterBitCount);
/// A key is exact for short IDs of up to 41 bits.
constexpr unsigned kKeyLengthShift = std::countl_zero(std::uint64_t{kMaxTransactionBytes});

/// A hash table with chaining, of 12 to 16 bytes for each key. Lookups run as passes over many
/// keys, whose iterations are independent and do not branch; see journal/reconstruction-passes.md.
class ChainedTable final : public MatchTable {
 public:
  ChainedTable(UninitializedVector<std::uint64_t> keys, bool has_lengths);

  std::vector<PoolHit> find_hits(const PoolSegment& segment, std::uint32_t first_entry_index,
                                 std::span<const std::uint64_t> entry_short_ids) const override;
  const Repetitions& get_repetitions() const override { return repetitions_; }

 private:
  /// The high bits of a hash select its bucket.
  struct HashFormat {
    std::size_t get_high_bits(std::uint64_t word) const { return word >> low_bit_count; }
    bool has_equal_low_bits(std::uint64_t node, std::uint64_t hash) const {
      return ((node ^ hash) & low_mask) == 0;
    }

    unsigned low_bit_count;
    std::uint64_t low_mask = ~(UINT64_MAX << low_bit_count);
  };

  static unsigned get_filter_index(std::uint64_t hash) { return (hash >> 32) % kFilterBitCount; }

  /// A key's hash is its product with this odd number, which is secret because a producer can put
  /// any values in a manifest. The product is a bijection, so no result depends on it.
  const std::uint64_t multiplier_ = generate_random_integer() | 1;
  const std::uint64_t length_multiplier_;
  /// The filter bits, and above them a link: a transaction index plus 1, or 0 for none.
  RecycledVector<std::uint32_t> buckets_;
  const HashFormat format_{static_cast<unsigned>(64 - std::countr_zero(buckets_.size()))};
  /// The hash of each transaction, whose high bits are replaced by the link to the next one.
  UninitializedVector<std::uint64_t> nodes_;
  Repetitions repetitions_;
};

ChainedTable::ChainedTable(UninitializedVector<std::uint64_t> keys, bool has_lengths)
    : length_multiplier_(has_lengths ? multiplier_ << kKeyLengthShift : 0),
      buckets_(std::bit_ceil(keys.size() + 2)),
      nodes_(std::move(keys)) {
  const HashFormat format = format_;
  const std::span nodes = nodes_;
  const std::uint64_t multiplier = multiplier_;
  for (std::uint64_t& node : nodes) node *= multiplier;
  for (std::uint32_t index = 0; index < nodes.size(); ++index) {
    if (index + kLookupPrefetchDistance < nodes.size()) {
      __builtin_prefetch(&buckets_[format.get_high_bits(nodes[index + kLookupPrefetchDistance])]);
    }
    const std::uint64_t hash = nodes[index];
    std::uint32_t& bucket = buckets_[format.get_high_bits(hash)];
    const std::uint64_t first_link = bucket >> kFilterBitCount;
    if (bucket >> get_filter_index(hash) & 1) [[unlikely]] {
      std::size_t link = first_link;
      while (link != 0 && !format.has_equal_low_bits(nodes[link - 1], hash)) {
        link = format.get_high_bits(nodes[link - 1]);
      }
      if (link != 0) {
        repetitions_.emplace_back(std::uint32_t{index}, link - 1);
        continue;
      }
    }
    nodes[index] = (hash & format.low_mask) | first_link << format.low_bit_count;
    bucket = bucket % (1 << kFilterBitCount) | 1 << get_filter_index(hash) |
             (index + 1) << kFilterBitCount;
  }
}

std::vector<PoolHit> ChainedTable::find_hits(const PoolSegment& segment,
                                             std::uint32_t first_entry_index,
                                             std::span<const std::uint64_t> entry_short_ids) const {
  struct Lookup {
    std::uint64_t hash;
    std::uint32_t entry_index, link;
  };
  // Stores cannot alias these copies. The hash is linear, so it needs only the boundaries'
  // difference.
  const HashFormat format = format_;
  const std::uint32_t* const boundaries = segment.boundaries + first_entry_index;
  const std::uint64_t multiplier = multiplier_;
  const std::uint64_t difference_multiplier =
      boundaries[0] < boundaries[1] ? length_multiplier_ : -length_multiplier_;
  const std::uint64_t prefix_hash = segment.prefix_bytes * length_multiplier_;

  UninitializedVector<Lookup> lookups(entry_short_ids.size() + kLookupPrefetchDistance);
  std::size_t count = 0;
  // The hash runs ahead, so that its bucket is prefetched.
  for (std::size_t position = 0; position < lookups.size(); ++position) {
    if (position < entry_short_ids.size()) {
      prefetch_line(boundaries + position, kScanPrefetchBytes);
      const std::uint64_t difference =
          std::uint64_t{boundaries[position + 1]} - boundaries[position];
      const std::uint64_t hash =
          entry_short_ids[position] * multiplier + difference * difference_multiplier - prefix_hash;
      __builtin_prefetch(&buckets_[format.get_high_bits(hash)]);
      lookups[position].hash = hash;
    }
    if (position < kLookupPrefetchDistance) continue;
    const std::size_t index = position - kLookupPrefetchDistance;
    const std::uint64_t hash = lookups[index].hash;
    const std::uint32_t bucket = buckets_[format.get_high_bits(hash)];
    lookups[count] = {hash, static_cast<std::uint32_t>(first_entry_index + index),
                      bucket >> kFilterBitCount};
    count += bucket >> get_filter_index(hash) & 1;
  }
  std::fill_n(&lookups[count], kLookupPrefetchDistance, Lookup{});
  std::vector<PoolHit> hits(count);
  std::size_t hit_count = 0;
  // Each round follows one link for every lookup that has not ended.
  while (count > 0) {
    for (std::size_t index = 0, end = std::exchange(count, 0); index < end; ++index) {
      __builtin_prefetch(nodes_.data() +
                         std::max(lookups[index + kLookupPrefetchDistance].link, 1U) - 1);
      const auto [hash, entry_index, link] = lookups[index];
      const std::uint64_t node = nodes_[link - 1];
      const bool is_hit = format.has_equal_low_bits(node, hash);
      const auto next_link = static_cast<std::uint32_t>(format.get_high_bits(node));
      hits[hit_count] = {link - 1, entry_index};
      hit_count += is_hit;
      lookups[count] = {hash, entry_index, next_link};
      count += !is_hit & (next_link != 0);
    }
  }
  hits.resize(hit_count);
  return hits;
}

}  // namespace

std::unique_ptr<MatchTable> create_match_table(std::span<const std::uint64_t> short_ids,
                                               std::span<const std::uint32_t> lengths) {
  UninitializedVector<std::uint64_t> keys(short_ids.size());
  for (std::size_t index = 0; index < keys.size(); ++index) {
    keys[index] =
        short_ids[index] + (std::uint64_t{lengths.empty() ? 0 : lengths[index]} << kKeyLengthShift);
  }
  return std::make_unique<ChainedTable>(std::move(keys), !lengths.empty());
}

}  // namespace blockrelay
