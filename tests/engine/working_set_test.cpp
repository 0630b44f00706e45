// Blocks outside the working set, and the absence of lookups for those inside it.
#include <gtest/gtest.h>

#include "tests/engine/test_network.h"

namespace blockrelay {
namespace {

class WorkingSetTest : public testing::Test, public TestNetwork {
 protected:
  static constexpr std::size_t kWorkingSetSize = 4;

  WorkingSetTest() : TestNetwork(kWorkingSetSize) {
    publish_blocks(peer, chain);
    EXPECT_TRUE(run_until_delivered(node, chain.back()));
    advance_time(1s);
    node.store.query_count = peer.store.query_count = 0;
  }

  void TearDown() override { EXPECT_EQ(node.reported_events, node.store.events); }

  BlockPtr make_child(const BlockPtr& parent) { return make_chain(1, {parent.get()})[0]; }

  /// Passes the node blocks of an unheld parent until they fill its working set twice.
  void receive_orphans(std::uint64_t height) {
    SignedHeader grandparent = *chain[0];
    grandparent.header.height = height - 2;
    const BlockPtr parent = make_chain(1, {&grandparent})[0];
    receive_headers(node, {&parent, 1});
    for (std::size_t index = 0; index < 2 * kWorkingSetSize; ++index) {
      receive_block(node, make_chain(1, {parent.get(), /*key_index=*/1})[0]);
    }
  }

