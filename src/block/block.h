// A complete block in memory.
#pragma once

#include <mutex>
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

/// The transactions of a body that refers to other memory, usually the pool's, instead of having a
/// copy. journal/scattered-blocks.md has the reasons.
struct ScatteredList {
  std::vector<std::shared_ptr<const void>> owners;
  /// The first byte of each transaction.
  SharedArray<const std::uint8_t*> addresses;
  /// The contiguous list in which a segment was decoded, until that memory is reused.
  std::weak_ptr<const std::uint8_t> decoded_list;
  /// For BlockBody::get_list.
  mutable std::mutex copy_mutex;
  mutable PageBuffer copy;
};

/// A hashed transaction list. The same bytes are the publish request, the erasure-coded object and
/// the stored contents, so no stage copies them. Only received segments, and the block that they
/// form, have a scattered_list instead.
struct BlockBody {
  static constexpr std::size_t kListPartBytes = 4 << 20;

  /// Starts with the transaction list; zeros follow up to a page boundary. Empty if scattered_list
  /// is set.
  PageBuffer buffer;
  /// The offset of each transaction's length prefix, followed by the size of the list.
  std::vector<std::uint32_t> offsets{0};
  SharedArray<Hash> transaction_ids;
  std::vector<Hash> chunk_roots;
  std::shared_ptr<const ScatteredList> scattered_list;
  /// Empty, or for each transaction 0 or a sequence number that it has had in the pool log. Only
  /// the body's one reference lookup accesses them, and it takes their memory.
  mutable UninitializedVector<std::uint64_t> log_sequences;

  std::size_t get_transaction_count() const { return offsets.size() - 1; }
  std::size_t get_list_bytes() const { return offsets.back(); }
  ByteSpan get_transaction(std::size_t index) const {
    const std::size_t offset = offsets[index] + kLengthPrefixBytes;
    return {scattered_list ? scattered_list->addresses[index] : buffer.data() + offset,
            offsets[index + 1] - offset};
  }
  /// For a scattered list, the first call makes a copy that lasts as long as the body, and may
  /// throw std::bad_alloc. The functions below avoid that.
  ByteSpan get_list() const;
  /// Fills output with the list's bytes from offset on.
  void copy_list(std::size_t offset, MutableByteSpan output) const;
  /// Passes on the list's bytes [begin, end). A scattered list comes in parts of kListPartBytes,
  /// which have the alignment and the zeros of a PageBuffer and are valid during the call.
  void visit_list(std::size_t begin, std::size_t end,
                  const std::function<void(ByteSpan)>& visit_part) const;
};

/// Invariant: body matches the header's count, byte total and root.
struct Block : SignedHeader {
  BlockBody body;
  /// Optional, and only for diagnostics: when the publish call that supplies the block began.
  std::optional<TimePoint> publish_time;
};

using BlockPtr = std::shared_ptr<const Block>;

}  // namespace blockrelay
