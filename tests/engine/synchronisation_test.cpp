// The held-log exchange, catch-up and readiness, with correct and lying peers.
#include <gtest/gtest.h>

#include "tests/engine/test_network.h"

namespace blockrelay {
namespace {

/// The parameter is the working set's size.
class SynchronisationTest : public testing::TestWithParam<std::size_t>, public TestNetwork {
 protected:
  SynchronisationTest() : TestNetwork(GetParam()) {}

  /// Exceeds the interval at which cursors are saved.
  static constexpr Duration kCursorSaveDuration = 35s;

  static void expect_success(TimePoint, const std::string& error) { EXPECT_EQ(error, ""); }
  static void expect_applied_decision(TimePoint, const DecisionResult& result) {
    EXPECT_EQ(result.message, "");
  }

  void TearDown() override {
    if (producer.engine) {
      EXPECT_EQ(producer.engine->get_counters().ban_count, 0u);
    }
  }

  TestNode& producer = start_new_node();
  const std::vector<BlockPtr> chain = make_chain(5, {}, 300);
};

INSTANTIATE_TEST_SUITE_P(WorkingSet, SynchronisationTest,
                         testing::Values(1, kDefaultWorkingSetSize),
                         testing::PrintToStringParamName());

TEST_P(SynchronisationTest, WipedNodeIsReadyOnlyWithEveryBranchOfALongLog) {
  const auto long_chain = make_chain(2 * kMaxLogCredit + 50);
  const auto empty_blocks = make_chain(2, {}, 0);
  for (const auto* blocks : {&long_chain, &chain, &empty_blocks}) publish_blocks(producer, *blocks);
  TestNode& node = start_new_node({&producer});
  std::size_t max_pending_count = 0;
  ASSERT_TRUE(run_until(
      [&] {
        const EngineStatus status = get_status(node);
        max_pending_count =
            std::max(max_pending_count, status.assembling_block_count + status.unsaved_block_count);
        return status.is_ready();
      },
      30s));
  EXPECT_EQ(node.store.events.size(), producer.store.events.size());
  EXPECT_LE(max_pending_count, 65u);
}

TEST_P(SynchronisationTest, WipedNodeWaitsForItsWipedPeers) {
  // The transfer lasts longer than the timeout for peers.
  const auto large_chain = make_chain(20, {}, 2'000);
  publish_blocks(producer, large_chain);
  producer.upload_rate = 200e3;
  TestNode* node = &producer;
  for (int hop_count = 0; hop_count < 4; ++hop_count) node = &start_new_node({node});
  ASSERT_TRUE(run_until_ready(*node, 2min));
  EXPECT_EQ(get_status(*node).tip.height, large_chain.size());
}

TEST_P(SynchronisationTest, WaitsForAWipedPeerWhoseFirstBlockIsSlow) {
  publish_blocks(producer, make_chain(1, {}, 20'000));
  producer.upload_rate = 200e3;
  TestNode& node = start_new_node({&start_new_node({&producer})});
  EXPECT_FALSE(run_until_ready(node, 12s));
  EXPECT_EQ(get_status(node).not_ready_reason, "catching up: every peer is catching up too");
  ASSERT_TRUE(run_until_ready(node, 2min));
  EXPECT_EQ(get_status(node).tip.height, 1u);
}

TEST_P(SynchronisationTest, NewNetworkIsReadyWithoutATimeout) {
  TestNode& first = create_node();
  TestNode& second = create_node({&first});
  TestNode& third = create_node({&second});
  first.config.peers.configured_peers = third.config.peers.configured_peers;
  for (TestNode* node : {&first, &second, &third}) start_node(*node);
  for (const TestNode* node : {&first, &second, &third}) EXPECT_FALSE(get_status(*node).is_ready());
  for (const TestNode* node : {&first, &second, &third})
    EXPECT_TRUE(run_until_ready(*node, (kMaxHeaderDepth + 8) * kLinkDelay));
}

TEST_P(SynchronisationTest, BlocksQueuedBehindOthersOnASlowLinkAreNotStalled) {
  const auto large_chain = make_chain(20, {}, 2'000);
  publish_blocks(producer, large_chain);
  producer.upload_rate = 200e3;
  TestNode& node = start_new_node({&producer});
  ASSERT_TRUE(run_until_ready(node, 2min));
  EXPECT_EQ(get_status(node).tip.height, large_chain.size());
  EXPECT_EQ(node.engine->get_counters().released_block_count, 0u);
}

TEST_P(SynchronisationTest, UnavailableBlocksDoNotStarveHigherBlocksOfTheSamePeer) {
  const auto long_chain = make_chain(100);
  publish_blocks(producer, long_chain);
  for (const BlockPtr& block : long_chain) producer.store.damaged_ids.insert(block->block_id);
  producer.store.damaged_ids.erase(long_chain.back()->block_id);
  start_node(producer);
  TestNode& node = start_new_node({&producer});
  EXPECT_TRUE(
      run_until([&] { return node.has_state(long_chain.back(), BlockState::kHeld); }, 1min));
}

TEST_P(SynchronisationTest, RepairsABlockWhoseProducerHasLeftTheSet) {
  publish_block(producer, chain[0]);
  TestNode& node = start_new_node({&producer});
  ASSERT_TRUE(run_until_delivered(node, chain[0]));
  node.config.producers.clear();
  start_node(node);
  node.store.damaged_ids = {chain[0]->block_id};
  node.engine->report_damaged_block(get_time(), get_block_reference(*chain[0]));
  EXPECT_TRUE(run_until([&] { return node.store.damaged_ids.empty(); }));
}

TEST_P(SynchronisationTest, CatchesUpFromAllPeers) {
  const auto large_chain = make_chain(12, {}, 2'000);
  TestNode& relay = start_new_node({&producer});
  publish_blocks(producer, large_chain);
  ASSERT_TRUE(run_until_delivered(relay, large_chain.back()));
  TestNode& node = start_new_node({&producer, &relay});
  ASSERT_TRUE(run_until_delivered(node, large_chain.back()));
  const double relay_share = 1.0 * relay.engine->get_fetch_counters().served_bytes /
                             node.engine->get_fetch_counters().received_bytes;
  EXPECT_NEAR(relay_share, 0.5, 0.25);
}

TEST_P(SynchronisationTest, ShortIdsNeedNoReadWhileAPeerLacksTheirBlocks) {
  const auto large_chain = make_chain(4, {}, 10'000);
  const TestNode& lagging_peer = start_withholding_peer({});
  producer.engine->add_peer(get_time(), {lagging_peer.get_node_id(), "127.0.0.1", 1});
  advance_time(1s);
  publish_blocks(producer, large_chain);
  for (const bool is_any_peer_behind : {true, false}) {
    TestNode& node = create_node({&producer});
    for (const BlockPtr& block : large_chain) node.pool.push_back(make_block_segment(block));
    start_node(node);
    ASSERT_TRUE(run_until_delivered(node, large_chain.back()));
    EXPECT_EQ(producer.store.chunk_read_count == 0, is_any_peer_behind);
    producer.engine->remove_peer(get_time(), lagging_peer.get_node_id());
    advance_time(1s);
  }
}

TEST_P(SynchronisationTest, SteadyStateCostsOneSmallMessagePerLinkLogAndBlock) {
  TestNode& node = start_new_node({&producer});
  advance_time(1s);
  node.sent_sync_message_count = node.sent_sync_bytes = 0;
  for (const BlockPtr& block : chain) {
    publish_block(producer, block);
    receive_block(node, block);
    EXPECT_FALSE(run_until([&] { return !get_status(node).is_ready(); }, 5s));
  }
  EXPECT_EQ(node.sent_sync_message_count, 2 * chain.size());
  EXPECT_EQ(node.sent_sync_bytes, 2 * 47 * chain.size());
}

TEST_P(SynchronisationTest, RestartResumesFromTheSavedCursor) {
  publish_blocks(producer, chain);
  TestNode& node = create_node({&producer});
  node.config.producer_key.reset();
  start_node(node);
  advance_time(kCursorSaveDuration);
  producer.sent_sync_bytes = 0;
  start_node(node);
  EXPECT_FALSE(get_status(node).is_ready());
  EXPECT_TRUE(run_until_ready(node, 1s));
  EXPECT_LT(producer.sent_sync_bytes, 3 * sizeof(BlockId)) << "expected only the tip's ID";
}

TEST_P(SynchronisationTest, NodeThatIsNeverIdleSavesItsCursor) {
  publish_blocks(producer, chain);
  TestNode& node = create_node({&producer});
  node.config.producer_key.reset();
  start_node(node);
  ASSERT_TRUE(run_until_ready(node));
  for (const BlockPtr& abandoned_block : make_chain(26, {.key_index = 1})) {
    announce_header(node, *abandoned_block);
    advance_time(5s);
  }
  producer.sent_sync_bytes = 0;
  start_node(node);
  EXPECT_TRUE(run_until_ready(node, 1s));
  EXPECT_LT(producer.sent_sync_bytes, 3 * sizeof(BlockId)) << "expected only the tip's ID";
}

TEST_P(SynchronisationTest, CursorDoesNotPassABlockThatIsNotHeld) {
  publish_blocks(producer, chain);
  producer.store.damaged_ids = {chain[2]->block_id};
  start_node(producer);
  TestNode& node = start_new_node({&producer});
  advance_time(2 * kCursorSaveDuration);
  ASSERT_TRUE(node.has_state(chain.back(), BlockState::kHeld));
  start_node(node);
  publish_block(producer, chain[2]);
  EXPECT_TRUE(run_until_delivered(node, chain.back()));
}

TEST_P(SynchronisationTest, ReadsARestoredLogAgainEvenIfItsLastEntryIsUnchanged) {
  const auto competitors = {make_chain(1)[0], make_chain(1)[0]};
  const MemoryStore backup = producer.store;
  TestNode& node = create_node({&producer});
  for (const BlockPtr& competitor : competitors) {
    stop_node(node);
    producer.store = backup;
    start_node(producer);
    publish_blocks(producer, std::array{competitor, chain[0]});
    start_node(node);
    advance_time(kCursorSaveDuration);
    EXPECT_TRUE(node.has_delivered(competitor));
  }
  EXPECT_EQ(get_status(producer).held_block_count, 3u);
}

TEST_P(SynchronisationTest, FetchesRefusedBlocksOnceTheProducerSetAdmitsThem) {
  publish_blocks(producer, chain);
  for (const bool is_restarted : {false, true}) {
    TestNode& node = create_node({&producer});
    node.config.producers[0].last_height = 2;
    start_node(node);
    EXPECT_TRUE(run_until_ready(node, 1s));
    advance_time(kCursorSaveDuration);
    EXPECT_EQ(get_status(node).held_block_count, 2u);
    node.config.producers = producer.config.producers;
    if (is_restarted) {
      start_node(node);
    } else {
      node.engine->set_producers(get_time(), node.config.producers, expect_success);
    }
    EXPECT_TRUE(run_until_delivered(node, chain.back()));
    EXPECT_EQ(node.engine->get_counters().ban_count, 0u);
  }
}

TEST_P(SynchronisationTest, JoinsAPrunedPeerAtACheckpoint) {
  publish_blocks(producer, chain);
  producer.engine->prune_blocks(get_time(), 3, expect_applied_decision);
  TestNode& node = create_node({&producer});
  node.config.checkpoint = get_block_reference(*chain[2]);
  start_node(node);
  TestNode& node_without_checkpoint = start_new_node({&producer});
  ASSERT_TRUE(run_until_ready(node) && run_until_ready(node_without_checkpoint));
  EXPECT_TRUE(node.has_delivered(chain.back()));
  EXPECT_EQ(get_status(node).held_block_count, 2u);
  EXPECT_EQ(get_status(node_without_checkpoint).undelivered_block_count, 3u);
}

TEST_P(SynchronisationTest, ForgetsABlockThatItsHolderPrunesDuringTheDownload) {
  publish_blocks(producer, chain);
  start_node(producer);
  TestNode& node = start_new_node({&producer});
  ASSERT_TRUE(run_until([&] { return get_status(node).missing_block_count > 0; }));
  producer.engine->prune_blocks(get_time(), 3, expect_applied_decision);
  advance_time(15s);
  EXPECT_EQ(get_status(node).missing_block_count, 0u);
  EXPECT_EQ(get_status(node).held_block_count, 3u);
  EXPECT_FALSE(get_status(node).is_catching_up);
  EXPECT_EQ(node.warnings.at(0).kind, WarningKind::kChainGap);
}

TEST_P(SynchronisationTest, RepairsADamagedBlockWithoutNewEventsAndThenServesIt) {
  publish_blocks(producer, chain);
  TestNode& relay = start_new_node({&producer});
  advance_time(kCursorSaveDuration);
  relay.store.damaged_ids = {chain[1]->block_id};
  start_node(relay);
  TestNode& node = start_new_node({&relay});
  EXPECT_TRUE(run_until_delivered(node, chain.back(), 15s));
  EXPECT_TRUE(relay.store.damaged_ids.empty());
  EXPECT_EQ(relay.engine->get_counters().damaged_block_count, 1u);
  EXPECT_EQ(relay.reported_events.size(), 2 * chain.size());
}

TEST_P(SynchronisationTest, RestartedProducerStreamsItsLatestBlockOnlyIfAPeerLacksIt) {
  publish_blocks(producer, chain);
  producer.streamed_ids.clear();
  start_new_node({&producer});
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    start_node(producer);
    advance_time(3s);
    EXPECT_EQ(producer.streamed_ids, std::vector{chain.back()->block_id});
  }
}

TEST_P(SynchronisationTest, UnreachablePeerTimesOutAndALaterCatchUpIsReported) {
  publish_blocks(producer, make_chain(200));
  stop_node(producer);
  TestNode& node = start_new_node({&producer});
  EXPECT_FALSE(run_until_ready(node, 9s));
  EXPECT_EQ(get_status(node).not_ready_reason, "catching up: connecting to peers");
  EXPECT_TRUE(run_until([&] { return !get_status(node).is_catching_up; }, 2s));
  EXPECT_FALSE(run_until_ready(node, 2s));
  EXPECT_EQ(node.warnings.at(0).kind, WarningKind::kNoPeers);
  start_node(producer);
  EXPECT_TRUE(run_until([&] { return get_status(node).is_catching_up; }));
  EXPECT_TRUE(run_until_ready(node));
  EXPECT_GE(get_status(node).tip.height, 199u);
}

TEST_P(SynchronisationTest, FalseEntriesStopNeitherProgressNorReadiness) {
  std::vector<BlockReference> false_entries(kMaxLogCredit, {1'000'000, chain[0]->block_id});
  for (std::size_t index = 1; index < false_entries.size(); ++index) {
    false_entries[index] = {index, compute_chain_id(std::to_string(index))};
  }
  TestNode& node = start_new_node({&start_withholding_peer({}, false_entries), &producer});
  for (const BlockPtr& block : chain) {
    advance_time(2s);
    publish_block(producer, block);
    EXPECT_TRUE(run_until_delivered(node, block, 1s));
  }
  EXPECT_TRUE(run_until_ready(node, 2s));
}

TEST_P(SynchronisationTest, WithheldBlocksStopNeitherProgressNorReadiness) {
  std::vector<SignedHeader> withheld_headers;
  for (const BlockPtr& block : make_chain(200)) withheld_headers.push_back(*block);
  TestNode& node = start_new_node({&start_withholding_peer(withheld_headers), &producer});
  advance_time(1s);
  publish_blocks(producer, chain);
  EXPECT_TRUE(run_until_delivered(node, chain.back(), 1s));
  EXPECT_TRUE(run_until_ready(node, 11s));
  EXPECT_FALSE(run_until([&] { return get_status(node).is_catching_up; }, 30s));

  publish_blocks(producer, make_chain(1, {.parent = chain.back().get()}));
  EXPECT_FALSE(run_until([&] { return get_status(node).is_catching_up; }, 5s));
  EXPECT_EQ(get_status(node).tip.height, chain.size() + 1);
}

TEST_P(SynchronisationTest, BansAPeerThatViolatesFlowControl) {
  const std::vector<BlockReference> entries(kMaxLogCredit, {1, chain[0]->block_id});
  const std::vector<SyncMessage> messages = {
      LogEntriesMessage{1, {}, true, entries}, LogCreditMessage{kMaxLogCredit},
      GetHeadersMessage{{chain[0]->block_id}}, HeadersMessage{{*chain[0]}, {}}};
  for (const SyncMessage& message : messages) {
    TestNode& peer = start_withholding_peer({});
    TestNode& node = start_new_node({&peer});
    advance_time(1s);
    peer.send_sync_message(0, message);
    peer.send_sync_message(0, message);
    advance_time(1s);
    EXPECT_EQ(node.engine->get_counters().ban_count, 1u) << "type=" << message.index();
  }
}

TEST_P(SynchronisationTest, SendsNoEntriesIntoAFullQueue) {
  TestNode& node = start_new_node({&producer});
  advance_time(1s);
  producer.queued_control_bytes = kMaxQueuedSyncBytes;
  producer.sent_sync_bytes = 0;
  publish_blocks(producer, chain);
  advance_time(2s);
  EXPECT_EQ(producer.sent_sync_bytes, 0u);
  producer.queued_control_bytes = 0;
  EXPECT_TRUE(run_until_delivered(node, chain.back()));
}

TEST_P(SynchronisationTest, RingConvergesAfterRandomForksCrashesWipesAndSaveFailures) {
  for (const std::uint64_t seed : get_test_seeds(/*default_seed_count=*/10)) {
    SCOPED_TRACE(describe_seed(seed));
    TestRandom random(seed);
    const bool uses_lookups = GetParam() < kDefaultWorkingSetSize;
    TestNetwork network(GetParam() + (uses_lookups ? seed % 3 : 0));
    std::vector nodes = {&network.start_new_node()};
    while (nodes.size() < 4) nodes.push_back(&network.start_new_node({nodes.back()}));
    nodes.push_back(&network.start_new_node({nodes.back(), nodes.front()}));
    std::vector<BlockPtr> blocks = {nullptr};
    while (blocks.size() <= 30) {
      const TestBlockOptions options{blocks[random() % blocks.size()].get(), 0,
                                     make_random_bytes(random, 8)};
      blocks.push_back(make_random_block(random, random() % 3 * 150, options));
      network.publish_block(*nodes[0], blocks.back());
      network.advance_time(random() % 500 * 1ms);
      TestNode& node = *nodes[1 + random() % 4];
      if (uses_lookups) node.read_completion_delay = blocks.size() % 3 * 50ms;
      const auto fault_index = random() % 6;
      if (fault_index < 4) node.store.failure = static_cast<MemoryStore::Failure>(fault_index);
      if (fault_index == 5) node.store = {};
      if (fault_index >= 4) network.start_node(node);
    }
    for (TestNode* node : nodes) node->store.failure = MemoryStore::Failure::kNone;
    network.advance_time(5s);
    for (const TestNode* node : nodes) {
      EXPECT_EQ(node->store.events.size(), nodes[0]->store.events.size());
      EXPECT_EQ(node->engine->get_block_index().get_view().event_sequence,
                node->store.events.size());
      EXPECT_EQ(network.get_status(*node).not_ready_reason, "");
      EXPECT_EQ(node->engine->get_counters().ban_count, 0u);
    }
  }
}

TEST(RestoredLog, PeerFetchesASideBlockThatWasAbsentBeforeTheRestore) {
  // At the restore, the node has read the shorter log to its end, but has unresolved entries.
  for (const std::size_t block_count : {kMaxLogCredit + 100, 2 * kMaxLogCredit + 100}) {
    SCOPED_TRACE(block_count);
    TestNetwork network;
    TestNode& producer = network.start_new_node();
    const BlockPtr side_block = network.make_chain(1)[0];
    const auto chain = network.make_chain(block_count, {}, 1);
    network.publish_block(producer, side_block);
    network.publish_blocks(producer, chain);
    const MemoryStore backup = producer.store;
    TestNode& node = network.start_new_node({&producer});
    ASSERT_TRUE(network.run_until(
        [&] { return producer.sent_sync_bytes > kMaxLogCredit * sizeof(BlockId); }));
    network.set_rejected(producer, side_block);
    ASSERT_TRUE(network.run_until_delivered(node, chain[kMaxLogCredit], 30s));
    network.stop_node(producer);
    ASSERT_FALSE(node.has_delivered(side_block) || node.has_delivered(chain.back()));
    producer.store = backup;
    network.start_node(producer);
    ASSERT_TRUE(network.run_until_delivered(node, chain.back(), 30s));
    EXPECT_TRUE(network.run_until_delivered(node, side_block, 60s));
  }
}

TEST(SyncMessages, MutatedMessageIsRejectedOrSurvivesARoundTrip) {
  const BlockPtr block = make_test_block({});
  const std::vector<SyncMessage> messages = {
      SubscribeLogMessage{1, {300, 7}},
      LogCreditMessage{256},
      LogEntriesMessage{2, {5, 6}, true, {get_block_reference(*block)}},
      LogEntriesMessage{2, {5, 6}, true, {{7, {1}}}, 3, {{7, {1}}}},
      LogEntriesMessage{2, {5, 6}, false, {}, 3, {{7, {1}}}},
      GetHeadersMessage{{block->block_id}},
      HeadersMessage{{*block}, {block->block_id}},
      SubscribeHeaderLogMessage{{1, {300, 7}}, 9},
      HeaderLogCreditMessage{{256}},
      HeaderLogEntriesMessage{{2, {5, 6}, true, {{7, {1}}}, kMaxHeaderDepth}},
      GetTreeHeadersMessage{{block->block_id}, 16},
      TreeHeadersMessage{{*block}}};
  const auto reserialize = [](ByteSpan bytes) {
    return serialize_sync_message(parse_sync_message(bytes));
  };
  for (const std::uint64_t seed : get_test_seeds(/*default_seed_count=*/1'000)) {
    SCOPED_TRACE(describe_seed(seed));
    TestRandom random(seed);
    const SharedBytes original = serialize_sync_message(messages[seed % messages.size()]);
    EXPECT_EQ(to_hex(reserialize(original.bytes).bytes), to_hex(original.bytes));
    const std::size_t offset = random() % original.bytes.size();
    EXPECT_THROW(parse_sync_message(original.bytes.first(offset)), InputError);
    Bytes mutated(original.bytes.begin(), original.bytes.end());
    mutated[offset] = static_cast<std::uint8_t>(random());
    SharedBytes canonical;
    try {
      canonical = reserialize(mutated);
    } catch (const InputError&) {
      continue;
    }
    EXPECT_EQ(to_hex(reserialize(canonical.bytes).bytes), to_hex(canonical.bytes));
  }
}

}  // namespace
}  // namespace blockrelay
