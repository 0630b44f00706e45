// False values and floods in synchronisation messages, and lost blocks.
#include <gtest/gtest.h>

#include "engine/holder_client.h"
#include "sync/peer_work_queue.h"
#include "tests/engine/test_network.h"

namespace blockrelay {
namespace {

class SyncLimitsTest : public testing::Test, public TestNetwork {
 protected:
  SyncLimitsTest() {
    publish_blocks(correct_peer, chain);
    EXPECT_TRUE(run_until_delivered(node, chain.back()) && run_until_ready(node));
  }

  /// Returns the bytes per second that the node sends while it receives 1,000 messages per second.
  double measure_reply_rate(const std::function<SyncMessage(std::uint64_t index)>& make_message) {
    constexpr std::uint64_t kMessageCount = 10'000;
    node.sent_sync_bytes = 0;
    for (std::uint64_t index = 0; index < kMessageCount; ++index) {
      faulty_peer.send_sync_message(0, make_message(index));
      if (index % 10 == 0) advance_time(10ms);
    }
    return node.sent_sync_bytes * 1e3 / kMessageCount;
  }

  void expect_progress() {
    const BlockPtr block = make_chain(1, {chain.back().get()})[0];
    publish_block(correct_peer, block);
    EXPECT_TRUE(run_until_delivered(node, block, 1s));
    EXPECT_EQ(get_status(node).not_ready_reason, "");
  }

