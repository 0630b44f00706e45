#include "compact/chunk_tree.h"

#include <gtest/gtest.h>

#include "block/merkle.h"
#include "tests/support/blocks.h"

namespace blockrelay {
namespace {

TEST(ChunkTree, HasTheMerkleRootAfterAnySequenceOfUpdates) {
  TestRandom random(1);
  const BlockPtr block =
      make_test_block(make_random_transactions(random, kChunkTransactionCount, 8, 9));
  for (const std::size_t leaves_per_update : {1, 7, 100, 700, 10'000}) {
    std::array<Hash, kChunkTransactionCount> leaves{};
    ChunkTree tree{leaves.data()};
    while (!tree.known_leaves.all()) {
      for (std::size_t count = 0; count < leaves_per_update; ++count) {
        const std::size_t index = random() % leaves.size();
        leaves[index] = block->body.transaction_ids[index];
        tree.known_leaves[index] = true;
      }
      update_chunk_trees(std::array{&tree});
    }
    ASSERT_EQ(tree.subtree_roots.size(), 1U);
    EXPECT_EQ(tree.subtree_roots[0], block->header.transaction_root) << leaves_per_update;
  }
}

}  // namespace
}  // namespace blockrelay
