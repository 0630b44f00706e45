// Incremental hashing of chunks, so that little of it remains after the last transaction arrives.
#pragma once

#include "compact/chunk_contents.h"

namespace blockrelay {

/// The Merkle tree of a chunk with kChunkTransactionCount leaves, some of which may be unknown.
/// Zero bytes are an empty tree.
struct ChunkTree {
  static constexpr std::size_t kRootIndex = 1;

  /// The children of node i are 2i and 2i + 1.
  std::array<Hash, 2 * kChunkTransactionCount> nodes;
  ChunkMask known_leaves;
  /// Indexed like nodes.
  std::bitset<kChunkTransactionCount> known_interior_nodes;

  std::span<Hash> get_leaves() { return std::span(nodes).subspan(kChunkTransactionCount); }
};

/// Computes every unknown node whose descendants are known. Each level of all trees is one batch.
void update_chunk_trees(std::span<ChunkTree* const> trees);

}  // namespace blockrelay
