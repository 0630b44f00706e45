// Readiness beside orphans, lying peers, lost blocks and minority branches.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "index/header_tree.h"
#include "tests/engine/test_network.h"

namespace blockrelay {
namespace {

/// The parameter is the working set's size.
class ReadinessTest : public testing::TestWithParam<std::size_t>, public TestNetwork {
 protected:
  ReadinessTest() : TestNetwork(GetParam()) {}

  /// The peer holds nothing.
  TestNode& start_lying_peer(std::size_t sync_depth, std::optional<BlockReference> tip = {}) {
    TestNode& peer = start_withholding_peer({});
    peer.script = [&peer, sync_depth, tip](LinkId link_id, const SyncMessage&) {
      LogEntriesMessage message{.subscription_id = 1, .is_log_end = true, .sync_depth = sync_depth};
      message.tip = tip;
      peer.send_sync_message(link_id, message);
    };
    return peer;
  }

  /// Returns a node that cannot save, and whose peer lists the headers of chain.
  TestNode& start_full_peer(const std::vector<BlockPtr>& chain) {
    std::vector<SignedHeader> headers;
    for (const BlockPtr& block : chain) headers.push_back(*block);
    TestNode& full_peer = start_new_node();
    full_peer.store.failure = MemoryStore::Failure::kAppend;
    full_peer.engine->add_peer(get_time(),
                               {start_header_peer(headers).get_node_id(), "127.0.0.1", 1});
    advance_time(3s);
    return full_peer;
  }

  /// Returns a ready node whose storage rate limit admits no block after a producer's burst.
  TestNode& start_limited_node(std::initializer_list<const TestNode*> peers) {
    TestNode& node = create_node(peers);
    node.config.growth_limit = {1, 4 * GrowthLimiter::kBlockOverheadBytes};
    start_node(node);
    EXPECT_TRUE(run_until_ready(node));
    return node;
  }

  bool run_until_unready(const TestNode& node, Duration timeout) {
    return run_until([&] { return !get_status(node).is_ready(); }, timeout);
  }

  bool run_until_catch_up_ends(const TestNode& node, Duration timeout) {
    return run_until([&] { return !get_status(node).is_catching_up; }, timeout);
  }

  void add_producer_key(TestNode& node) {
    std::vector<Producer> producers = node.engine->get_producers();
    producers.push_back(producers.back());
    producers.back().key[0] ^= static_cast<std::uint8_t>(producers.size());
    node.engine->set_producers(get_time(), producers, [](TimePoint, const std::string&) {});
  }

  /// The peer claims the tip, and answers each message with a page of a log that never ends.
  TestNode& start_peer_with_endless_log(const BlockReference& tip) {
    TestNode& peer = start_withholding_peer({});
    peer.script = [&peer, tip, page = LogEntriesMessage{.sync_depth = kMaxSyncDepth}](
                      LinkId link_id, const SyncMessage& message) mutable {
      if (const auto* subscription = std::get_if<SubscribeLogMessage>(&message)) {
        page.subscription_id = subscription->subscription_id;
      } else if (!std::holds_alternative<LogCreditMessage>(message)) {
        return;
      }
      page.tip = tip;
      page.cursor.entry_count += kMaxLogCredit;
      page.entries.assign(kMaxLogCredit, BlockReference());
      peer.send_sync_message(link_id, page);
    };
    return peer;
  }

  /// Restarts a node with 10 blocks, whose configured peers are catching_up_peer and a ready peer
  /// that gets its blocks from the node. The node then fetches a block every 3 s from producer.
  bool restart_until_ready_while_fetching(const TestNode& catching_up_peer,
                                          std::span<const BlockPtr> chain) {
    TestNode& ready_peer = start_new_node();
    TestNode& node = start_new_node();
    for (TestNode* holder : {&producer, &ready_peer, &node})
      publish_blocks(*holder, chain.first(10));
    node.config.peers.configured_peers = {{ready_peer.get_node_id(), "127.0.0.1", 1},
                                          {catching_up_peer.get_node_id(), "127.0.0.1", 1}};
    start_node(node);
    producer.engine->add_peer(get_time(), {node.get_node_id(), "127.0.0.1", 1});
    return std::ranges::any_of(chain.subspan(10), [&](const BlockPtr& block) {
      publish_block(producer, block);
      return run_until_ready(node, 3s);
    });
  }

