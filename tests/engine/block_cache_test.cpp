#include "index/block_cache.h"

#include <gtest/gtest.h>

namespace blockrelay {
namespace {

struct ImmediateJobRunner : JobRunner {
  void submit_job(Job job) override { job.run(); }
};

TEST(BlockCache, ScatteredBlockExpires10SecondsAfterItIsHeld) {
  ImmediateJobRunner job_runner;
  BlockIndex index({}, /*capacity=*/16);
  BlockCache cache(job_runner, index);
  const auto block = std::make_shared<Block>();
  block->block_id = BlockId{1};
  block->body.scattered_list = std::make_shared<ScatteredList>();
  cache.add_block(block);
  cache.expire_scattered_blocks(TimePoint(0s));
  const BlockEvent event{BlockState::kHeld, block->block_id, {}, 1};
  index.apply_commit({&event, 1}, index.get_totals(), /*are_deliveries_due=*/false);
  for (const Duration time : {20s, 29s, 30s}) {
    EXPECT_EQ(cache.get_block_count(), 1U);
    cache.expire_scattered_blocks(TimePoint(time));
  }
  EXPECT_EQ(cache.get_block_count(), 0U);
}

TEST(BlockCache, PublishTakesALargeParentThatFollowsASmallBlock) {
  ImmediateJobRunner job_runner;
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
