// A complete block in memory.
#pragma once

#include <optional>

#include "base/arithmetic.h"
#include "base/clock.h"
#include "base/shared_array.h"
#include "block/header.h"

namespace blockrelay {

/// A chunk is this many consecutive transactions, which form a subtree of the commitment.
constexpr std::size_t kChunkTransactionCount = 256;

constexpr std::size_t get_chunk_count(std::size_t transaction_count) {
  return divide_rounding_up(transaction_count, kChunkTransactionCount);
}

/// A hashed transaction list. The same bytes are the publish request, the erasure-coded object and
/// the stored contents, so no stage copies them.
struct BlockBody {
  /// Starts with the transaction list; zeros follow up to a page boundary.
  PageBuffer buffer;
  /// The offset of each transaction's length prefix, followed by the size of the list.
  std::vector<std::uint32_t> offsets{0};
  SharedArray<Hash> transaction_ids;
  std::vector<Hash> chunk_roots;

  std::size_t get_transaction_count() const { return offsets.size() - 1; }
  ByteSpan get_list() const { return {buffer.data(), offsets.back()}; }
  ByteSpan get_transaction(std::size_t index) const {
    return {buffer.data() + offsets[index] + kLengthPrefixBytes,
            buffer.data() + offsets[index + 1]};
  }
};

/// Invariant: body matches the header's count, byte total and root.
struct Block : SignedHeader {
  BlockBody body;
  /// Optional, and only for diagnostics: when the publish call that supplies the block began.
  std::optional<TimePoint> publish_time;
};

using BlockPtr = std::shared_ptr<const Block>;

}  // namespace blockrelay
