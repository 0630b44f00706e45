// Immutable views of known transactions, for block reconstruction.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstring>

#include "base/check.h"
#include "base/prefetch.h"
#include "block/block.h"

namespace blockrelay {

/// Returns the first 8 bytes of id as a little-endian integer.
inline std::uint64_t get_id_prefix(const Hash& id) {
  std::uint64_t prefix = 0;
  std::memcpy(&prefix, id.data(), sizeof(prefix));
  return prefix;
}

/// An entry's log state is its sequence number in the pool log, or 0. It also has this bit if it
/// was restored from the log, and the ledger has not added it since.
constexpr std::uint64_t kRestoredLogFlag = std::uint64_t{1} << 63;

/// The pool may change log_state concurrently.
inline std::uint64_t load_log_sequence(std::uint64_t& log_state) {
  return std::atomic_ref(log_state).load(std::memory_order_relaxed) & ~kRestoredLogFlag;
}

/// A run of transactions whose IDs are contiguous. It remains valid and unchanged while a copy of
/// it exists, and any thread may read it without a lock.
struct PoolSegment {
  std::shared_ptr<const void> owner;
  std::span<const Hash> ids;
  /// Entry i occupies the bytes of data between boundaries[i] and boundaries[i + 1], which ascend
  /// in a block and descend in the pool. Its transaction follows prefix_bytes bytes.
  const std::uint32_t* boundaries = nullptr;
  const std::uint8_t* data = nullptr;
  std::size_t prefix_bytes = 0;
  /// Null, or get_id_prefix of each ID, so that a scan reads a quarter of the memory.
  const std::uint64_t* id_prefixes = nullptr;
  /// If not null, it has the address of each transaction, and data is null.
  const std::uint8_t* const* addresses = nullptr;
  /// Null, or the argument of load_log_sequence for each entry.
  std::uint64_t* log_states = nullptr;
  /// Set for an arena of the pool, whose size is boundaries[0]. A lock owns the arena and exempts
  /// it from compaction, which would duplicate its transactions.
  std::weak_ptr<const void> pin;

  /// Calls visit with get_id_prefix of each ID from begin to end.
  void visit_id_prefixes(std::size_t begin, std::size_t end, auto visit) const {
    constexpr std::size_t kLinePrefixCount = kCacheLineBytes / sizeof(std::uint64_t);
    for (const auto* prefixes = id_prefixes; prefixes && begin + kLinePrefixCount <= end;) {
      prefetch_line(prefixes + begin, kScanPrefetchBytes);
#pragma GCC unroll 8
      for (std::size_t index = 0; index < kLinePrefixCount; ++index) visit(prefixes[begin++]);
    }
    while (begin < end) visit(get_id_prefix(ids[begin++]));
  }

  /// Returns the transaction whose ID is ids[index], without accessing its bytes.
  ByteSpan get_transaction(std::size_t index) const {
    const auto [begin, end] = std::minmax(boundaries[index], boundaries[index + 1]);
    return {addresses != nullptr ? addresses[index] : data + begin + prefix_bytes,
            end - begin - prefix_bytes};
  }
};

/// Contains every transaction that was in the pool when the snapshot was taken. It may also contain
/// removed and evicted transactions, and therefore the same ID more than once.
using PoolSnapshot = std::vector<PoolSegment>;

inline std::size_t count_entries(const PoolSnapshot& pool) {
  std::size_t entry_count = 0;
  for (const PoolSegment& segment : pool) entry_count += segment.ids.size();
  return entry_count;
}

/// Presents a block's transactions as a segment, so that its competitors can be matched against it.
inline PoolSegment make_block_segment(const BlockPtr& block) {
  const BlockBody& body = block->body;
  return {.owner = block,
          .ids = body.transaction_ids,
          .boundaries = body.offsets.data(),
          .data = body.buffer.data(),
          .prefix_bytes = kLengthPrefixBytes,
          .addresses = body.scattered_list ? body.scattered_list->addresses.data() : nullptr};
}

}  // namespace blockrelay
