// Incremental hashing of chunks, so that little of it remains after the last transaction arrives.
#pragma once

#include "compact/chunk_contents.h"

namespace blockrelay {

/// The Merkle tree of a chunk with kChunkTransactionCount leaves, some of which may be unknown.
struct ChunkTree {
  /// Of two sibling nodes, at most one is a subtree root.
  static constexpr std::size_t kMaxRootCount = kChunkTransactionCount / 4;

  const Hash* leaves = nullptr;
  /// Only grows.
  ChunkMask known_leaves;
  /// The interior nodes that have been computed. The root is node 1, and the children of node i are
  /// 2i and 2i + 1.
  ChunkMask known_nodes;
  /// The known nodes whose parent is unknown, in that order. A complete tree has only its root.
  UninitializedVector<Hash> subtree_roots;
};

/// Computes every further node whose leaves are known. Each level of all trees is one batch.
void update_chunk_trees(std::span<ChunkTree* const> trees);

}  // namespace blockrelay
