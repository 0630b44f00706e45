#include "compact/chunk_tree.h"

#include "block/merkle.h"

namespace blockrelay {
namespace {

/// Returns the lower bit of each pair of sibling nodes that are both in nodes.
constexpr std::uint64_t find_sibling_pairs(std::uint64_t nodes) {
  return nodes & nodes >> 1 & 0x5555'5555'5555'5555;
}

/// Bit i of the result is set if the bits 2i and 2i + 1 of nodes are.
constexpr std::uint64_t find_parents(std::uint64_t nodes) {
  std::uint64_t bits = find_sibling_pairs(nodes);
  bits = (bits | bits >> 1) & 0x3333'3333'3333'3333;
  bits = (bits | bits >> 2) & 0x0f0f'0f0f'0f0f'0f0f;
  bits = (bits | bits >> 4) & 0x00ff'00ff'00ff'00ff;
  bits = (bits | bits >> 8) & 0x0000'ffff'0000'ffff;
  return (bits | bits >> 16) & 0xffff'ffff;
}

/// Returns the interior nodes that leaves determine.
ChunkMask find_determined_nodes(const ChunkMask& leaves) {
  const auto leaf_words = std::bit_cast<ChunkMaskWords>(leaves);
  ChunkMaskWords words{};
  const auto get_word = [&](std::size_t index) {
    return index < words.size() ? words[index] : leaf_words[index - words.size()];
  };
  for (std::size_t index = words.size(); index-- > 0;) {
    words[index] = find_parents(get_word(2 * index)) | find_parents(get_word(2 * index + 1)) << 32;
  }
  // The levels of fewer than 32 nodes have their children in the same word.
  for (std::size_t level_size = 16; level_size > 0; level_size /= 2)
    words[0] |= find_parents(words[0]);
  return std::bit_cast<ChunkMask>(words);
}

/// Returns those of nodes whose parent is not among them.
ChunkMask find_subtree_roots(const ChunkMask& nodes) {
  auto words = std::bit_cast<ChunkMaskWords>(nodes);
  for (std::uint64_t& word : words) word &= ~(3 * find_sibling_pairs(word));
  return std::bit_cast<ChunkMask>(words);
}

struct TreeUpdate {
  /// Not aligned to cache lines, because glibc does not reuse the freed memory of such allocations.
  std::array<Hash, kChunkTransactionCount> interior_nodes;
  ChunkMaskWords new_nodes;
};

/// Writes a pair for each new node in the level of level_size nodes, and returns the output's end.
Sha256Pair* list_new_nodes(const Hash* leaves, TreeUpdate& update, std::size_t level_size,
                           Sha256Pair* output) {
  Hash* const parents = &update.interior_nodes[level_size];
  const Hash* const children =
      2 * level_size == kChunkTransactionCount ? leaves : parents + level_size;
  for (std::size_t first_index = 0; first_index < level_size; first_index += 64) {
    std::uint64_t word = update.new_nodes[(level_size + first_index) / 64];
    if (level_size < 64) word = word >> level_size & ~(UINT64_MAX << level_size);
    for (; word != 0; word &= word - 1) {
      const std::size_t index = first_index + std::countr_zero(word);
      *output++ = {reinterpret_cast<const std::uint8_t*>(children + 2 * index),
                   parents[index].data()};
    }
  }
  return output;
}

}  // namespace

void update_chunk_trees(std::span<ChunkTree* const> trees) {
  const auto updates = std::make_unique_for_overwrite<TreeUpdate[]>(trees.size());
  const auto pairs =
      std::make_unique_for_overwrite<Sha256Pair[]>(trees.size() * kChunkTransactionCount / 2);
  for (std::size_t index = 0; index < trees.size(); ++index) {
    ChunkTree& tree = *trees[index];
    const Hash* root = tree.subtree_roots.data();
    visit_set_bits(find_subtree_roots(tree.known_nodes),
                   [&](std::size_t node) { updates[index].interior_nodes[node] = *root++; });
    const ChunkMask nodes = find_determined_nodes(tree.known_leaves);
    updates[index].new_nodes = std::bit_cast<ChunkMaskWords>(nodes & ~tree.known_nodes);
    tree.known_nodes = nodes;
  }
  for (std::size_t level_size = kChunkTransactionCount / 2; level_size > 0; level_size /= 2) {
    Sha256Pair* end = pairs.get();
    for (std::size_t index = 0; index < trees.size(); ++index) {
      end = list_new_nodes(trees[index]->leaves, updates[index], level_size, end);
    }
    compute_sha256_pairs(kInteriorPrefix, {pairs.get(), end});
  }
  for (std::size_t index = 0; index < trees.size(); ++index) {
    const ChunkMask roots = find_subtree_roots(trees[index]->known_nodes);
    trees[index]->subtree_roots.resize(roots.count());
    Hash* root = trees[index]->subtree_roots.data();
    visit_set_bits(roots, [&](std::size_t node) { *root++ = updates[index].interior_nodes[node]; });
  }
}

}  // namespace blockrelay
