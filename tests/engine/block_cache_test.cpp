#include "index/block_cache.h"

#include <gtest/gtest.h>

namespace blockrelay {
namespace {

TEST(BlockCache, PublishTakesALargeParentThatFollowsASmallBlock) {
  struct : JobRunner {
    void submit_job(Job job) override { job.run(); }
  } job_runner;
  BlockIndex index({}, /*capacity=*/16);
  BlockCache cache(job_runner, index);
  BlockId parent_id{};
  for (std::uint8_t height = 1; const std::uint64_t byte_count : {33'000'000, 130'000'000}) {
    const auto block = std::make_shared<Block>();
    block->header = {.height = height, .parent_id = parent_id, .transaction_bytes = byte_count};
    block->block_id = BlockId{height};
    const BlockEvent event{BlockState::kHeld, block->block_id, parent_id, height++};
    index.apply_commit({&event, 1}, index.get_totals(), /*are_deliveries_due=*/false);
    cache.add_block(block);
    parent_id = block->block_id;
  }
  EXPECT_EQ(cache.take_ancestor(parent_id)->block_id, parent_id);
  EXPECT_EQ(cache.get_block_count(), 0U);
}

}  // namespace
}  // namespace blockrelay
