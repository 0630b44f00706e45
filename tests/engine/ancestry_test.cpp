// A descendant of a rejected block is never held, and an orphan of an earlier release is deleted
// once the node can get the headers between.
#include <gtest/gtest.h>

#include <array>

#include "tests/engine/test_network.h"

namespace blockrelay {
namespace {

/// The parameters are the working set's size and the peer's wire version. The node has chain and
/// the first block of branch.
class AncestryTest : public testing::TestWithParam<std::tuple<std::size_t, int>>,
                     public TestNetwork {
 protected:
  AncestryTest() : TestNetwork(std::get<0>(GetParam())) {
    peer.wire_version = std::get<1>(GetParam());
    publish_blocks(peer, chain);
    publish_block(peer, branch[0]);
    publish_blocks(node, chain);
    publish_block(node, branch[0]);
  }

  void connect_to(const TestNode& other) {
    node.engine->add_peer(get_time(), {other.get_node_id(), "127.0.0.1", 1});
  }

  bool is_rejected(const BlockPtr& block) const {
    const std::optional<StoredBlock> entry = node.store.inspect_entry(block->block_id);
    return entry && entry->availability == Availability::kRejected;
  }

  TestNode& peer = start_new_node();
  TestNode& node = start_new_node();
  const std::vector<BlockPtr> chain = make_chain(8);
  const std::vector<BlockPtr> branch = make_chain(12, {chain[0].get(), 1});
};

INSTANTIATE_TEST_SUITE_P(WorkingSetAndWireVersion, AncestryTest,
                         testing::Values(std::tuple(1, 3), std::tuple(kDefaultWorkingSetSize, 3),
                                         std::tuple(kDefaultWorkingSetSize, 2)));

TEST_P(AncestryTest, DescendantThatOvertakesItsAncestorsIsNotHeld) {
  set_rejected(node, branch[0]);
  publish_blocks(peer, branch);
  const std::size_t event_count = node.store.events.size();
  receive_block(node, branch.back());
  connect_to(peer);
  advance_time(10s);
  EXPECT_EQ(node.store.events.size(), event_count);
  EXPECT_TRUE(is_rejected(branch.back()));
}

TEST_P(AncestryTest, HeadersBelowThePruneHeightConnectADescendant) {
  set_rejected(node, branch[0]);
  prune_blocks(node, 8);
  publish_blocks(peer, branch);
  const std::size_t event_count = node.store.events.size();
  connect_to(peer);
  advance_time(10s);
  EXPECT_EQ(node.store.events.size(), event_count);
  EXPECT_TRUE(is_rejected(branch.back()));

  set_rejected(node, branch[0], false);
  wait_for_decision(std::bind_front(&Engine::lower_prune_height, node.engine.get(), get_time(), 0));
  EXPECT_TRUE(run_until_delivered(node, branch.back()));
}

TEST_P(AncestryTest, PeerThatConnectsDuringASearchIsQueried) {
  set_rejected(node, branch[0]);
  prune_blocks(node, 8);
  publish_blocks(peer, std::span(branch).first(6));
  const std::size_t event_count = node.store.events.size();
  TestNode& orphan_holder = start_new_node();
  hold_orphans(orphan_holder, {&branch[6], 1});
  connect_to(orphan_holder);
  advance_time(1s);
  connect_to(peer);
  advance_time(10s);
  EXPECT_EQ(node.store.events.size(), event_count);
  EXPECT_TRUE(is_rejected(branch[6]));
}

TEST_P(AncestryTest, PeerThatConnectsAfterASearchIsQueried) {
  set_rejected(node, branch[0]);
  prune_blocks(node, 8);
  publish_blocks(peer, std::span(branch).first(6));
  TestNode& orphan_holder = start_new_node();
  hold_orphans(orphan_holder, {&branch[6], 1});
  node.write_duration = 3s;
  connect_to(orphan_holder);
  advance_time(4s);
  connect_to(peer);
  EXPECT_TRUE(run_until([&] { return is_rejected(branch[6]); }, 6s));
}

TEST_P(AncestryTest, RejectionReachesHeldOrphansBeforeItsAnswer) {
  set_head(node, chain.back(), chain.back());
  publish_blocks(peer, branch);
  connect_to(peer);
  advance_time(10s);
  ASSERT_TRUE(node.has_state(branch.back(), BlockState::kHeld));
  set_rejected(node, branch[0]);
  EXPECT_TRUE(is_rejected(branch.back()));
}

TEST_P(AncestryTest, RejectionReachesOrphansAboveSeveralGapsBeforeItsAnswer) {
  // Finality leaves a gap of four blocks below this one, and of one block above it.
  hold_orphans(node, {&branch[5], 1});
  set_head(node, chain.back(), chain.back());
  publish_blocks(peer, branch);
  connect_to(peer);
  advance_time(10s);
  ASSERT_TRUE(node.has_state(branch.back(), BlockState::kHeld));
  set_rejected(node, branch[0]);
  for (const std::size_t index : {5, 11}) EXPECT_TRUE(is_rejected(branch[index])) << index;
}

TEST_P(AncestryTest, HeldOrphanIsRejectedOnceAPeerHasTheHeaders) {
  hold_orphans(node, {&branch.back(), 1});
  prune_blocks(node, 9);
  set_rejected(node, branch[0]);
  start_node(node);
  advance_time(40s);
  ASSERT_FALSE(is_rejected(branch.back()));
  publish_blocks(peer, std::span(branch).first(branch.size() - 1));
  connect_to(peer);
  EXPECT_TRUE(run_until([&] { return !node.store.blocks.contains(branch.back()->block_id); }));
}

TEST_P(AncestryTest, RejectionReachesHundredsOfOrphans) {
  std::vector<BlockPtr> orphans;
  publish_blocks(peer, std::span(branch).first(6));
  for (int count = 0; count < 600; ++count) {
    const auto blocks = make_chain(2, {branch[5].get(), 1}, 1);
    publish_block(peer, blocks[0]);
    orphans.push_back(blocks[1]);
  }
  hold_orphans(node, orphans);
  prune_blocks(node, 9);
  connect_to(peer);
  advance_time(2s);
  set_rejected(node, branch[0]);
  advance_time(30s);
  EXPECT_EQ(std::ranges::count_if(orphans, [&](const auto& block) { return is_rejected(block); }),
            600);
}

TEST_P(AncestryTest, FailedSearchesAreRepeatedForHundredsOfOrphans) {
  std::vector<BlockPtr> orphans;
  for (int count = 0; count < 520; ++count) {
    const auto blocks = make_chain(2, {branch[0].get(), 1}, 1);
    publish_block(peer, blocks[0]);
    orphans.push_back(blocks[1]);
  }
  hold_orphans(node, orphans);
  prune_blocks(node, 4);
  set_rejected(node, branch[0]);
  advance_time(10s);
  connect_to(peer);
  advance_time(40s);
  EXPECT_EQ(std::ranges::count_if(orphans, [&](const auto& block) { return is_rejected(block); }),
            520);
}

TEST_P(AncestryTest, LongSearchDelaysNoRepetitionOfAnotherSearch) {
  // From a peer of version 2, the search from the last block takes 200 round trips, or over 8 s.
  const auto fork = make_chain(200, {chain.back().get()}, 1);
  publish_blocks(peer, fork);
  ASSERT_EQ(set_rejected(node, branch[0]), DecisionResult::Status::kSuccess);
  node.config.checkpoint = BlockReference{fork.back()->header.height - 1, {1}};
  SignedHeader parent = *branch[0];
  parent.header.height = node.config.checkpoint->height - 1;
  const auto descendants = make_chain(2, {&parent, 1}, 1);
  hold_orphans(node, {&descendants[1], 1});
  connect_to(peer);
  advance_time(1s);
  ASSERT_FALSE(is_rejected(descendants[1]));
  connect_to(start_withholding_peer({*descendants[0]}));
  EXPECT_TRUE(run_until([&] { return is_rejected(descendants[1]); }, 2s));
}

TEST_P(AncestryTest, OrphanIsPendingUntilItsHeaderConnectsBesideASilentPeer) {
  set_rejected(node, branch[0]);
  TestNode& silent_peer = create_node();
  silent_peer.script = [](LinkId, const SyncMessage&) {};
  start_node(silent_peer);
  connect_to(silent_peer);
  advance_time(1s);
  const auto blocks = make_chain(2, {chain.back().get()});
  receive_block(node, blocks[1]);
  EXPECT_FALSE(run_until([&] { return node.has_state(blocks[1], BlockState::kHeld); }, 6s));
  EXPECT_EQ(node.engine->list_pending_ids(blocks[1]->block_id).size(), 1u);
  connect_to(start_header_peer({*blocks[0]}));
  EXPECT_TRUE(run_until([&] { return node.has_state(blocks[1], BlockState::kHeld); }, 1s));
}

TEST_P(AncestryTest, CatchUpAfterARejectionIsNotDelayed) {
  set_rejected(node, branch[0]);
  const auto blocks = make_chain(200, {chain.back().get()}, 1);
  publish_blocks(peer, blocks);
  connect_to(peer);
  EXPECT_TRUE(run_until_delivered(node, blocks.back(), 1500ms));
}

TEST_P(AncestryTest, LongSearchBelowTheCheckpointDelaysNoConnectedBlock) {
  // From a peer of version 2, the search to height 1 takes 500 round trips, or over 20 s.
  const auto long_chain = make_chain(500, {chain.back().get()}, 1);
  publish_blocks(peer, long_chain);
  node.config.checkpoint = get_block_reference(*long_chain.back());
  start_node(node);
  std::array<BlockPtr, 3> invalid_blocks;
  for (BlockPtr& block : invalid_blocks) {
    block = make_chain(1, {long_chain.back().get()})[0];
    receive_block(node, block);
  }
  const auto fork = make_chain(kMaxLogCredit + 20, {long_chain[498].get(), 1}, 1);
  publish_blocks(peer, fork);
  const BlockPtr valid_block = make_chain(1, {long_chain.back().get()})[0];
  publish_block(peer, valid_block);
  set_rejected(node, invalid_blocks[0]);
  connect_to(peer);
  for (const BlockPtr& block : std::span(invalid_blocks).subspan(1)) {
    advance_time(2s);
    set_rejected(node, block);
  }
  EXPECT_TRUE(node.has_delivered(valid_block));
  EXPECT_TRUE(run_until([&] { return node.has_state(fork[1], BlockState::kHeld); }, 30s));
}

TEST_P(AncestryTest, DescendantAboveALongPrunedBranchIsNeverHeld) {
  set_rejected(node, branch[0]);
  const auto descendants = make_chain(200, {branch.back().get(), 1}, 1);
  publish_blocks(peer, branch);
  publish_blocks(peer, descendants);
  const auto main_chain = make_chain(205, {chain.back().get()}, 1);
  publish_blocks(node, main_chain);
  prune_blocks(node, descendants.back()->header.height);
  connect_to(peer);
  EXPECT_TRUE(run_until([&] { return is_rejected(descendants.back()); }, 1min));
  EXPECT_EQ(node.store.inspect_entry(descendants.back()->block_id)->held_sequence, 0u);
}

}  // namespace
}  // namespace blockrelay
