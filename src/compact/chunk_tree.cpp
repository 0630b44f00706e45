#include "compact/chunk_tree.h"

#include "block/merkle.h"

namespace blockrelay {
namespace {

bool is_node_known(const ChunkTree& tree, std::size_t node_index) {
  return node_index < kChunkTransactionCount
             ? tree.known_interior_nodes[node_index]
             : tree.known_leaves[node_index - kChunkTransactionCount];
}

}  // namespace

void update_chunk_trees(std::span<ChunkTree* const> trees) {
  std::vector<Hash> batch;
  std::vector<Hash*> parents;
  batch.reserve(trees.size() * kChunkTransactionCount);
  for (std::size_t level_size = kChunkTransactionCount / 2; level_size > 0; level_size /= 2) {
    batch.clear();
    parents.clear();
    for (ChunkTree* tree : trees) {
      for (std::size_t index = level_size; index < 2 * level_size; ++index) {
        if (tree->known_interior_nodes[index] || !is_node_known(*tree, 2 * index) ||
            !is_node_known(*tree, 2 * index + 1)) {
          continue;
        }
        batch.push_back(tree->nodes[2 * index]);
        batch.push_back(tree->nodes[2 * index + 1]);
        parents.push_back(&tree->nodes[index]);
        tree->known_interior_nodes[index] = true;
      }
    }
    compute_sha256_pairs(kInteriorPrefix, batch, std::span(batch).first(parents.size()));
    for (std::size_t index = 0; index < parents.size(); ++index) *parents[index] = batch[index];
  }
}

}  // namespace blockrelay
