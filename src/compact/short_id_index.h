// An index of the known transactions, for several manifests whose short IDs have the same key.
#pragma once

#include "compact/pool_matcher.h"

namespace blockrelay {

/// A hash table of 11 bytes for each entry, in which an insertion or a lookup accesses one cache
/// line. It stores only a tag of each key, and a match compares the rest while it loads the entry.
/// Construction is linear in the pool, and a match is linear in its manifest alone.
/// Thread safety: immutable.
class ShortIdIndex {
 public:
  static bool can_index(const PoolSnapshot& pool);
  static std::array<std::size_t, 2> estimate_buffer_sizes(std::size_t entry_count);

  /// format is checked, and can_index(*pool) is true.
  ShortIdIndex(std::shared_ptr<const PoolSnapshot> pool, const ShortIdFormat& format);

  const std::shared_ptr<const PoolSnapshot>& get_pool() const { return pool_; }
  /// The segments of a list differ in their lengths, so they may differ in their widths too.
  bool supports_format(const ShortIdFormat& format) const {
    return format.bit_count >= key_bit_count_ && format.sorted_bit_count == sorted_bit_count_;
  }
  /// Like match_pool followed by load_candidates. format has the constructor's key.
  LoadedCandidates match_manifest(const ShortIdFormat& format,
                                  std::span<const std::uint64_t> short_ids,
                                  std::span<const std::uint32_t> lengths,
                                  SharedArray<Hash> id_memory = {}) const;

 private:
  static constexpr std::size_t kSlotCount = 16;

  /// An entry's number is its page's index followed by a byte for its position in the page.
  struct Bucket {
    std::array<std::uint8_t, kSlotCount> tags, positions;
    std::array<std::uint16_t, kSlotCount> page_indexes;
  };
  struct KeyHash {
    std::uint32_t bucket_index;
    std::uint8_t tag;
  };
  struct Hit {
    std::uint32_t transaction_index;
    PoolMatch match;
  };

  KeyHash hash_key(std::uint64_t short_id_prefix, std::uint64_t length) const;
  void insert_entries(std::span<const KeyHash> hashes, std::size_t first_page_index);
  /// Appends the entries with the tags of hashes, which start with transaction first_index.
  void find_hits(std::span<const KeyHash> hashes, std::uint32_t first_index,
                 std::vector<Hit>& hits) const;

  std::shared_ptr<const PoolSnapshot> pool_;
  /// pool_ with a copy of its boundaries. The originals are in small pages, where the TLB misses of
  /// the lookups take longer than the copy.
  PoolSnapshot segments_;
  UninitializedVector<std::uint32_t> boundaries_;
  /// A key has these high bits of the short ID, and the length.
  unsigned key_bit_count_;
  unsigned sorted_bit_count_;
  /// Secret, because a producer can put any values in a manifest.
  std::uint64_t multiplier_;
  /// The first entry of each page, which is a run of up to 256 entries of one segment.
  std::vector<PoolMatch> pages_;
  /// Hashes select one of these, and the further buckets take the overflow of the last ones.
  std::size_t home_bucket_count_;
  UninitializedVector<Bucket> buckets_;
  /// The number of used slots in each bucket.
  RecycledVector<std::uint8_t> slot_counts_;
};

}  // namespace blockrelay