  /// Returns stopped nodes, each with its neighbours as configured peers. The nodes are created in
  /// the order of their IDs, and the line starts at the one with first_index.
  std::vector<TestNode*> create_line(std::size_t node_count, std::ptrdiff_t first_index = 0) {
    std::vector<TestNode*> nodes(node_count);
    for (TestNode*& node : nodes) node = &create_node();
    std::rotate(nodes.begin(), nodes.begin() + first_index, nodes.end());
    for (std::size_t index = 1; index < node_count; ++index) {
      configure_peer(*nodes[index], *nodes[index - 1]);
      configure_peer(*nodes[index - 1], *nodes[index]);
    }
    return nodes;
  }

  static void configure_peer(TestNode& node, const TestNode& peer) {
    node.config.peers.configured_peers.push_back({peer.get_node_id(), "127.0.0.1", 1});
  }

  /// Expects that all nodes become ready, and none of them below tip_height.
  void expect_readiness(std::vector<TestNode*> nodes, std::uint64_t tip_height, Duration timeout) {
    const auto is_ready = [&](const TestNode* node) {
      const EngineStatus status = get_status(*node);
      EXPECT_TRUE(!status.is_ready() || status.tip.height == tip_height) << status.tip.height;
      return status.is_ready();
    };
    const auto are_all_ready = [&] {
      std::erase_if(nodes, is_ready);
      return nodes.empty();
    };
    EXPECT_TRUE(run_until(are_all_ready, timeout)) << nodes.size();
  }

