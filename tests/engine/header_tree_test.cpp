// The exchange of headers before blocks, its quotas, and what a node knows through it.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "index/header_tree.h"
#include "tests/engine/test_network.h"
#include "tests/engine/tracker_harness.h"

namespace blockrelay {
namespace {

class HeaderTreeTest : public testing::Test, public TestNetwork {
 protected:
  static std::vector<SignedHeader> list_headers(std::span<const BlockPtr> blocks) {
    std::vector<SignedHeader> headers;
    for (const BlockPtr& block : blocks) headers.push_back(*block);
    return headers;
  }

  static bool is_pending(TestNode& holder, const BlockPtr& block) {
    return !holder.store.inspect_entry(block->block_id) &&
           holder.store.find_header(block->block_id) && holder.engine->is_block_expected(*block);
  }

  void connect_to(const TestNode& other) {
    node.engine->add_peer(get_time(), {other.get_node_id(), "127.0.0.1", 1});
  }

  std::uint64_t get_header_count() { return node.store.get_totals().header_log_end.entry_count; }

  TestNode& producer = start_new_node();
  TestNode& node = start_new_node();
};

TEST_F(HeaderTreeTest, HeadersCrossWipedNodesLongBeforeTheirBlocks) {
  const auto chain = make_chain(3, {}, 2'000);
  publish_blocks(producer, chain);
  producer.upload_rate = 10e3;
  TestNode* last_node = &producer;
  for (int hop_count = 0; hop_count < 20; ++hop_count) last_node = &start_new_node({last_node});
  ASSERT_TRUE(run_until([&] { return get_status(*last_node).has_all_headers; }, 4s));
  for (const BlockPtr& block : chain) EXPECT_TRUE(is_pending(*last_node, block));
  EXPECT_FALSE(run_until_ready(*last_node, 20s));
}

TEST_F(HeaderTreeTest, NodeThatHasReachedNoPeerDeniesNoBlock) {
  stop_node(producer);
  TestNode& wiped_node = start_new_node({&producer});
  EXPECT_FALSE(run_until([&] { return get_status(wiped_node).has_all_headers; }, 2min));
}

TEST_F(HeaderTreeTest, UnreachablePeerDelaysDenialsButNotReadiness) {
  stop_node(node);
  TestNode& new_node = start_new_node({&producer, &node});
  EXPECT_TRUE(run_until_ready(new_node, 3s));
  EXPECT_FALSE(run_until([&] { return get_status(new_node).has_all_headers; }, 7s));
  EXPECT_TRUE(run_until([&] { return get_status(new_node).has_all_headers; }, 2s));
}

TEST_F(HeaderTreeTest, PrunedPeerSuppliesHeadersOnlyOnWireVersion3) {
  const auto chain = make_chain(5);
  publish_blocks(producer, chain);
  prune_blocks(producer, 4);
  for (const WireVersion wire_version : {2, 3}) {
    producer.wire_version = wire_version;
    TestNode& new_node = start_new_node({&producer});
    advance_time(5s);
    EXPECT_EQ(is_pending(new_node, chain[0]), wire_version == 3);
    EXPECT_EQ(get_status(new_node).held_block_count, wire_version == 3 ? 2u : 0u);
    const std::string remedy = "--checkpoint 3:" + to_hex(chain[2]->block_id);
    EXPECT_TRUE(get_status(new_node).not_ready_reason.ends_with(remedy));
    publish_blocks(new_node, std::span(chain).first(3));
    EXPECT_TRUE(run_until_delivered(new_node, chain.back()));
  }
}

TEST_F(HeaderTreeTest, StreamedChildIsSavedWithItsUnsavedParentsHeaderInOneCommit) {
  const auto chain = make_chain(2);
  announce_header(node, *chain[0]);
  receive_block(node, chain[1]);
  EXPECT_TRUE(node.has_state(chain[1], BlockState::kHeld));
  EXPECT_EQ(node.store.commit_count, 1u);
  EXPECT_TRUE(is_pending(node, chain[0]));
}

TEST_F(HeaderTreeTest, StreamedBlockThatAPeerHoldsFirstNeedsOneCommit) {
  connect_to(producer);
  advance_time(1s);
  node.is_supplying = true;
  for (const BlockPtr& block : make_chain(5)) {
    announce_header(node, *block);
    publish_block(producer, block);
    advance_time(900ms);
    receive_block(node, block);
  }
  EXPECT_EQ(get_status(node).tip.height, 5u);
  EXPECT_EQ(node.store.commit_count, 5u);
}

TEST_F(HeaderTreeTest, HeaderThatIsAnnouncedBeforeItsRequestIsSavedBeforeTheNodeHasAllHeaders) {
  const BlockPtr block = make_chain(1)[0];
  TestNode& peer = start_header_peer({*make_chain(1, {.key_index = 1})[0]});
  std::optional<LinkId> peer_link_id;
  // The unanswered request for the first entry keeps that for the second one queued.
  peer.script = [&, script = peer.script](LinkId link_id, const SyncMessage& message) {
    if (!std::holds_alternative<GetTreeHeadersMessage>(message)) return script(link_id, message);
    peer_link_id = link_id;
    peer.send_sync_message(
        link_id,
        HeaderLogEntriesMessage{{1, {2}, true, {get_block_reference(*block)}, kMaxHeaderDepth}});
  };
  TestNode& new_node = start_new_node({&peer});
  advance_time(500ms);
  announce_header(new_node, *block);
  advance_time(50ms);
  peer.send_sync_message(peer_link_id.value(), TreeHeadersMessage());
  ASSERT_TRUE(run_until([&] { return get_status(new_node).has_all_headers; }, 500ms));
  EXPECT_TRUE(new_node.store.find_header(block->block_id));
}

TEST_F(HeaderTreeTest, AbandonedAnnouncementsLeaveNoHeader) {
  const auto chain = make_chain(3);
  for (const BlockPtr& block : chain) announce_header(node, *block);
  advance_time(40s);
  EXPECT_EQ(get_header_count(), 0u);
  EXPECT_EQ(node.engine->count_resources(), EngineResources());
}

// Expected to fail: see docs/known-issues.md.
TEST_F(HeaderTreeTest, AbandonedAnnouncementLeavesNoUnconnectedAncestor) {
  const auto chain = make_chain(3);
  connect_to(producer);
  advance_time(1s);
  // No node has chain[0]. node requests chain[1] from producer, which has it only in memory.
  announce_header(producer, *chain[1]);
  advance_time(100ms);
  announce_header(node, *chain[2]);
  advance_time(10min);
  EXPECT_EQ(producer.engine->count_resources(), EngineResources());
  const std::size_t retained_header_count = node.engine->count_resources().header_count;
  EXPECT_LE(retained_header_count, 1u);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(retained_header_count, 0u), "retained_header_count");
  stop_node(producer);
  EXPECT_TRUE(run_until([&] { return node.engine->count_resources() == EngineResources(); }));
}

// A producer adds an old block's header in this way when it streams that block again.
TEST(HeaderTreeMemory, SavedChildRetainsNoParentThatWasAddedWithoutALookup) {
  TrackerHarness harness;
  const BlockPtr parent = harness.make_block(0), child = harness.make_block(0, parent);
  harness.tree.handle_commit(std::array<SignedHeader, 1>{*child});
  MemoryStore store;
  StoreClient client(store, harness.get_job_runner());
  harness.tree.update_headers({}, {}, client, [&](const BlockReference& block) {
    return block.block_id == child->block_id;
  });
  EXPECT_EQ(harness.tree.find_node(parent->block_id), nullptr);
  EXPECT_NE(harness.tree.find_node(child->block_id), nullptr);
}

TEST_F(HeaderTreeTest, HeadersWithoutBlocksStayPendingAndLeaveTheNodeReady) {
  const auto chain = make_chain(3 * kMaxLogCredit, {}, 0);
  connect_to(start_header_peer(list_headers(chain)));
  advance_time(kLinkDelay);
  EXPECT_FALSE(run_until([&] { return !get_status(node).is_ready(); }, 5s));
  EXPECT_EQ(node.engine->count_resources(), EngineResources());
  start_node(node);
  EXPECT_TRUE(std::ranges::all_of(chain, std::bind_front(is_pending, std::ref(node))));
}

TEST_F(HeaderTreeTest, FloodOfHeadersStopsAtTheProducersQuota) {
  node.config.growth_limit = {1, 100 * GrowthLimiter::kHeaderBytes};
  node.config.peers.configured_peers = {{producer.get_node_id(), "127.0.0.1", 1}};
  start_node(node);
  ASSERT_TRUE(run_until_ready(node));
  stop_node(producer);
  const auto flood = make_chain(2 * HeaderTree::kMaxUnsavedCountPerPeer, {.key_index = 1}, 0);
  connect_to(start_header_peer(list_headers(flood)));
  advance_time(10s);
  EXPECT_EQ(get_header_count(), 101u);
  EXPECT_LE(node.engine->count_resources().header_count, HeaderTree::kMaxUnsavedCountPerPeer);
  // Another producer's header connects through those beyond the quota.
  connect_to(start_header_peer(list_headers(make_chain(1, {flood[199].get()}))));
  advance_time(1s);
  EXPECT_EQ(get_header_count(), 201u);
}

TEST_F(HeaderTreeTest, UnconnectedHeadersOfAPeerAreBoundedAndReadAgain) {
  const auto chain = make_chain(2 * HeaderTree::kMaxUnsavedCountPerPeer, {}, 0);
  connect_to(start_header_peer(list_headers(std::span(chain).subspan(1))));
  advance_time(10s);
  EXPECT_EQ(get_header_count(), 0u);
  EXPECT_EQ(node.engine->count_resources().header_count, HeaderTree::kMaxUnsavedCountPerPeer);
  publish_block(node, chain[0]);
  EXPECT_TRUE(run_until([&] { return get_header_count() == chain.size(); }, 30s));
}

TEST_F(HeaderTreeTest, ForgedOrUnrequestedHeaderBansItsSender) {
  const SignedHeader header = *make_chain(1)[0];
  SignedHeader forged_header = header;
  forged_header.signature[0] ^= 1;
  connect_to(start_header_peer({forged_header}));
  TestNode& peer = start_header_peer({});
  connect_to(peer);
  advance_time(1s);
  peer.send_sync_message(0, TreeHeadersMessage{{header}});
  advance_time(1s);
  EXPECT_EQ(node.engine->get_counters().ban_count, 2u);
  EXPECT_EQ(get_header_count(), 0u);
}

TEST_F(HeaderTreeTest, NodeWithACheckpointReadsNoLowerHeader) {
  const auto chain = make_chain(50);
  publish_blocks(producer, chain);
  node.config.checkpoint = get_block_reference(*chain[44]);
  start_node(node);
  connect_to(producer);
  EXPECT_TRUE(run_until_delivered(node, chain.back()));
  EXPECT_EQ(get_header_count(), 5u);
}

}  // namespace
}  // namespace blockrelay
