// A producer fills the disk only at its GrowthLimit, and that limit stops no valid block.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "engine/holder_client.h"
#include "tests/engine/test_network.h"

namespace blockrelay {
namespace {

/// Producer 1 is faulty. The parameter is the working set's size.
class GrowthLimitTest : public testing::TestWithParam<std::size_t>, public TestNetwork {
 protected:
  static constexpr std::uint64_t kChargeBytes = GrowthLimiter::kBlockOverheadBytes;
  static constexpr std::size_t kBurstCount = 10;
  /// The burst, and the downloads that were in progress at its end.
  static constexpr std::size_t kMaxInitialCount = kBurstCount + ProducerBudget::kMaxBlockCount;

  GrowthLimitTest() : TestNetwork(GetParam()) {}

  void start_limited_node(double blocks_per_s) {
    node.config.growth_limit = {static_cast<std::uint64_t>(blocks_per_s * kChargeBytes),
                                kBurstCount * kChargeBytes};
    start_node(node);
    EXPECT_TRUE(run_until_ready(node));
  }

  std::vector<BlockPtr> publish_chain(std::size_t block_count, const TestBlockOptions& options) {
    std::vector<BlockPtr> blocks = make_chain(block_count, options, 1);
    publish_blocks(peer, blocks);
    return blocks;
  }

  void publish_faulty_competitors(std::size_t block_count) {
    for (std::size_t index = 0; index < block_count; ++index) publish_chain(1, {.key_index = 1});
    advance_time(1s);
  }

  bool run_until_complete(Duration timeout) {
    return run_until([&] { return node.store.blocks.size() == peer.store.blocks.size(); }, timeout);
  }