  TestNode& faulty_peer = start_withholding_peer({});
  TestNode& correct_peer = start_new_node();
  TestNode& node = start_new_node({&faulty_peer, &correct_peer});
  const std::vector<BlockPtr> chain = make_chain(100);
};

TEST_F(SyncLimitsTest, RepeatedSubscriptionsWithAnyCursorGetAboutOnePagePerSecond) {
  const double page_bytes = chain.size() * (sizeof(BlockId) + 1);
  for (const LogCursor cursor : {LogCursor(), LogCursor{UINT64_MAX, 1}}) {
    node.store.query_count = 0;
    EXPECT_LT(measure_reply_rate([&](auto index) {
                return SubscribeLogMessage{index, cursor};
              }),
              1.5 * page_bytes);
    EXPECT_LE(node.store.query_count, 15u);
  }
  expect_progress();
}

TEST_F(SyncLimitsTest, EmptyCreditsGetNoReply) {
  faulty_peer.send_sync_message(0, SubscribeLogMessage{1});
  advance_time(1s);
  EXPECT_EQ(measure_reply_rate([](auto) { return LogCreditMessage{0}; }), 0);
}

TEST_F(SyncLimitsTest, FalseFieldsOfLogEntriesLeaveTheNodeReady) {
  for (std::uint64_t index = 0; index < 40; ++index) {
    const BlockReference false_block{1'000 + index, compute_chain_id(std::to_string(index))};
    faulty_peer.send_sync_message(0, LogEntriesMessage{.subscription_id = index % 8 == 0 ? 9u : 1u,
                                                       .cursor = {UINT64_MAX - index, index},
                                                       .is_log_end = index % 2 == 0,
                                                       .entries = {false_block},
                                                       .sync_depth = index < 10 ? 0 : kMaxSyncDepth,
                                                       .tip = false_block});
    ASSERT_FALSE(run_until([&] { return !get_status(node).is_ready(); }, 500ms));
  }
  expect_progress();
}

TEST_F(SyncLimitsTest, FalseTipsOfMostChosenPeersEndReadinessButNotRelaying) {
  TestNode& second_faulty_peer = start_withholding_peer({});
  node.engine->add_peer(get_time(), {second_faulty_peer.get_node_id(), "127.0.0.1", 1});
  for (const std::uint8_t index : {1, 2}) {
    advance_time(1s);
    for (TestNode* peer : {&faulty_peer, &second_faulty_peer}) {
      const BlockReference tip{1'000u + index, {index}};
      peer->send_sync_message(
          0, LogEntriesMessage{.subscription_id = 1, .is_log_end = true, .tip = tip});
    }
  }
  EXPECT_TRUE(run_until([&] { return !get_status(node).is_ready(); }));
  expect_progress();
}

TEST_F(SyncLimitsTest, FalseSyncDepthOfTheOnlyPeerDelaysAStartByAtMost80Seconds) {
  stop_node(node);
  faulty_peer.script = [&](LinkId link_id, const SyncMessage&) {
    faulty_peer.send_sync_message(
        link_id, LogEntriesMessage{.subscription_id = 1, .is_log_end = true, .sync_depth = 1});
  };
  TestNode& new_node = start_new_node({&faulty_peer});
  EXPECT_FALSE(run_until_ready(new_node, 65s));
  EXPECT_TRUE(run_until_ready(new_node, 16s));
  EXPECT_FALSE(get_status(new_node).has_all_headers);
}

TEST_F(SyncLimitsTest, LogIsReadAgainAlthoughEntriesAreStillBeingSkipped) {
  bool has_subscribed = false;
  std::size_t credit = kMaxLogCredit;
  faulty_peer.script = [&](LinkId link_id, const SyncMessage& message) {
    has_subscribed |= std::holds_alternative<SubscribeLogMessage>(message);
    if (const auto* grant = std::get_if<LogCreditMessage>(&message)) credit += grant->entry_count;
    if (std::holds_alternative<GetHeadersMessage>(message)) {
      faulty_peer.send_sync_message(link_id, HeadersMessage());
    }
  };
  // Skipping starts with the second message.
  std::uint64_t entry_count = 0;
  for (std::uint64_t height = 1'000; height < 1'004; ++height) {
    LogEntriesMessage message{.subscription_id = 1, .is_log_end = true};
    for (; credit > 0; --credit) {
      const std::string name = std::to_string(height * kMaxLogCredit + credit);
      message.entries.push_back({height, compute_chain_id(name)});
    }
    message.cursor.entry_count = entry_count += message.entries.size();
    faulty_peer.send_sync_message(0, message);
    advance_time(12s);
  }
  EXPECT_TRUE(has_subscribed);
  EXPECT_EQ(node.engine->get_counters().ban_count, 0u);
}

TEST_F(SyncLimitsTest, FalseAbsenceRemovesOnlyItsSenderFromTheHolders) {
  faulty_peer.script = [&](LinkId link_id, const SyncMessage& message) {
    if (const auto* request = std::get_if<GetHeadersMessage>(&message)) {
      faulty_peer.send_sync_message(link_id, HeadersMessage{{}, request->block_ids});
    }
  };
  const BlockPtr block = make_chain(1, {chain.back().get()})[0];
  publish_block(correct_peer, block);
  faulty_peer.send_sync_message(0, LogEntriesMessage{1, {}, true, {get_block_reference(*block)}});
  EXPECT_TRUE(run_until_delivered(node, block, 1s));
}

TEST_F(SyncLimitsTest, AbsenceRemovesAHolderThatOnlyAQueryHasFound) {
  stop_node(correct_peer);
  bool is_held = true;
  faulty_peer.script = [&](LinkId link_id, const SyncMessage& message) {
    if (const auto* request = std::get_if<GetHeadersMessage>(&message)) {
      faulty_peer.send_sync_message(link_id, std::exchange(is_held, false)
                                                 ? HeadersMessage{{*chain[0]}}
                                                 : HeadersMessage{{}, request->block_ids});
    }
  };
  node.store.damaged_ids = {chain[0]->block_id};
  node.engine->report_damaged_block(get_time(), get_block_reference(*chain[0]));
  ASSERT_TRUE(run_until([&] { return get_status(node).missing_block_count == 1; }));
  EXPECT_TRUE(run_until([&] { return get_status(node).missing_block_count == 0; }, 15s));
}

TEST_F(SyncLimitsTest, MissingBlockFilesOfTheOnlyHolderHideNoIntactBlock) {
  stop_node(node);
  const auto lost_blocks = make_chain(HolderClient::kRetainedEntryCount + 8, {.key_index = 1}, 1);
  const auto intact_blocks = make_chain(5, {chain.back().get()});
  publish_blocks(correct_peer, lost_blocks);
  publish_blocks(correct_peer, intact_blocks);
  start_node(correct_peer);
  for (const BlockPtr& block : lost_blocks) {
    correct_peer.store.damaged_ids.insert(block->block_id);
    correct_peer.engine->report_damaged_block(get_time(), get_block_reference(*block));
  }
  start_node(node);
  EXPECT_TRUE(run_until_delivered(node, intact_blocks.back(), 3s));
  // A repair adds no log entry, so only reading the log again finds the skipped blocks.
  publish_blocks(correct_peer, lost_blocks);
  EXPECT_TRUE(run_until_delivered(node, lost_blocks.back(), 40s));
}

TEST(PeerWorkQueue, LinksOfOneGroupShareATenthOfACoreAcrossReconnections) {
  struct CountingJobRunner final : JobRunner {
    void submit_job(Job) override { ++job_count; }
    int job_count = 0;
  } job_runner;
  MemoryStore store;
  StoreClient client(store, job_runner);
  PeerWorkQueue queue(client);
  queue.add_peer(9, /*network_group=*/2);
  TimePoint now{1h};
  for (LinkId count = 0; count < 10'000; ++count, now += 1ms) {
    queue.add_peer(count % 4, /*network_group=*/1);
    queue.submit_operation(now, count % 4, /*cost=*/1ms, {});
    queue.remove_peer(now, count % 4);
    ASSERT_TRUE(queue.charge_cost(now, 9, kSignatureCheckCost));
  }
  EXPECT_NEAR(job_runner.job_count, 1'050, 5);
}

}  // namespace
}  // namespace blockrelay
