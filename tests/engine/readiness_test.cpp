// Readiness beside orphans, lying peers, lost blocks and minority branches.
#include <gmock/gmock.h>

#include "tests/engine/test_network.h"

namespace blockrelay {
namespace {

/// The parameter is the working set's size.
class ReadinessTest : public testing::TestWithParam<std::size_t>, public TestNetwork {
 protected:
  ReadinessTest() : TestNetwork(GetParam()) {}

  /// The peer holds nothing.
  TestNode& start_lying_peer(std::size_t sync_depth) {
    TestNode& peer = start_withholding_peer({});
    peer.script = [&peer, sync_depth](LinkId link_id, const SyncMessage&) {
      peer.send_sync_message(
          link_id,
          LogEntriesMessage{.subscription_id = 1, .is_log_end = true, .sync_depth = sync_depth});
    };
    return peer;
  }

  bool run_until_unready(const TestNode& node, Duration timeout) {
    return run_until([&] { return !get_status(node).is_ready(); }, timeout);
  }

  TestNode& producer = start_new_node();
};

INSTANTIATE_TEST_SUITE_P(WorkingSet, ReadinessTest, testing::Values(1, kDefaultWorkingSetSize),
                         testing::PrintToStringParamName());

TEST_P(ReadinessTest, HighOrphanLeavesTheNodeReadyWhileItFetchesTheNextBlock) {
  TestNode& node = start_new_node({&producer});
  SignedHeader unknown_parent = *make_chain(1)[0];
  unknown_parent.header.height = 1'000;
  ASSERT_TRUE(run_until_ready(node));
  receive_block(node, make_chain(1, {&unknown_parent, 1})[0]);
  producer.upload_rate = 200e3;
  for (const BlockPtr& block : make_chain(3, {}, 2'000)) {
    publish_block(producer, block);
    EXPECT_FALSE(run_until_unready(node, 5s));
    EXPECT_TRUE(node.has_delivered(block));
  }
}

TEST_P(ReadinessTest, FetchOfTheNextBlockIsACatchUpIfHeldBlocksWaitForIt) {
  const auto chain = make_chain(3, {}, 2'000);
  TestNode& node = start_new_node({&producer});
  ASSERT_TRUE(run_until_ready(node));
  for (const BlockPtr& block : {chain[1], chain[2]}) receive_block(node, block);
  producer.upload_rate = 200e3;
  publish_block(producer, chain[0]);
  ASSERT_TRUE(run_until([&] { return get_status(node).is_catching_up; }));
  ASSERT_TRUE(run_until_ready(node));
  EXPECT_TRUE(node.has_delivered(chain.back()));
}

TEST_P(ReadinessTest, OnePeersFalseReadinessEndsNoCatchUp) {
  // The transfer lasts longer than every timeout.
  const auto chain = make_chain(45, {}, 1'000);
  publish_blocks(producer, chain);
  producer.upload_rate = 100e3;
  TestNode& wiped_peer = start_new_node({&producer});
  TestNode& node = start_new_node({&start_lying_peer(kMaxSyncDepth), &wiped_peer});
  ASSERT_TRUE(run_until_ready(node, 5min));
  EXPECT_EQ(get_status(node).tip.height, chain.size());
}

TEST_P(ReadinessTest, InboundPeersFalseReadinessEndsNoCatchUp) {
  publish_blocks(producer, make_chain(1, {}, 20'000));
  producer.upload_rate = 200e3;
  TestNode& node = start_new_node({&start_new_node({&producer})});
  start_new_node().engine->add_peer(get_time(), {node.get_node_id(), "127.0.0.1", 1});
  ASSERT_TRUE(run_until_ready(node, 2min));
  EXPECT_EQ(get_status(node).peer_count, 2u);
  EXPECT_EQ(get_status(node).tip.height, 1u);
}

TEST_P(ReadinessTest, OnePeersFalseCatchUpDelaysNoStartBesideTwoReadyPeers) {
  EXPECT_TRUE(
      run_until_ready(start_new_node({&producer, &start_new_node(), &start_lying_peer(0)}), 1s));
}

TEST_P(ReadinessTest, OnePeersFalseCatchUpCostsOneTimeoutBesideOneReadyPeer) {
  TestNode& node = start_new_node({&producer, &start_lying_peer(0)});
  for (const BlockPtr& block : make_chain(11)) {
    publish_block(producer, block);
    advance_time(1s);
  }
  EXPECT_EQ(get_status(node).not_ready_reason, "");
}

TEST_P(ReadinessTest, StalledBlockOfAPeerHidesNoCatchUpFromThatPeer) {
  const BlockPtr large_block = make_chain(1, {.key_index = 1})[0];
  TestNode& node = create_node({&producer});
  node.create_assembly = [=](const SignedHeader& header, AssemblyContext context) {
    if (header.block_id == large_block->block_id) throw std::bad_alloc();
    return create_block_assembly(header, std::move(context));
  };
  start_node(node);
  ASSERT_TRUE(run_until_ready(node));
  publish_block(producer, large_block);
  ASSERT_TRUE(run_until([&] { return node.engine->get_counters().released_block_count > 0; }));
  const auto chain = make_chain(20, {}, 2'000);
  producer.upload_rate = 200e3;
  publish_blocks(producer, chain);
  ASSERT_TRUE(run_until([&] { return get_status(node).is_catching_up; }));
  ASSERT_TRUE(run_until([&] { return !get_status(node).is_catching_up; }, 2min));
  EXPECT_GE(get_status(node).tip.height, chain.size() - 1);
}

TEST_P(ReadinessTest, NodeThatExtendsAMinorityBranchIsNotReady) {
  TestNode& node = create_node({&producer});
  const std::vector<Producer> producers = node.config.producers;
  node.config.producers.pop_back();
  producer.config.producers = {producers.back()};
  for (TestNode* restarted_node : {&producer, &node}) start_node(*restarted_node);
  ASSERT_TRUE(run_until_ready(node));
  const auto own_branch = make_chain(20), peer_branch = make_chain(20, {.key_index = 1});
  for (std::size_t index = 0; index < own_branch.size(); ++index) {
    publish_block(node, own_branch[index]);
    publish_block(producer, peer_branch[index]);
    if (index < 5) {
      advance_time(1s);
    } else {
      EXPECT_FALSE(run_until_ready(node, 1s)) << index;
    }
  }
  EXPECT_THAT(get_status(node).not_ready_reason, testing::HasSubstr("update the producer set"));
  node.engine->set_producers(get_time(), producers, [](TimePoint, const std::string&) {});
  EXPECT_TRUE(run_until_delivered(node, peer_branch.back()));
  EXPECT_TRUE(run_until_ready(node, 1s));
}

TEST_P(ReadinessTest, NodeThatFollowsFarBehindAtTheDiskRateIsNotReady) {
  TestNode& node = create_node({&producer});
  node.config.growth_limit = {40 * GrowthLimiter::kBlockOverheadBytes,
                              GrowthLimiter::kBlockOverheadBytes};
  start_node(node);
  ASSERT_TRUE(run_until_ready(node));
  const auto chain = make_chain(500, {}, 1);
  publish_blocks(producer, chain);
  advance_time(5s);  // A moving tip takes two checks: at the first, the node has kept up so far.
  ASSERT_TRUE(run_until_ready(node, 1min));
  EXPECT_GE(get_status(node).tip.height, chain.size() - 1);
}

TEST_P(ReadinessTest, LostBlocksThatThePeersHavePrunedAreReported) {
  const auto chain = make_chain(3);
  TestNode& node = start_new_node({&producer});
  publish_blocks(producer, chain);
  ASSERT_TRUE(run_until_delivered(node, chain.back()));
  prune_blocks(producer, 3);
  node.store.damaged_ids = {chain[0]->block_id, chain[1]->block_id};
  for (const BlockPtr& block : std::span(chain).first(2)) {
    node.engine->report_damaged_block(get_time(), get_block_reference(*block));
  }
  advance_time(11s);
  ASSERT_EQ(get_status(node).warnings.size(), 1u);
  EXPECT_THAT(get_status(node).warnings[0].message, testing::HasSubstr("the 2 held blocks"));
  publish_blocks(node, std::span(chain).first(2));
  EXPECT_TRUE(get_status(node).warnings.empty());
}

TEST_P(ReadinessTest, FrequentBlocksCauseNoStall) {
  TestNode& node = start_new_node({&producer});
  for (const BlockPtr& block : make_chain(100)) {
    publish_block(producer, block);
    advance_time(90ms);
  }
  EXPECT_TRUE(node.warnings.empty());
}

}  // namespace
}  // namespace blockrelay
