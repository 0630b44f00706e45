// The RFC 6962 Merkle tree that commits to a block's transactions.
//
// Leaves and interior nodes have different hash prefixes, and an unpaired node is promoted
// unchanged, so no two transaction lists share a root. That holds only for leaf hashes computed
// from transaction bytes: a hash from a peer could be a node of any level, so the number of such
// hashes must be checked against the header's transaction_count.
#pragma once

#include <algorithm>

#include "base/check.h"
#include "block/block.h"

namespace blockrelay {

/// Precedes the two children in the hash input of an interior node.
constexpr std::uint8_t kInteriorPrefix = 1;

constexpr std::size_t get_chunk_transaction_count(std::size_t transaction_count,
                                                  std::size_t chunk_index) {
  BLOCKRELAY_CHECK(chunk_index < get_chunk_count(transaction_count));
  return std::min(kChunkTransactionCount, transaction_count - chunk_index * kChunkTransactionCount);
}

Hash compute_transaction_id(ByteSpan transaction);

/// Hashes in batches on the calling thread.
void compute_transaction_ids(std::span<const ByteSpan> transactions, std::span<Hash> ids);

/// Returns the root above one level of the tree: a chunk root from the chunk's transaction IDs, or
/// transaction_root from either all transaction IDs or all chunk roots.
Hash compute_merkle_root(std::span<const Hash> nodes);

/// Uses several cores for a large block.
std::vector<Hash> compute_chunk_roots(std::span<const Hash> transaction_ids);

/// Checks both the number of chunk_roots and their root.
[[nodiscard]] bool verify_chunk_roots(const Header& header, std::span<const Hash> chunk_roots);

/// Fills the 16 lanes of the widest hash kernel at every level of the trees.
constexpr std::size_t kMaxBatchChunkCount = 16;
/// Like compute_chunk_roots, on the calling thread and without an allocation.
void compute_chunk_roots_into(std::span<const Hash> transaction_ids, std::span<Hash> chunk_roots);

/// Hashes consecutive transactions into ids. offsets has the position in list of each one's length
/// prefix, followed by the end of the last.
void hash_list_entries(ByteSpan list, std::span<const std::uint32_t> offsets, std::span<Hash> ids);

}  // namespace blockrelay
