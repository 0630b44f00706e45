// Immutable views of known transactions, for block reconstruction.
#pragma once

#include <algorithm>

#include "base/check.h"
#include "block/block.h"

namespace blockrelay {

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

  /// Returns the transaction whose ID is ids[index], without accessing its bytes.
  ByteSpan get_transaction(std::size_t index) const {
    const auto [begin, end] = std::minmax(boundaries[index], boundaries[index + 1]);
    return {data + begin + prefix_bytes, data + end};
  }
};

/// Contains every transaction that was in the pool when the snapshot was taken. It may also contain
/// removed and evicted transactions, and therefore the same ID more than once.
using PoolSnapshot = std::vector<PoolSegment>;

/// Presents a block's transactions as a segment, so that its competitors can be matched against it.
inline PoolSegment make_block_segment(const BlockPtr& block) {
  const BlockBody& body = block->body;
  return {block, body.transaction_ids, body.offsets.data(), body.buffer.data(), kLengthPrefixBytes};
}

}  // namespace blockrelay
