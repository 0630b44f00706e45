// The transactions of one chunk, as the fetch protocol exchanges them.
#pragma once

#include <bitset>

#include "block/block.h"

namespace blockrelay {

/// Bit i selects transaction i of a chunk.
using ChunkMask = std::bitset<kChunkTransactionCount>;
/// The representation of a ChunkMask, least significant word first.
using ChunkMaskWords = std::array<std::uint64_t, kChunkTransactionCount / 64>;

/// Calls visit with the index of each set bit, in ascending order.
template <typename Visitor>
void visit_set_bits(const ChunkMask& mask, Visitor&& visit) {
  std::size_t first_index = 0;
  for (std::uint64_t word : std::bit_cast<ChunkMaskWords>(mask)) {
    for (; word != 0; word &= word - 1) visit(first_index + std::countr_zero(word));
    first_index += 64;
  }
}

/// Returns the mask of every transaction of a chunk.
ChunkMask get_full_chunk_mask(std::size_t transaction_count, std::size_t chunk_index);

/// Some or all transactions of a chunk. The referenced memory is immutable while owner exists.
struct ChunkContents {
  std::shared_ptr<const void> owner;
  /// Indexed within the chunk. An entry that is empty or beyond the end is absent.
  std::vector<ByteSpan> transactions;
  /// The IDs of all transactions of a verified chunk, or empty if they are not cached.
  std::span<const Hash> ids;
  /// The supplier has verified the whole chunk. Otherwise the entries may include false matches.
  bool is_verified = false;

  /// Returns the mask of the entries that are not absent.
  ChunkMask get_mask() const;
  std::size_t get_byte_count() const;
};

ChunkContents get_block_chunk(const BlockPtr& block, std::size_t chunk_index);
/// chunk_list is a verified chunk's part of the transaction list. Throws InputError.
ChunkContents parse_verified_chunk(const SharedBytes& chunk_list);

}  // namespace blockrelay
