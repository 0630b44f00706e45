// Immutable views of known transactions, for block reconstruction.
#pragma once

#include <algorithm>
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
    return {data + begin + prefix_bytes, data + end};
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
  return {block, body.transaction_ids, body.offsets.data(), body.buffer.data(), kLengthPrefixBytes};
}

}  // namespace blockrelay
