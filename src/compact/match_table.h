// An index of a block's transactions by short ID and length.
#pragma once

#include "pool/pool_snapshot.h"

namespace blockrelay {

struct PoolHit {
  std::uint32_t transaction_index, entry_index;
};

/// Thread safety: all functions may run concurrently.
class MatchTable {
 public:
  using Repetitions = std::vector<std::pair<std::uint32_t, std::uint32_t>>;

  virtual ~MatchTable() = default;
  /// Returns the hits of the entries from first_entry_index on, which have entry_short_ids.
  virtual std::vector<PoolHit> find_hits(const PoolSegment& segment,
                                         std::uint32_t first_entry_index,
                                         std::span<const std::uint64_t> entry_short_ids) const = 0;
  /// Pairs each transaction that is not in the table with the earlier one that represents it.
  virtual const Repetitions& get_repetitions() const = 0;
};

/// lengths is empty, or parallels short_ids.
std::unique_ptr<MatchTable> create_match_table(std::span<const std::uint64_t> short_ids,
                                               std::span<const std::uint32_t> lengths);

}  // namespace blockrelay