  TestNode& peer = start_new_node();
  TestNode& node = start_new_node({&peer});
  const std::vector<BlockPtr> chain = make_chain(40);
};

TEST_F(WorkingSetTest, NewBlocksAndCompetitorsReadNoIndex) {
  for (const BlockPtr& block : make_chain(20, {chain.back().get()})) {
    publish_block(peer, block);
    EXPECT_EQ(announce_header(node, *block), Admission::kAssembling);
    receive_block(node, block);
    const BlockPtr fetched_block = make_child(block);
    publish_block(peer, fetched_block);
    ASSERT_TRUE(run_until_delivered(node, fetched_block));
  }
  EXPECT_EQ(node.store.query_count, 0u);
  EXPECT_EQ(peer.store.query_count, 0u);
}

TEST_F(WorkingSetTest, RestartedNodeAdmitsChildrenOfRecentBlocksWithoutALookup) {
  start_node(node);
  EXPECT_EQ(announce_header(node, *make_child(chain[39])), Admission::kAssembling);
  EXPECT_EQ(announce_header(node, *make_child(chain[38])), Admission::kAssembling);
  EXPECT_EQ(announce_header(node, *chain[30]), std::nullopt);
}

TEST_F(WorkingSetTest, AdmitsAnOldHeaderOnlyIfTheStoreLacksItsBlock) {
  EXPECT_EQ(announce_header(node, *chain[1]), std::nullopt);
  EXPECT_EQ(announce_header(node, *make_child(chain[0])), std::nullopt);
  advance_time(10ms);
  EXPECT_EQ(node.deferred_admissions, (std::vector{Admission::kComplete, Admission::kAssembling}));
}

TEST_F(WorkingSetTest, LookupsOfOneLinkAreBoundedAndEndWithIt) {
  for (int count = 0; count < 200; ++count) announce_header(node, *chain[1]);
  EXPECT_EQ(announce_header(node, *chain[1]), Admission::kRefused);
  advance_time(20ms);
  EXPECT_EQ(node.store.query_count, 128u);
  EXPECT_EQ(announce_header(node, *chain[1]), std::nullopt);
  stop_node(peer);
  advance_time(10ms);
  EXPECT_EQ(node.deferred_admissions.size(), 128u);
}

TEST_F(WorkingSetTest, FloodAtEnormousHeightsDefersOnlyTheNextBlock) {
  receive_orphans(INT64_MAX - 1);
  receive_orphans(chain.size() + 3);
  std::optional<Admission> expected;
  for (const BlockPtr& block : make_chain(6, {chain.back().get()})) {
    EXPECT_EQ(announce_header(node, *block), std::exchange(expected, Admission::kAssembling));
    receive_block(node, block);
    EXPECT_TRUE(node.has_delivered(block));
  }
  EXPECT_EQ(get_status(node).undelivered_block_count, 4 * kWorkingSetSize);
}

TEST_F(WorkingSetTest, PublishesAndDeliversAChildOfAnOldOrPrunedParent) {
  prune_blocks(node, 3);
  for (const BlockPtr& block : {make_child(chain[1]), make_child(chain[5])}) {
    EXPECT_THROW(node.engine->complete_header(block->header, {}), LookupRequired);
    EXPECT_TRUE(publish_block(node, block).is_new);
    EXPECT_TRUE(node.has_delivered(block));
    EXPECT_TRUE(run_until_delivered(peer, block));
  }
  EXPECT_FALSE(publish_block(node, chain[5]).is_new);
  EXPECT_THROW(publish_block(node, chain[1]), ConflictError);
  EXPECT_THROW(publish_block(node, make_chain(2)[1]), ConflictError);
  EXPECT_EQ(node.streamed_ids.size(), 2u);
}

TEST_F(WorkingSetTest, DeliversManyWaitingDescendantsInBatchesAndAcrossARestart) {
  std::vector<BlockPtr> branch = make_chain(70, {chain[0].get()});
  for (int count = 0; count < 70; ++count) branch.push_back(make_child(branch[1]));
  receive_headers(node, std::span(branch).first(1));
  for (const BlockPtr& block : std::span(branch).subspan(1)) receive_block(node, block);
  ASSERT_EQ(get_status(node).undelivered_block_count, branch.size() - 1);
  publish_block(node, branch[0]);
  EXPECT_GT(get_status(node).undelivered_block_count, branch.size() / 2);
  start_node(node);
  EXPECT_TRUE(run_until([&] { return get_status(node).undelivered_block_count == 0; }));
  for (const BlockPtr& block : branch) {
    EXPECT_TRUE(node.has_delivered(block));
    EXPECT_GT(node.store.inspect_entry(block->block_id)->outcome_sequence,
              node.store.inspect_entry(block->header.parent_id)->outcome_sequence);
  }
}

TEST_F(WorkingSetTest, DownloadsNoBlockOfANewPeersLogAgain) {
  TestNode& other_node = start_new_node({&peer});
  ASSERT_TRUE(run_until_ready(other_node));
  node.engine->add_peer(get_time(), {other_node.get_node_id(), "127.0.0.1", 1});
  advance_time(2s);
  ASSERT_TRUE(node.engine->get_connected_peers().at(1).is_synchronised);
  EXPECT_GT(node.store.query_count, 0u);
  EXPECT_EQ(node.store.write_count, chain.size());
}

TEST_F(WorkingSetTest, FalseHeightInALogDoesNotMakeAHeldBlockMissing) {
  SignedHeader header = *chain[0];
  TestNode& lying_peer = start_withholding_peer({header}, {{1'000'000, header.block_id}});
  node.engine->add_peer(get_time(), {lying_peer.get_node_id(), "127.0.0.1", 1});
  EXPECT_FALSE(run_until([&] { return get_status(node).missing_block_count > 0; }));
  EXPECT_TRUE(node.engine->get_connected_peers().at(1).is_synchronised);
}

TEST_F(WorkingSetTest, ObsoleteLookupCausesNoSecondEvent) {
  const BlockPtr block = make_child(chain[0]);
  node.read_completion_delay = 1s;
  ASSERT_EQ(announce_header(node, *block), std::nullopt);
  publish_block(node, block);
  publish_blocks(node, make_chain(20, {chain.back().get()}));
  ASSERT_TRUE(run_until([&] { return !node.deferred_admissions.empty(); }));
  ASSERT_EQ(node.deferred_admissions[0], Admission::kAssembling);
  node.push_action(Propagation::SubmitBlock{block});
  advance_time(1s);
  EXPECT_EQ(get_status(node).unsaved_block_count, 0u);
  EXPECT_EQ(node.summaries.size(), get_status(node).held_block_count);
}

TEST_F(WorkingSetTest, BlockThatIsPrunedDuringItsLookupIsNotObtained) {
  const BlockPtr block = make_child(chain[0]);
  node.read_completion_delay = 1s;
  publish_block(peer, block);
  announce_header(node, *block);
  advance_time(100ms);
  prune_blocks(node, 3);
  advance_time(3s);
  EXPECT_EQ(node.deferred_admissions, std::vector{Admission::kComplete});
  EXPECT_EQ(node.store.write_count, chain.size());
  EXPECT_TRUE(node.engine->get_connected_peers().at(0).is_synchronised);
}

TEST_F(WorkingSetTest, RepeatsFailedLookupsAndLogReads) {
  const BlockPtr block = make_child(chain[0]);
  node.store.failure = MemoryStore::Failure::kQuery;
  publish_block(peer, block);
  TestNode& other_node = start_new_node({&node});
  EXPECT_FALSE(run_until_delivered(node, block));
  EXPECT_LT(node.store.query_count, 50u);
  node.store.failure = MemoryStore::Failure::kNone;
  EXPECT_TRUE(run_until_delivered(other_node, block));
}

TEST_F(WorkingSetTest, ReportsAFailedCommitThatTookEffectBeforeLaterBlocks) {
  const std::vector<BlockPtr> branch = make_chain(3, {chain[0].get()});
  node.store.failure = MemoryStore::Failure::kAfterCommit;
  for (const BlockPtr& block : branch) receive_block(node, block);
  prune_blocks(node, 3);
  EXPECT_FALSE(node.has_delivered(branch[0]));
  node.store.failure = MemoryStore::Failure::kNone;
  EXPECT_TRUE(run_until_delivered(node, branch.back()));
}

}  // namespace
}  // namespace blockrelay
