// The lookup of a block's short IDs among the known transactions.
#pragma once

#include "compact/short_id.h"
#include "pool/pool_snapshot.h"

namespace blockrelay {

/// An entry of a PoolSnapshot, or a miss.
struct PoolMatch {
  static constexpr std::uint32_t kAbsent = UINT32_MAX;
  /// Two different transactions match, which costs no more than any other miss.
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

/// Returns for each short ID the transaction of pool that has it. lengths is either empty, or has
/// the length that each match must also have. Short IDs may repeat, and so may the pool's IDs.
/// Complexity: linear in both inputs, on several cores.
RecycledVector<PoolMatch> match_pool(const PoolSnapshot& pool, const ShortIdFormat& format,
                                     std::span<const std::uint64_t> short_ids,
                                     std::span<const std::uint32_t> lengths = {});

}  // namespace blockrelay