  TestNode& peer = start_new_node();
  TestNode& node = create_node({&peer});
};

INSTANTIATE_TEST_SUITE_P(WorkingSet, GrowthLimitTest, testing::Values(1, kDefaultWorkingSetSize),
                         testing::PrintToStringParamName());

TEST_P(GrowthLimitTest, TipGrowsAtTheRateAndCompletesWithoutAnOperator) {
  start_limited_node(/*blocks_per_s=*/2);
  publish_chain(300, {.key_index = 1});
  for (std::size_t elapsed_s = 10; elapsed_s <= 60; elapsed_s += 10) {
    advance_time(9s);
    EXPECT_LE(node.store.blocks.size(), kMaxInitialCount + 2 * elapsed_s);
    advance_time(1s);
  }
  EXPECT_GT(get_status(node).delayed_block_count, 0u);
  for (const auto& warning : node.warnings) EXPECT_EQ(warning.kind, WarningKind::kStorageBudget);
  EXPECT_THAT(node.warnings.at(0).message, testing::HasSubstr("max_producer_bytes_per_s"));
  EXPECT_TRUE(run_until_complete(90s));
  advance_time(1s);
  EXPECT_TRUE(get_status(node).warnings.empty());
}

TEST_P(GrowthLimitTest, RejectionEndsTheDelayAtOnce) {
  start_limited_node(/*blocks_per_s=*/0.01);
  const auto invalid_blocks = publish_chain(kBurstCount + 1, {.key_index = 1});
  ASSERT_TRUE(run_until_complete(1s));
  const BlockPtr block = publish_chain(1, {.key_index = 1})[0];
  EXPECT_FALSE(run_until_delivered(node, block));
  EXPECT_EQ(get_status(node).not_ready_reason, "");
  set_rejected(node, invalid_blocks[0]);
  EXPECT_TRUE(run_until_delivered(node, block, 1s));
}

TEST_P(GrowthLimitTest, DelayedBlocksHideNoLaterBlockAndAreNotForgotten) {
  start_limited_node(/*blocks_per_s=*/5);
  const TimePoint start_time = get_time();
  publish_faulty_competitors(HolderClient::kRetainedEntryCount + 2 * kMaxInitialCount);
  EXPECT_TRUE(run_until_delivered(node, publish_chain(3, {}).back(), 2s));
  EXPECT_GT(get_status(node).delayed_block_count, 0u);
  EXPECT_LE(node.store.blocks.size(),
            3 + kMaxInitialCount + 5 * to_seconds(get_time() - start_time));
  EXPECT_TRUE(run_until_complete(200s));
}

TEST_P(GrowthLimitTest, BacklogBeyondTheLogCreditArrivesAtTheRateAndStaysReported) {
  constexpr std::size_t kBlockCount = 3 * kMaxLogCredit, kBlocksPerSecond = 40;
  start_limited_node(kBlocksPerSecond);
  publish_chain(kBlockCount, {.key_index = 1});
  const TimePoint deadline = get_time() + from_seconds(1.2 * kBlockCount / kBlocksPerSecond);
  advance_time(2s);
  while (node.store.blocks.size() < kBlockCount - kMaxLogCredit && get_time() < deadline) {
    ASSERT_THAT(
        get_status(node).warnings,
        testing::ElementsAre(testing::Field(&OperatorWarning::kind, WarningKind::kStorageBudget)));
    advance_time(300ms);
  }
  EXPECT_GT(get_status(node).tip.height, node.store.blocks.size() / 2);
  EXPECT_TRUE(run_until_complete(deadline - get_time()));
  advance_time(1s);
  EXPECT_TRUE(get_status(node).warnings.empty());
  const auto is_reading_log = [&] {
    return !node.engine->get_connected_peers().at(0).is_synchronised;
  };
  EXPECT_FALSE(run_until(is_reading_log, 40s));
}

TEST_P(GrowthLimitTest, BacklogBeyondTheLogCreditArrivesInOrder) {
  start_limited_node(/*blocks_per_s=*/150);
  publish_chain(4 * kMaxLogCredit, {.key_index = 1});
  std::uint64_t max_waiting_count = 0;
  ASSERT_TRUE(run_until(
      [&] {
        max_waiting_count = std::max(max_waiting_count, node.store.get_totals().waiting_count);
        return node.store.blocks.size() == peer.store.blocks.size();
      },
      60s));
  EXPECT_LE(max_waiting_count, ProducerBudget::kMaxBlockCount);
}

// Expected to fail: journal/bug-branch-beyond-both-allowances.md.
TEST_P(GrowthLimitTest, BranchBeyondBothQuotasDoesNotDelayACorrectProducer) {
  start_limited_node(/*blocks_per_s=*/0.001);
  const auto branch = publish_chain(4 * kMaxInitialCount, {.key_index = 1});
  const BlockPtr block = publish_chain(1, {branch.back().get()})[0];
  const bool is_delivered = run_until_delivered(node, block, 10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_delivered), "is_delivered");
}

TEST_P(GrowthLimitTest, BacklogDoesNotSlowAnotherLimitedProducer) {
  start_limited_node(/*blocks_per_s=*/20);
  publish_faulty_competitors(2 * kMaxLogCredit);
  const BlockPtr block = publish_chain(200, {}).back();
  publish_faulty_competitors(kMaxLogCredit);
  EXPECT_TRUE(run_until_delivered(node, block, 11s));
}

TEST_P(GrowthLimitTest, LimitedProducerCannotStopTheChainThatBuildsOnItsBlocks) {
  start_limited_node(/*blocks_per_s=*/0.001);
  // These make the node skip the winning blocks in the peer's log.
  publish_faulty_competitors(HolderClient::kRetainedEntryCount + 2 * kMaxInitialCount);
  const auto winning_blocks = publish_chain(3, {.key_index = 1});
  publish_faulty_competitors(1);
  ASSERT_FALSE(node.has_delivered(winning_blocks[0]));
  EXPECT_TRUE(run_until_delivered(node, publish_chain(2, {winning_blocks.back().get()}).back()));
}

TEST_P(GrowthLimitTest, BlockThatWasHeldBeforeARestartIsChargedForItsAncestors) {
  start_limited_node(/*blocks_per_s=*/0.001);
  const auto winning_blocks = make_chain(2, {.key_index = 1});
  const BlockPtr child = make_chain(1, {winning_blocks.back().get()})[0];
  receive_headers(node, winning_blocks);
  receive_block(node, child);
  ASSERT_TRUE(node.has_state(child, BlockState::kHeld));
  start_limited_node(/*blocks_per_s=*/0.001);
  publish_faulty_competitors(2 * kMaxInitialCount);
  publish_blocks(peer, winning_blocks);
  EXPECT_TRUE(run_until_delivered(node, child));
}

TEST_P(GrowthLimitTest, ProducerIsChargedForEachBranchThatItBuildsOn) {
  start_limited_node(/*blocks_per_s=*/0.001);
  const std::array branches{make_chain(2, {.key_index = 1}), make_chain(2, {.key_index = 1})};
  std::vector<BlockPtr> children;
  for (const auto& branch : branches) {
    children.push_back(make_chain(1, {branch.back().get()})[0]);
    receive_headers(node, branch);
    receive_block(node, children.back());
    ASSERT_TRUE(node.has_state(children.back(), BlockState::kHeld));
  }
  start_limited_node(/*blocks_per_s=*/0.001);
  publish_faulty_competitors(2 * kMaxInitialCount);
  for (const auto& branch : branches) publish_blocks(peer, branch);
  for (const BlockPtr& child : children) EXPECT_TRUE(run_until_delivered(node, child));
}

TEST_P(GrowthLimitTest, FloodIsLimitedAfterARestart) {
  publish_faulty_competitors(1);
  start_limited_node(/*blocks_per_s=*/0.001);
  publish_faulty_competitors(5 * kMaxInitialCount);
  start_limited_node(/*blocks_per_s=*/0.001);
  advance_time(20s);
  EXPECT_LE(node.store.blocks.size(), 2 * kMaxInitialCount);
}

TEST_P(GrowthLimitTest, RestartPermitsNoNewBurst) {
  start_limited_node(/*blocks_per_s=*/0.001);
  publish_chain(5 * kMaxInitialCount, {.key_index = 1});
  advance_time(5s);
  const std::size_t block_count = node.store.blocks.size();
  for (int count = 0; count < 3; ++count) {
    start_node(node);
    advance_time(20s);
    EXPECT_EQ(node.store.blocks.size(), block_count);
  }
  EXPECT_TRUE(run_until_delivered(node, publish_chain(1, {})[0]));
  node.config.growth_limit.burst_bytes *= 100;
  start_node(node);
  EXPECT_TRUE(run_until_complete(5s));
}

TEST_P(GrowthLimitTest, RefusedDescendantsUseTheHeaderQuota) {
  constexpr std::size_t kHeaderCount = kBurstCount * kChargeBytes / GrowthLimiter::kHeaderBytes;
  start_limited_node(/*blocks_per_s=*/0.0001);
  const BlockPtr rejected_block = publish_chain(1, {})[0];
  ASSERT_TRUE(run_until_delivered(node, rejected_block));
  set_rejected(node, rejected_block);
  const auto branch = publish_chain(2 * kHeaderCount, {rejected_block.get(), 1});
  advance_time(40s);
  EXPECT_EQ(node.store.get_totals().max_refused_height, branch[kHeaderCount]->header.height);
  start_limited_node(/*blocks_per_s=*/0.001);  // No cursor has passed the others.
  const std::size_t write_count = node.store.write_count;
  publish_chain(1, {branch.back().get()});
  advance_time(1s);
  EXPECT_EQ(node.store.write_count, write_count);
}

TEST_P(GrowthLimitTest, CatchUpWithForksIgnoresTheBurstLimit) {
  std::vector<BlockPtr> chain = publish_chain(1, {});
  for (int count = 0; count < 60; ++count) {
    publish_chain(1, {chain.back().get()});
    chain = publish_chain(5, {chain.back().get()});
  }
  start_limited_node(/*blocks_per_s=*/0.001);
  EXPECT_TRUE(run_until_complete(1s));
  EXPECT_TRUE(run_until_delivered(node, publish_chain(1, {chain.back().get()})[0], 1s));
  EXPECT_TRUE(node.warnings.empty());
}

TEST_P(GrowthLimitTest, StaleFirstPeerDoesNotEndTheCatchUp) {
  publish_chain(3 * kMaxInitialCount, {});
  stop_node(peer);
  const TestNode& stale_peer = start_new_node();
  TestNode& new_node = create_node({&stale_peer, &peer});
  new_node.config.growth_limit = {1, kBurstCount * kChargeBytes};
  start_node(new_node);
  advance_time(1s);
  start_node(peer);
  advance_time(9s);
  EXPECT_EQ(new_node.store.blocks.size(), peer.store.blocks.size());
}

TEST_P(GrowthLimitTest, PrunedChainMayExceedTheRate) {
  node.config.retain_height_count = 3;
  start_limited_node(/*blocks_per_s=*/0.001);
  for (const BlockPtr& block : make_chain(3 * kBurstCount)) {
    publish_block(peer, block);
    ASSERT_TRUE(run_until_delivered(node, block, 1s));
    set_head(node, block, block);
  }
}

TEST_P(GrowthLimitTest, BurstLeavesRoomOnASmallDisk) {
  node.store.capacity_bytes = 10 * kChargeBytes;
  node.config.growth_limit.bytes_per_s = 1;
  start_node(node);
  ASSERT_TRUE(run_until_ready(node));
  for (int count = 0; count < 12; ++count) publish_faulty_competitors(10);
  EXPECT_EQ(node.store.blocks.size(), 90u);
  EXPECT_TRUE(run_until_delivered(node, publish_chain(1, {})[0]));
  node.store.capacity_bytes *= 2;
  EXPECT_TRUE(run_until_complete(2s));
}

TEST(GrowthLimiter, DefaultsAdmitAnyRateUntilTheDiskIsNearlyFull) {
  constexpr double kDiskBytes = 8e12;
  ProducerUsage usage;
  GrowthLimiter limiter({}, [&](const PublicKey&) { return usage; });
  limiter.finish_catch_up();
  TimePoint now{1h};
  const auto count_admitted_blocks = [&](int max_count, std::int64_t bytes, Duration interval) {
    int count = 0;
    for (; count < max_count && !limiter.is_limited({}); ++count) {
      limiter.begin_save(now, {}, {});
      usage = {usage.block_count + 1, usage.list_bytes + bytes};
      limiter.set_available_bytes(kDiskBytes - usage.list_bytes);
      limiter.update_levels(now += interval, {});
    }
    return count;
  };
  EXPECT_EQ(count_admitted_blocks(1'440, 32'600'000, 0s), 1'440);
  EXPECT_EQ(count_admitted_blocks(10'000, 512 << 20, 60s), 10'000);
  const double free_bytes = kDiskBytes - usage.list_bytes;
  EXPECT_LT(count_admitted_blocks(100'000, 32'600'000, 200ms), 100'000);
  EXPECT_NEAR((kDiskBytes - usage.list_bytes) / free_bytes, 0.1, 0.01);
}

TEST(GrowthLimiter, RestartsDoNotLimitAProducerWithinItsRate) {
  constexpr std::uint64_t kChargeBytes = GrowthLimiter::kBlockOverheadBytes;
  ProducerUsage usage;
  Bytes record;
  TimePoint now{1h};
  for (int start_count = 0; start_count < 100; ++start_count) {
    GrowthLimiter limiter({2 * kChargeBytes, 160 * kChargeBytes},
                          [&](const PublicKey&) { return usage; });
    limiter.load_record(now, record);
    limiter.finish_catch_up();
    limiter.begin_save(now, {}, {});
    usage.block_count += start_count == 0 ? 40 : 2;
    for (const Duration interval : {0s, 1s}) {
      limiter.update_levels(now += interval, {});
      ASSERT_FALSE(limiter.is_limited({})) << start_count;
      record = limiter.poll_record().value_or(record);
    }
  }
}

}  // namespace
}  // namespace blockrelay
