// The lookup of a block's short IDs among the known transactions.
#pragma once

#include "compact/short_id.h"
#include "pool/pool_snapshot.h"

namespace blockrelay {

/// An entry of a PoolSnapshot, or a miss.
struct PoolMatch {
  static constexpr std::uint32_t kAbsent = UINT32_MAX;
  /// Two different transactions match. Without check values, that is a miss.
  static constexpr std::uint32_t kAmbiguous = UINT32_MAX - 1;

  std::uint32_t segment_index = kAbsent;
  std::uint32_t entry_index = 0;

  bool is_found() const { return segment_index < kAmbiguous; }
  const Hash& get_id(const PoolSnapshot& pool) const {
    return pool[segment_index].ids[entry_index];
  }
  ByteSpan get_transaction(const PoolSnapshot& pool) const {
    return pool[segment_index].get_transaction(entry_index);
  }
};

struct MatchCandidates {
  /// One of the different transactions that match a short ID.
  struct Alternative {
    /// Equals the entry_index of each ambiguous match for that short ID.
    std::uint32_t ambiguity_id;
    std::uint16_t check_value;
    PoolMatch match;

    auto get_key() const { return std::pair(ambiguity_id, check_value); }
  };

  RecycledVector<PoolMatch> matches;
  // These two are empty unless the format is checked.
  /// The check value of each match that is found.
  RecycledVector<std::uint16_t> check_values;
  /// Sorted by key.
  std::vector<Alternative> alternatives;

  /// Replaces an ambiguous match by its alternative with check_value, if there is one.
  void resolve_ambiguity(std::size_t transaction_index, std::uint16_t check_value);
};

/// Returns for each short ID the transaction of pool that has it. lengths is either empty, or has
/// the length that each match must also have. Short IDs may repeat, and so may the pool's IDs.
/// Complexity: linear in both inputs, on several cores.
MatchCandidates match_pool(const PoolSnapshot& pool, const ShortIdFormat& format,
                           std::span<const std::uint64_t> short_ids,
                           std::span<const std::uint32_t> lengths = {});

}  // namespace blockrelay
