// The backpressure on publish calls.
#include "engine/publish_window.h"

#include <gtest/gtest.h>

#include "tests/engine/test_network.h"

namespace blockrelay {
namespace {

struct PublishWindowTest : testing::Test {
  static constexpr double kUplinkRate = 16e6;

  /// Returns the number of added blocks.
  std::size_t fill_window(std::uint64_t block_bytes) {
    header.transaction_bytes = block_bytes;
    std::size_t block_count = 0;
    for (; window.has_capacity(header); ++block_count) {
      ++header.height;
      window.add_block(now, header);
    }
    return block_count;
  }

  TimePoint now{1h};
  Header header{.height = 100};
  PublishWindow window{/*tip_height=*/100};
};

TEST_F(PublishWindowTest, LimitsBytesAndBlocks) {
  for (const auto& [block_bytes, expected_count] :
       {std::pair{1'000u, 24u}, {32'000'000u, 6u}, {512'000'000u, 3u}}) {
    EXPECT_EQ(fill_window(block_bytes), expected_count);
    window.release_blocks(now, {header.height}, kUplinkRate);
    EXPECT_TRUE(window.is_empty());
  }
}

TEST_F(PublishWindowTest, HalfOfThePeersReleaseABlock) {
  fill_window(32'000'000);
  window.release_blocks(now, {100, 100, 100, UINT64_MAX}, kUplinkRate);
  EXPECT_EQ(fill_window(32'000'000), 0u);
  window.release_blocks(now, {100, 100, 102, 103}, kUplinkRate);
  EXPECT_EQ(fill_window(32'000'000), 2u);
}

TEST_F(PublishWindowTest, IgnoresPeersThatWereBehindAtTheStart) {
  fill_window(32'000'000);
  window.release_blocks(now, {5, 6, 7, 101}, kUplinkRate);
  EXPECT_EQ(fill_window(32'000'000), 1u);
}

TEST_F(PublishWindowTest, StoppedPeersCostOneTimeout) {
  fill_window(32'000'000);
  window.release_blocks(now += 4'900ms, {100, 100}, kUplinkRate);
  EXPECT_EQ(fill_window(32'000'000), 0u);
  for (int count = 0; count < 3; ++count) {
    window.release_blocks(now += 200ms, {100, 100}, kUplinkRate);
    EXPECT_EQ(fill_window(32'000'000), 6u);
  }
}

TEST(AssumedPool, IncludesTheBlocksOfTheLastSeconds) {
  TestNetwork network;
  TestNode& node = network.start_new_node();
  node.pool = {make_block_segment(network.make_chain(1, {}, 200)[0])};
  const auto& get_count = node.producer_context.get_pool_transaction_count;
  network.publish_blocks(node, network.make_chain(5, {}, 100));
  EXPECT_EQ(get_count(), 700u);
  network.publish_blocks(node, network.make_chain(30, {}, 100));
  EXPECT_EQ(get_count(), 8 * 200u);
  network.advance_time(60s);
  EXPECT_EQ(get_count(), 200u);
}

TEST(TurnNotice, AnEmptyDraftGivesOneThatPeersCanVerify) {
  TestNetwork network;
  TestNode& node = network.start_new_node();
  node.engine->create_draft(network.get_time(), /*height=*/2, std::nullopt);
  ASSERT_EQ(node.notices.size(), 1U);
  TurnNotice notice = node.notices[0];
  EXPECT_EQ(notice.height, 2U);
  const auto& verify_notice = network.start_new_node().producer_context.verify_notice;
  EXPECT_TRUE(verify_notice(notice));
  ++notice.height;
  EXPECT_FALSE(verify_notice(notice));
}

TEST(Preannouncement, NeedsALargeWholeListAtTheTipAndSignsNoHeaderOfTheChain) {
  TestNetwork network;
  TestNode& node = network.start_new_node();
  const BlockPtr parent = network.make_chain(1)[0];
  network.publish_block(node, parent);
  network.advance_time(1s);
  const auto preannounce_block = [&](const BlockId& parent_id, std::size_t list_bytes) {
    node.engine->preannounce_block(network.get_time(), parent_id, list_bytes);
  };
  preannounce_block(parent->header.parent_id, 32'000'000);
  preannounce_block(parent->block_id, 1'000'000);
  preannounce_block(parent->block_id, kMaxWholeListBytes + 1);
  EXPECT_TRUE(node.preannounced_headers.empty());
  preannounce_block(parent->block_id, 32'000'000);
  ASSERT_EQ(node.preannounced_headers.size(), 1U);
  const SignedHeader& header = node.preannounced_headers[0];
  EXPECT_TRUE(verify_header_signature(header));
  EXPECT_NE(header.header.chain_id, parent->header.chain_id);
  EXPECT_EQ(header.header.height, 2U);
  EXPECT_EQ(header.header.get_list_bytes(), 32'000'000U);
}

struct BackpressureTest : testing::Test, TestNetwork {
  /// The peer's disk holds up its deliveries, so the last block of chain waits.
  BackpressureTest() {
    peer.write_duration = 1s;
    advance_time(1s);
    publish_blocks(producer, std::span(chain).first(PublishWindow::kMaxBlockCount));
    producer.engine->publish_block(
        get_time(), chain.back(), {},
        [this](TimePoint, const PublishResult& value) { result = value; });
    advance_time(200ms);
  }

  bool run_until_answered() {
    return run_until([&] { return result.has_value(); });
  }

  TestNode& peer = start_new_node();
  TestNode& producer = start_new_node({&peer});
  const std::vector<BlockPtr> chain = make_chain(PublishWindow::kMaxBlockCount + 1);
  std::optional<PublishResult> result;
};

TEST_F(BackpressureTest, CallWaitsUntilThePeerDeliversTheOldestBlock) {
  EXPECT_FALSE(result);
  EXPECT_EQ(producer.streamed_ids.size(), PublishWindow::kMaxBlockCount);
  ASSERT_TRUE(run_until_answered());
  EXPECT_TRUE(peer.has_delivered(chain.front()));
  EXPECT_EQ(result->storage_error, "");
  EXPECT_TRUE(result->is_new);
  EXPECT_EQ(producer.streamed_ids.back(), chain.back()->block_id);
}

TEST_F(BackpressureTest, CallIsRefusedAfterALongWait) {
  producer.upload_rate = 10;  // The oldest block's timeout becomes a minute.
  peer.store.failure = MemoryStore::Failure::kWrite;
  EXPECT_TRUE(run_until([&] { return result.has_value(); }, 21s));
  EXPECT_TRUE(result.value().is_overloaded);
  EXPECT_FALSE(producer.store.inspect_entry(chain.back()->block_id));
}

TEST_F(BackpressureTest, CallContinuesWhenTheLastPeerLeaves) {
  stop_node(peer);
  EXPECT_TRUE(run_until_delivered(producer, chain.back(), 50ms));
}

TEST_F(BackpressureTest, WaitingBlockIsCheckedAgainAfterADecision) {
  ASSERT_EQ(set_rejected(producer, chain[chain.size() - 2]), DecisionResult::Status::kSuccess);
  ASSERT_TRUE(run_until_answered());
  EXPECT_TRUE(result->requires_repetition);
  EXPECT_FALSE(producer.store.inspect_entry(chain.back()->block_id));
}

}  // namespace
}  // namespace blockrelay
