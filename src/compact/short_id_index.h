// An index of the known transactions, for several manifests whose short IDs have the same key.
#pragma once

#include "compact/match_table.h"
#include "compact/pool_matcher.h"

namespace blockrelay {

/// Construction is linear in the pool, and a match is linear in its manifest alone.
/// Thread safety: immutable.
class ShortIdIndex {
 public:
  /// format is checked, and pool has at most MatchTable::kMaxKeyCount entries.
  ShortIdIndex(std::shared_ptr<const PoolSnapshot> pool, const ShortIdFormat& format);

  const std::shared_ptr<const PoolSnapshot>& get_pool() const { return pool_; }
  unsigned get_bit_count() const { return bit_count_; }
  /// Like match_pool. format has the constructor's key and width.
  MatchCandidates match_manifest(const ShortIdFormat& format,
                                 std::span<const std::uint64_t> short_ids,
                                 std::span<const std::uint32_t> lengths) const;

 private:
  /// An entry's number counts the entries of all preceding segments of the pool too.
  PoolMatch locate_entry(std::uint32_t entry_number) const;

  std::shared_ptr<const PoolSnapshot> pool_;
  unsigned bit_count_;
  /// The number of each segment's first entry, followed by the entry count.
  std::vector<std::uint32_t> first_numbers_{0};
  /// The segment of every kLocatorStride-th entry.
  std::vector<std::uint32_t> segment_indexes_;
  std::unique_ptr<MatchTable> table_;
  /// Those of table_, sorted by their representative, which is_repeated_ marks.
  MatchTable::Repetitions repetitions_;
  std::vector<bool> is_repeated_;
};

}  // namespace blockrelay