  TestNode& producer = start_new_node();
};

INSTANTIATE_TEST_SUITE_P(WorkingSet, ReadinessTest, testing::Values(1, kDefaultWorkingSetSize),
                         testing::PrintToStringParamName());

TEST_P(ReadinessTest, StreamOfALaterBlockDoesNotProlongAStart) {
  const BlockPtr old_block = make_chain(1)[0], new_block = make_chain(1)[0];
  publish_block(producer, old_block);
  TestNode& node = start_new_node({&producer});
  node.is_supplying = true;
  advance_time(1s);
  announce_header(node, *new_block);
  publish_block(producer, new_block);
  EXPECT_FALSE(run_until_ready(node, 1s));
  receive_block(node, old_block);
  EXPECT_TRUE(run_until_ready(node, 1s));
  EXPECT_EQ(get_status(node).assembling_block_count, 1u);
}

TEST_P(ReadinessTest, HighOrphanLeavesTheNodeReadyWhileItFetchesTheNextBlock) {
  TestNode& node = start_new_node({&producer});
  SignedHeader unknown_parent = *make_chain(1)[0];
  unknown_parent.header.height = 1'000;
  hold_orphans(node, make_chain(1, {&unknown_parent, 1}));
  ASSERT_TRUE(run_until_ready(node));
  producer.upload_rate = 200e3;
  for (const BlockPtr& block : make_chain(3, {}, 2'000)) {
    publish_block(producer, block);
    EXPECT_FALSE(run_until_unready(node, 5s));
    EXPECT_TRUE(node.has_delivered(block));
  }
}

TEST_P(ReadinessTest, UnrelatedOrphanCausesNoChainGapDuringAFetch) {
  const auto chain = make_chain(3, {}, 300);
  TestNode& node = start_new_node({&producer});
  ASSERT_TRUE(run_until_ready(node));
  BlockPtr orphan;
  // The index returns the orphan first, whether it orders by ID or by arrival.
  while (!orphan || orphan->block_id > chain[1]->block_id) orphan = make_chain(2)[1];
  hold_orphans(node, std::array{orphan, chain[1], chain[2]});
  advance_time(1s);
  producer.upload_rate = 12e3;
  publish_block(producer, chain[0]);
  ASSERT_FALSE(run_until_delivered(node, chain[2], 5s));
  ASSERT_TRUE(run_until_delivered(node, chain[2], 1min));
  EXPECT_TRUE(node.warnings.empty()) << node.warnings.at(0).message;
}

TEST_P(ReadinessTest, FetchOfTheNextBlockIsACatchUpIfHeldBlocksWaitForIt) {
  const auto chain = make_chain(3, {}, 2'000);
  TestNode& node = start_new_node({&producer});
  ASSERT_TRUE(run_until_ready(node));
  receive_headers(node, chain);
  for (const BlockPtr& block : {chain[1], chain[2]}) receive_block(node, block);
  ASSERT_EQ(get_status(node).undelivered_block_count, 2u);
  producer.upload_rate = 200e3;
  publish_block(producer, chain[0]);
  ASSERT_TRUE(run_until([&] { return get_status(node).is_catching_up; }));
  ASSERT_TRUE(run_until_ready(node));
  EXPECT_TRUE(node.has_delivered(chain.back()));
}

TEST_P(ReadinessTest, UnrelatedOrphanHidesNoCatchUp) {
  const auto chain = make_chain(3, {}, 300);
  TestNode& node = start_new_node({&producer});
  hold_orphans(node, std::array{make_chain(2)[1], chain[1], chain[2]});
  ASSERT_TRUE(run_until_ready(node));
  producer.upload_rate = 30e3;
  publish_block(producer, chain[0]);
  ASSERT_TRUE(run_until([&] { return get_status(node).is_catching_up; }));
  expect_readiness({&node}, chain.size(), 10s);
}

TEST_P(ReadinessTest, EarlyLossOfAPeerDelaysAStartOnlyUntilItReconnects) {
  const auto nodes = create_line(2);
  for (TestNode* node : nodes) start_node(*node);
  const auto is_waiting = [&] {
    return get_status(*nodes[0]).not_ready_reason.ends_with("catching up too");
  };
  ASSERT_TRUE(run_until(is_waiting));
  start_node(*nodes[1]);
  expect_readiness(nodes, 0, 3s);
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

TEST_P(ReadinessTest, WipedConfiguredPeerDelaysNoRestart) {
  const auto chain = make_chain(10, {}, 1'000);
  TestNode& wiped_peer = start_new_node();
  TestNode& node = create_node({&wiped_peer});
  node.upload_rate = 50e3;
  stop_node(wiped_peer);
  start_node(node);
  publish_blocks(node, chain);
  wiped_peer.config.peers.configured_peers = {{node.get_node_id(), "127.0.0.1", 1}};
  start_node(node);
  start_node(wiped_peer);
  const bool is_ready = run_until_ready(node, 3s);
  EXPECT_TRUE(is_ready);
  EXPECT_FALSE(get_status(wiped_peer).is_ready());
}

TEST_P(ReadinessTest, InboundPeersFalseReadinessEndsNoRestartBesideAWipedPeer) {
  const auto chain = make_chain(6, {}, 1'000);
  publish_blocks(producer, chain);
  TestNode& node = start_new_node();
  publish_blocks(node, std::span(chain).first(4));
  stop_node(node);
  producer.upload_rate = node.upload_rate = 100e3;
  node.config.peers.configured_peers = {
      {start_new_node({&producer}).get_node_id(), "127.0.0.1", 1}};
  start_node(node);
  start_new_node().engine->add_peer(get_time(), {node.get_node_id(), "127.0.0.1", 1});
  ASSERT_TRUE(run_until_ready(node, 2min));
  EXPECT_EQ(get_status(node).tip.height, 6u);
}

TEST_P(ReadinessTest, FetchedBlocksProlongNoRestartBesideAWipedPeer) {
  const bool is_ready = restart_until_ready_while_fetching(start_lying_peer(0), make_chain(15));
  EXPECT_TRUE(is_ready);
}

TEST_P(ReadinessTest, FetchedBlocksProlongNoRestartBesideAFalseCatchUp) {
  const auto chain = make_chain(40);
  const bool is_ready = restart_until_ready_while_fetching(
      start_lying_peer(0, get_block_reference(*chain[9])), chain);
  EXPECT_TRUE(is_ready);
}

TEST_P(ReadinessTest, FetchedBlocksProlongNoFalseCatchUpOfTheOnlyVoter) {
  TestNode& node = start_new_node({&start_lying_peer(0)});
  producer.engine->add_peer(get_time(), {node.get_node_id(), "127.0.0.1", 1});
  for (const BlockPtr& block : make_chain(16)) {
    publish_block(producer, block);
    advance_time(5s);
  }
  EXPECT_TRUE(run_until_ready(node, 1s));
}

TEST_P(ReadinessTest, LossOfTheHolderAfterALongDownloadEndsNoStart) {
  publish_blocks(producer, make_chain(1, {}, 10'000));
  producer.upload_rate = 15e3;
  TestNode& node = start_new_node({&producer});
  ASSERT_FALSE(run_until_ready(node, 90s));
  stop_node(producer);
  advance_time(1500ms);
  start_node(producer);
  EXPECT_FALSE(run_until_ready(node, 5s));
}

TEST_P(ReadinessTest, LossOfTheHolderEndsALaterCatchUpOnlyAfterTheTimeout) {
  const auto chain = make_chain(100, {}, 300);
  publish_blocks(producer, chain);
  producer.upload_rate = 2e6;
  TestNode& node = start_new_node();
  ASSERT_TRUE(run_until_ready(node));
  node.engine->add_peer(get_time(), {producer.get_node_id(), "127.0.0.1", 1});
  ASSERT_TRUE(run_until_delivered(node, chain[1]));
  ASSERT_TRUE(get_status(node).is_catching_up);
  stop_node(producer);
  EXPECT_FALSE(run_until_catch_up_ends(node, 8s));
  EXPECT_TRUE(run_until_catch_up_ends(node, 5s));
}

TEST_P(ReadinessTest, FalseReadinessOfTheOnlyVoterEndsNoStart) {
  const auto chain = make_chain(3);
  publish_blocks(producer, chain);
  TestNode& node = start_new_node({&start_lying_peer(8)});
  const bool is_ready_early = run_until_ready(node, 3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_ready_early), "is_ready_early");
  producer.engine->add_peer(get_time(), {node.get_node_id(), "127.0.0.1", 1});
  EXPECT_TRUE(run_until_delivered(node, chain.back()));
}

TEST_P(ReadinessTest, OnlyVoterThatKeepsCatchingUpEndsNoStart) {
  TestNode& node = start_new_node({&start_lying_peer(0)});
  EXPECT_FALSE(run_until_ready(node, 125s));
  EXPECT_FALSE(get_status(node).has_all_headers);
}

TEST_P(ReadinessTest, HeadersCrossAFullDisk) {
  const auto chain = make_chain(3);
  publish_blocks(producer, chain);
  for (const bool is_running : {false, true}) {
    TestNode& full_peer = is_running ? start_new_node() : create_node({&producer});
    full_peer.store.failure = MemoryStore::Failure::kAppend;
    if (!is_running) start_node(full_peer);
    full_peer.engine->add_peer(get_time(), {producer.get_node_id(), "127.0.0.1", 1});
    advance_time(2s);
    const auto nodes = create_line(2);
    configure_peer(*nodes.front(), full_peer);
    for (TestNode* node : nodes) start_node(*node);
    ASSERT_TRUE(run_until([&] { return get_status(*nodes.back()).has_all_headers; }, 3s));
    EXPECT_TRUE(nodes.back()->store.find_header(chain.back()->block_id));
    EXPECT_FALSE(run_until_ready(*nodes.front(), 65s));
    full_peer.store.failure = MemoryStore::Failure::kNone;
    expect_readiness(nodes, 3, 3s);
  }
}

TEST_P(ReadinessTest, FullDiskWithTooManyHeadersCausesNoDenial) {
  const auto chain = make_chain(HeaderTree::kMaxUnsavedCountPerPeer + kMaxLogCredit, {}, 0);
  TestNode& full_peer = start_full_peer(chain);
  TestNode& node = start_new_node({&full_peer});
  TestNode& distant_node = start_new_node({&node});
  EXPECT_FALSE(run_until_ready(node, 90s));
  EXPECT_FALSE(get_status(distant_node).has_all_headers);
  full_peer.store.failure = MemoryStore::Failure::kNone;
  ASSERT_TRUE(run_until([&] { return get_status(distant_node).has_all_headers; }));
  EXPECT_TRUE(distant_node.store.find_header(chain.back()->block_id));
}

TEST_P(ReadinessTest, MutualVotersBehindAFullDiskCauseNoDenial) {
  const auto chain = make_chain(HeaderTree::kMaxUnsavedCountPerPeer + 2 * kMaxLogCredit, {}, 0);
  TestNode& full_peer = start_full_peer(chain);
  const auto nodes = create_line(3);
  configure_peer(*nodes.front(), full_peer);
  for (TestNode* node : nodes) start_node(*node);
  const auto has_all_headers = [&](TestNode* node) { return get_status(*node).has_all_headers; };
  EXPECT_FALSE(run_until([&] { return std::ranges::any_of(nodes, has_all_headers); }, 120s));
  ASSERT_FALSE(nodes.back()->store.find_header(chain.back()->block_id));
  full_peer.store.failure = MemoryStore::Failure::kNone;
  ASSERT_TRUE(run_until([&] { return std::ranges::all_of(nodes, has_all_headers); }));
  EXPECT_TRUE(nodes.back()->store.find_header(chain.back()->block_id));
}

TEST_P(ReadinessTest, MutualVotersBesideALiarHaveAllHeadersAfterTheTimeout) {
  const auto nodes = create_line(3);
  configure_peer(*nodes.front(), start_lying_peer(0));
  for (TestNode* node : nodes) start_node(*node);
  EXPECT_TRUE(run_until([&] { return get_status(*nodes.front()).has_all_headers; }, 80s));
}

TEST_P(ReadinessTest, OutdatedInboundPeerEndsNoRestartBehindWipedPeers) {
  const auto chain = make_chain(6, {}, 300);
  publish_blocks(producer, chain);
  producer.upload_rate = 100e3;
  for (const std::size_t wiped_count : {1, 2}) {
    TestNode& node = start_new_node();
    TestNode& outdated_peer = start_new_node();
    for (TestNode* holder : {&node, &outdated_peer})
      publish_blocks(*holder, std::span(chain).first(4));
    const auto wiped_nodes = create_line(wiped_count);
    configure_peer(*wiped_nodes.front(), producer);
    configure_peer(node, *wiped_nodes.back());
    node.upload_rate = 100e3;
    for (TestNode* wiped_node : wiped_nodes) start_node(*wiped_node);
    start_node(node);
    outdated_peer.engine->add_peer(get_time(), {node.get_node_id(), "127.0.0.1", 1});
    expect_readiness({&node}, chain.size(), 1min);
  }
}

TEST_P(ReadinessTest, LongLineOfWipedNodesWaitsForTheBlockWhereverTheInitiatorIs) {
  publish_blocks(producer, make_chain(1, {}, 300));
  producer.upload_rate = 30e3;
  for (const std::ptrdiff_t first_index : {0, 2, 11}) {
    const auto nodes = create_line(12, first_index);
    configure_peer(*nodes.front(), producer);
    for (TestNode* node : nodes) start_node(*node);
    expect_readiness(nodes, 1, 15s);
    for (TestNode* node : nodes) stop_node(*node);
  }
}

TEST_P(ReadinessTest, LongLineOfWipedNodesToleratesTheLossOfTheInitiator) {
  publish_blocks(producer, make_chain(1, {}, 300));
  producer.upload_rate = 15e3;
  const auto nodes = create_line(12);
  configure_peer(*nodes.front(), producer);
  for (TestNode* node : nodes) start_node(*node);
  TestNode& initiator = start_new_node({nodes.back()});
  advance_time(2s);
  stop_node(initiator);
  expect_readiness(nodes, 1, 20s);
}

TEST_P(ReadinessTest, RestartOfTheOnlyHolderEndsNoCatchUp) {
  publish_blocks(producer, make_chain(5, {}, 300));
  producer.upload_rate = 20e3;
  const auto nodes = create_line(2);
  configure_peer(*nodes.front(), producer);
  for (TestNode* node : nodes) start_node(*node);
  ASSERT_FALSE(run_until_ready(*nodes.front(), 11s));
  stop_node(producer);
  EXPECT_FALSE(run_until_ready(*nodes.front(), 2s));
  producer.upload_rate = 1e6;
  start_node(producer);
  expect_readiness(nodes, 5, 5s);
}

TEST_P(ReadinessTest, LongLineOfNewNodesIsReadyWithoutATimeout) {
  const auto nodes = create_line(12);
  for (TestNode* node : nodes) start_node(*node);
  expect_readiness(nodes, 0, 2s);
}

TEST_P(ReadinessTest, FalseHeaderDepthDelaysAStartByAtMost80Seconds) {
  TestNode& peer = start_header_peer({}, /*sync_depth=*/kMaxHeaderDepth - 2);
  TestNode& node = start_new_node({&peer});
  EXPECT_FALSE(run_until_ready(node, 65s));
  EXPECT_TRUE(run_until_ready(node, 16s));
}

TEST_P(ReadinessTest, ReconnectingPeerDelaysAStartByAtMost80Seconds) {
  TestNode& peer = start_lying_peer(0);
  TestNode& node = start_new_node({&start_lying_peer(0), &peer});
  producer.engine->add_peer(get_time(), {node.get_node_id(), "127.0.0.1", 1});
  for (const BlockPtr& block : make_chain(16)) {
    EXPECT_EQ(get_status(node).is_ready(), block->header.height > 14);
    publish_block(producer, block);
    advance_time(4s);
    ASSERT_EQ(get_status(node).peer_count, 3u);
    node.engine->remove_peer(get_time(), peer.get_node_id());
    advance_time(1s);
    ASSERT_EQ(get_status(node).peer_count, 2u);
    node.engine->add_peer(get_time(), {peer.get_node_id(), "127.0.0.1", 1});
  }
  EXPECT_TRUE(run_until_ready(node, 1s));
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

TEST_P(ReadinessTest, DelayedBacklogOfMostVotersIsACatchUpAcrossARestart) {
  TestNode& node = start_limited_node({&producer});
  publish_blocks(producer, make_chain(80, {.key_index = 1}, 1));
  EXPECT_FALSE(run_until([&] { return !get_status(node).is_catching_up; }, 15s));
  EXPECT_THAT(get_status(node).not_ready_reason, testing::HasSubstr("max_producer_bytes_per_s"));
  start_node(node);
  EXPECT_FALSE(run_until([&] { return !get_status(node).is_catching_up; }, 15s));
}

TEST_P(ReadinessTest, DelayedBacklogOfAMinorityIsNoCatchUp) {
  const BlockPtr head = make_chain(1)[0];
  const TestNode& other_peer = start_lying_peer(kMaxSyncDepth, get_block_reference(*head));
  TestNode& node = start_limited_node({&producer, &other_peer});
  publish_blocks(producer, make_chain(80, {.key_index = 1}, 1));
  ASSERT_TRUE(run_until([&] { return get_status(node).delayed_block_count > 1; }));
  EXPECT_TRUE(run_until([&] { return !get_status(node).is_catching_up; }, 2s));
  EXPECT_FALSE(run_until([&] { return get_status(node).is_catching_up; }, 5s));
  publish_block(node, head);
  set_head(node, head);
  EXPECT_TRUE(run_until_ready(node, 1s));
  EXPECT_FALSE(run_until_unready(node, 5s));
}

TEST_P(ReadinessTest, DelayedBranchOfMostVotersIsACatchUpUntilItIsRejected) {
  TestNode& node = start_limited_node({&producer});
  const auto branch = make_chain(80, {.key_index = 1}, 1);
  const BlockPtr head = make_chain(1)[0];
  publish_block(node, head);
  set_head(node, head);
  publish_blocks(producer, branch);
  EXPECT_FALSE(run_until([&] { return !get_status(node).is_catching_up; }, 15s));
  set_rejected(node, branch[0]);
  EXPECT_TRUE(run_until([&] { return !get_status(node).is_catching_up; }));
}

TEST_P(ReadinessTest, DelayedBranchIsACatchUpUntilFinalityExcludesIt) {
  TestNode& node = start_limited_node({&producer});
  const BlockPtr head = make_chain(1)[0];
  publish_block(node, head);
  set_head(node, head);
  const auto branch = make_chain(620, {.key_index = 1}, 1);
  for (TestNode* holder : {&node, &producer}) publish_blocks(*holder, std::span(branch).first(540));
  publish_blocks(producer, std::span(branch).subspan(540));
  ASSERT_TRUE(run_until([&] { return get_status(node).is_catching_up; }, 2s));
  EXPECT_FALSE(run_until([&] { return !get_status(node).is_catching_up; }, 3s));
  set_head(node, head, head);
  EXPECT_TRUE(run_until([&] { return !get_status(node).is_catching_up; }, 2s));
  EXPECT_FALSE(run_until([&] { return get_status(node).is_catching_up; }, 3s));
  EXPECT_GT(get_status(node).delayed_block_count, 1u);
}

TEST_P(ReadinessTest, DelayedBacklogAboveTheFinalizedBlockIsACatchUp) {
  TestNode& node = start_limited_node({&producer});
  const BlockPtr head = make_chain(1)[0];
  for (TestNode* holder : {&node, &producer}) publish_block(*holder, head);
  set_head(node, head, head);
  publish_blocks(producer, make_chain(80, {.parent = head.get(), .key_index = 1}, 1));
  EXPECT_FALSE(run_until([&] { return !get_status(node).is_catching_up; }, 3s));
}

TEST_P(ReadinessTest, DelayedBranchThatTheCheckpointExcludesIsNoCatchUp) {
  TestNode& node = start_limited_node({&producer});
  node.config.checkpoint = get_block_reference(*make_chain(1)[0]);
  start_node(node);
  ASSERT_TRUE(run_until_ready(node));
  publish_blocks(producer, make_chain(80, {.key_index = 1}, 1));
  ASSERT_TRUE(run_until([&] { return get_status(node).delayed_block_count > 1; }, 1s));
  EXPECT_TRUE(run_until([&] { return !get_status(node).is_catching_up; }, 1s));
  EXPECT_FALSE(run_until([&] { return get_status(node).is_catching_up; }, 3s));
  EXPECT_GT(get_status(node).delayed_block_count, 1u);
}

TEST_P(ReadinessTest, DelayedBranchThatAPruneExcludesIsACatchUpAfterTheUndo) {
  TestNode& node = start_limited_node({&producer});
  publish_blocks(node, make_chain(3));
  prune_blocks(node, 3);
  const auto branch = make_chain(80, {.key_index = 1}, 1);
  publish_blocks(producer, branch);
  EXPECT_TRUE(run_until([&] { return !get_status(node).is_catching_up; }, 2s));
  wait_for_decision([&](DecisionCallback callback) {
    node.engine->lower_prune_height(get_time(), 0, std::move(callback));
  });
  advance_time(1s);
  EXPECT_FALSE(run_until([&] { return !get_status(node).is_catching_up; }, 3s));
}

TEST_P(ReadinessTest, FailingSavesEndNoCatchUp) {
  publish_blocks(producer, make_chain(30));
  for (const auto failure : {MemoryStore::Failure::kWrite, MemoryStore::Failure::kAppend}) {
    TestNode& node = start_new_node({&producer});
    node.store.failure = failure;
    EXPECT_FALSE(run_until_catch_up_ends(node, 90s));
    node.store.failure = MemoryStore::Failure::kNone;
    expect_readiness({&node}, 30, 3s);
  }
}

TEST_P(ReadinessTest, SlowSavesEndNoCatchUp) {
  publish_blocks(producer, make_chain(3));
  TestNode& node = start_new_node({&producer});
  node.write_duration = 15s;
  ASSERT_TRUE(run_until_catch_up_ends(node, 1min));
  EXPECT_EQ(get_status(node).tip.height, 3u);
}

TEST_P(ReadinessTest, CatchUpWithFailingSavesResumesWhenTheHolderReturns) {
  publish_blocks(producer, make_chain(30));
  TestNode& node = start_new_node({&producer});
  node.store.failure = MemoryStore::Failure::kWrite;
  advance_time(90s);
  start_node(producer);
  ASSERT_TRUE(run_until([&] { return get_status(node).missing_block_count == 0; }));
  ASSERT_TRUE(run_until([&] { return get_status(node).missing_block_count == 30; }));
  advance_time(1s);
  EXPECT_FALSE(run_until_catch_up_ends(node, 15s));
}

TEST_P(ReadinessTest, FailingSaveOfTheNextBlockStartsNoCatchUp) {
  TestNode& node = start_new_node({&producer});
  ASSERT_TRUE(run_until_ready(node));
  node.store.failure = MemoryStore::Failure::kWrite;
  publish_blocks(producer, make_chain(1));
  EXPECT_FALSE(run_until([&] { return get_status(node).is_catching_up; }, 15s));
}

TEST_P(ReadinessTest, ProducerChangeOrUndoEndsNoCatchUp) {
  const BlockPtr side_block = make_chain(1, {.key_index = 1})[0];
  const auto chain = make_chain(100, {}, 300);
  publish_blocks(producer, chain);
  producer.upload_rate = 400e3;  // The download continues while the log is delayed.
  for (const bool is_undo : {false, true}) {
    TestNode& node = start_new_node();
    publish_block(node, side_block);
    set_rejected(node, side_block);
    node.engine->add_peer(get_time(), {producer.get_node_id(), "127.0.0.1", 1});
    ASSERT_TRUE(run_until_delivered(node, chain[1]));
    ASSERT_TRUE(get_status(node).is_catching_up);
    producer.queued_control_bytes = kMaxQueuedSyncBytes;  // Delays the log.
    if (is_undo) {
      set_rejected(node, side_block, false);
    } else {
      add_producer_key(node);
    }
    EXPECT_FALSE(run_until_catch_up_ends(node, 9s)) << is_undo;
    EXPECT_LT(get_status(node).tip.height, chain.size() - 1);
    producer.queued_control_bytes = 0;
    ASSERT_TRUE(run_until_catch_up_ends(node, 1min));
    EXPECT_GE(get_status(node).tip.height, chain.size() - 1);
  }
}

TEST_P(ReadinessTest, CatchUpThatOutrunsADelayedLogEndsOnlyAtTheTip) {
  const BlockPtr side_block = make_chain(1, {.key_index = 1})[0];
  const auto chain = make_chain(100, {}, 300);
  publish_blocks(producer, chain);
  producer.upload_rate = 2e6;
  for (const bool is_undo : {false, true}) {
    TestNode& node = start_new_node();
    publish_block(node, side_block);
    set_rejected(node, side_block);
    node.engine->add_peer(get_time(), {producer.get_node_id(), "127.0.0.1", 1});
    ASSERT_TRUE(run_until_delivered(node, chain[1]));
    ASSERT_TRUE(get_status(node).is_catching_up);
    producer.queued_control_bytes = kMaxQueuedSyncBytes;
    if (is_undo) {
      set_rejected(node, side_block, false);
    } else {
      add_producer_key(node);
    }
    const bool has_ended = run_until_catch_up_ends(node, 9s);
    producer.queued_control_bytes = 0;
    ASSERT_TRUE(has_ended || run_until_catch_up_ends(node, 1min));
    EXPECT_GE(get_status(node).tip.height, chain.size() - 1) << is_undo;
  }
}

TEST_P(ReadinessTest, RereadOfAnEndlessLogDelaysAStartByOneTimeout) {
  TestNode& node = start_new_node({&start_peer_with_endless_log({1'000, {1}}), &producer});
  for (int change_count = 0; change_count < 3; ++change_count) {
    add_producer_key(node);
    EXPECT_FALSE(run_until_catch_up_ends(node, 3s));
  }
  add_producer_key(node);
  EXPECT_TRUE(run_until_catch_up_ends(node, 2s));
}

TEST_P(ReadinessTest, EndlessLogDelaysAStartByOneTimeout) {
  const TestNode& peer = start_peer_with_endless_log({1'000, {1}});
  EXPECT_TRUE(run_until_ready(start_new_node({&peer, &producer}), 11s));
  TestNode& node = start_new_node({&start_peer_with_endless_log({1'000, {1}})});
  EXPECT_FALSE(run_until_catch_up_ends(node, 9s));
  EXPECT_TRUE(run_until_catch_up_ends(node, 2s));
}

TEST_P(ReadinessTest, StaysUnreadyWhileReadingPeerLog) {
  std::vector<SignedHeader> headers;
  for (const BlockPtr& block : make_chain(18 * kMaxLogCredit, {}, 0)) headers.push_back(*block);
  TestNode& node = create_node({&start_header_peer(headers), &producer});
  node.store.append_events({}, std::span(headers).first(headers.size() - 1));
  node.read_completion_delay = 900ms;  // For each page.
  start_node(node);
  EXPECT_FALSE(run_until_catch_up_ends(node, 15s));
  ASSERT_TRUE(run_until([&] { return get_status(node).has_all_headers; }, 10s));
  EXPECT_TRUE(node.store.find_header(headers.back().block_id));
}

TEST_P(ReadinessTest, RereadDelaysNoStartAtThePeersHeightAndNoReadyNode) {
  TestNode& node = start_new_node({&start_peer_with_endless_log({})});
  add_producer_key(node);
  EXPECT_TRUE(run_until_ready(node, 11s));
  add_producer_key(node);
  EXPECT_FALSE(run_until_unready(node, 3s));
}

TEST_P(ReadinessTest, MissingBlockFilesThatThePeersHavePrunedAreReported) {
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
