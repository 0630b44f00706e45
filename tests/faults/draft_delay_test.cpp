// A draft in transit must not make a block slower than it is without drafts.
#include <gtest/gtest.h>

#include "tests/faults/harness/fault_network.h"

namespace blockrelay {
namespace {

/// The pools lack every 20th transaction of the block, and all of unrelated_transactions.
struct DraftDelay : testing::Test, FaultNetwork {
  DraftDelay() : FaultNetwork(/*correct_node_count=*/3) {
    std::vector<Bytes> pool_transactions = transactions;
    std::ranges::shuffle(pool_transactions, random);
    fill_pools(std::span(pool_transactions).subspan(transactions.size() / 20));
    events.advance_time(3s);
  }

  DraftId create_draft(std::uint64_t height, std::span<const Bytes> contents) {
    const DraftId draft_id = engine.create_draft(events.get_time(), height, {});
    append_part(draft_id, contents);
    return draft_id;
  }

  void append_part(const DraftId& draft_id, std::span<const Bytes> contents) {
    engine.append_to_draft(events.get_time(), draft_id,
                           engine.get_draft(draft_id).get_transaction_count(),
                           share_body(make_test_block(contents)));
    events.advance_time(10ms);
  }

  double measure_delivery_ms(FaultNetwork& network) {
    const TimePoint start_time = network.events.get_time();
    const BlockPtr block = make_test_block(std::vector(transactions.rbegin(), transactions.rend()));
    network.correct_nodes[0].publish_block(block);
    EXPECT_TRUE(network.run_until_delivered(block, 10s));
    return to_milliseconds(network.events.get_time() - start_time);
  }

  /// Uses another network, because a node also matches a block with its competitors.
  double measure_undrafted_ms() {
    FaultNetwork network(correct_nodes.size());
    for (FaultNode& node : network.correct_nodes) node.pool = correct_nodes[0].pool;
    network.events.advance_time(3s);
    return measure_delivery_ms(network);
  }

  std::uint64_t count_compositions() const {
    return correct_nodes[2].get_engine().get_counters().composed_block_count;
  }

  /// Covers the jobs that examine the drafts, and the queued packets of a part.
  static constexpr double kMaxDelayFactor = 1.2;

  TestRandom random{1};
  std::vector<Bytes> transactions = make_random_transactions(random, 4'000, 400, 600);
  const std::vector<Bytes> unrelated_transactions =
      make_random_transactions(random, 1'000, 4'000, 5'000);
  Engine& engine = correct_nodes[0].get_engine();
};

/// The parameter is the age of the last part at the publish call, in ms.
struct DraftDelayByAge : DraftDelay, testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, DraftDelayByAge, testing::Values(0, 300, 900));

TEST_F(DraftDelay, FetchedBlockDoesNotWaitForAnUnrelatedDraft) {
  // The last node has no stream, so it fetches the block while its peers exchange the draft.
  const auto measure_fetch_ms = [&](FaultNetwork& network) {
    network.correct_nodes[2].disconnect_from_node(network.correct_nodes[1]);
    network.correct_nodes[2].exchanges_datagrams = false;
    network.correct_nodes[2].pool = {};
    return measure_delivery_ms(network);
  };
  FaultNetwork network(correct_nodes.size());
  for (FaultNode& node : network.correct_nodes) node.pool = correct_nodes[0].pool;
  network.events.advance_time(3s);
  const double undrafted_ms = measure_fetch_ms(network);
  create_draft(2, unrelated_transactions);
  const double drafted_ms = measure_fetch_ms(*this);
  EXPECT_LT(drafted_ms, kMaxDelayFactor * undrafted_ms);
}

/// The last node lacks a large block, which it can fetch only from the producer.
struct DraftDelayDuringFetch : DraftDelay {
  DraftDelayDuringFetch() { publish_missed_block(*this); }

  void publish_missed_block(FaultNetwork& network) const {
    std::deque<FaultNode>& nodes = network.correct_nodes;
    for (const std::size_t index : {0, 1}) nodes[2].disconnect_from_node(nodes[index]);
    // This link stays open, because a producer ignores a draft that precedes most of its links.
    network.faulty_node.exchanges_datagrams = network.faulty_node.exchanges_messages = false;
    nodes[2].exchanges_datagrams = false;
    nodes[1].pool.push_back(make_block_segment(missed_block));
    nodes[0].publish_block(missed_block);
    network.events.advance_time(3s);
    nodes[1].pool.pop_back();
  }

  static void start_fetch(FaultNetwork& network) {
    network.correct_nodes[2].connect_to_node(network.correct_nodes[0]);
  }

  double measure_relay_ms(FaultNetwork& network) const {
    const TimePoint start_time = network.events.get_time();
    const BlockPtr block = make_test_block(transactions);
    network.correct_nodes[0].publish_block(block);
    EXPECT_TRUE(network.events.run_until(
        [&] { return network.correct_nodes[1].has_delivered(block); }, 10s));
    EXPECT_FALSE(network.correct_nodes[2].has_delivered(missed_block));
    return to_milliseconds(network.events.get_time() - start_time);
  }

  double measure_undrafted_relay_ms(Duration fetch_age) const {
    FaultNetwork network(correct_nodes.size());
    for (FaultNode& node : network.correct_nodes) node.pool = correct_nodes[0].pool;
    network.events.advance_time(3s);
    publish_missed_block(network);
    start_fetch(network);
    network.events.advance_time(fetch_age);
    return measure_relay_ms(network);
  }

  const BlockPtr missed_block =
      make_test_block(make_random_transactions(random, 2'000, 7'000, 7'000));
};

TEST_F(DraftDelayDuringFetch, PartOfADeltaDoesNotYield) {
  fill_pools({});
  const double undrafted_ms = measure_undrafted_relay_ms(0s);
  create_draft(1, transactions);
  events.advance_time(260ms);
  start_fetch(*this);
  EXPECT_LT(measure_relay_ms(*this), undrafted_ms);
  EXPECT_EQ(correct_nodes[1].get_engine().get_counters().composed_block_count, 1u);
}

TEST_F(DraftDelayDuringFetch, BlockDoesNotWaitForAnUnusedPartThatHasYielded) {
  const double undrafted_ms = measure_undrafted_relay_ms(2s);
  start_fetch(*this);
  append_part(create_draft(1, unrelated_transactions), transactions);
  events.advance_time(2s);
  EXPECT_LT(measure_relay_ms(*this), kMaxDelayFactor * undrafted_ms);
}

TEST_F(DraftDelayDuringFetch, BlockDoesNotWaitForAnUnusedPartThatHasYieldedAtARelay) {
  transactions.resize(1'000);
  const auto start_relay_fetch = [](FaultNetwork& network) {
    std::deque<FaultNode>& nodes = network.correct_nodes;
    FaultNode& receiver = nodes.emplace_back(network.events, nodes.size() + 1);
    receiver.connect_to_node(nodes[1]);
    network.events.advance_time(5s);
    nodes[2].connect_to_node(nodes[1]);
  };
  const auto measure_receiver_ms = [&](FaultNetwork& network) {
    const TimePoint start_time = network.events.get_time();
    const BlockPtr block = make_test_block(transactions);
    network.correct_nodes[0].publish_block(block);
    EXPECT_TRUE(network.events.run_until(
        [&] { return network.correct_nodes.back().has_delivered(block); }, 10s));
    return to_milliseconds(network.events.get_time() - start_time);
  };
  FaultNetwork network(correct_nodes.size());
  for (FaultNode& node : network.correct_nodes) node.pool = correct_nodes[0].pool;
  network.events.advance_time(3s);
  publish_missed_block(network);
  start_relay_fetch(network);
  network.events.advance_time(1800ms);
  // The receiver's pool is empty, so it fetches a drafted block. It must fetch this one too.
  network.correct_nodes.back().exchanges_datagrams = false;
  const double undrafted_ms = measure_receiver_ms(network);
  start_relay_fetch(*this);
  append_part(create_draft(1, unrelated_transactions), transactions);
  events.advance_time(1800ms);
  EXPECT_LT(measure_receiver_ms(*this), kMaxDelayFactor * undrafted_ms);
}

TEST_F(DraftDelayDuringFetch, YieldingPartOutlastsTheStallTimeout) {
  start_fetch(*this);
  while (correct_nodes.size() < 7) {
    FaultNode& node = correct_nodes.emplace_back(events, correct_nodes.size() + 1);
    node.exchanges_datagrams = false;
    node.connect_to_node(correct_nodes[0]);
  }
  create_draft(1, unrelated_transactions);
  events.advance_time(11s);
  EXPECT_FALSE(correct_nodes[2].has_delivered(missed_block));
  events.advance_time(5s);
  correct_nodes[0].publish_block(make_test_block(unrelated_transactions));
  events.advance_time(500ms);
  EXPECT_EQ(correct_nodes[1].get_engine().get_counters().composed_block_count, 1u);
}

TEST_F(DraftDelay, BlockDoesNotWaitForAnUnrelatedDraft) {
  const double undrafted_ms = measure_undrafted_ms();
  create_draft(1, transactions);
  events.advance_time(2s);
  create_draft(2, unrelated_transactions);
  EXPECT_LT(measure_delivery_ms(*this), undrafted_ms);
  EXPECT_EQ(count_compositions(), 1u);
}

TEST_F(DraftDelay, BlockDoesNotWaitForALargePartOfWhichItUsesLittle) {
  transactions.push_back(unrelated_transactions.back());
  const double undrafted_ms = measure_undrafted_ms();
  std::vector<Bytes> first_part = transactions;
  std::erase(first_part, unrelated_transactions.back());
  const DraftId draft_id = create_draft(1, first_part);
  events.advance_time(2s);
  append_part(draft_id, unrelated_transactions);
  EXPECT_LT(measure_delivery_ms(*this), undrafted_ms);
  EXPECT_EQ(count_compositions(), 1u);
}

TEST_P(DraftDelayByAge, BlockDoesNotWaitForAnUnusedPartBeforeItsOwn) {
  const double undrafted_ms = measure_undrafted_ms();
  append_part(create_draft(1, unrelated_transactions), transactions);
  events.advance_time(400ms + GetParam() * 1ms);
  EXPECT_LT(measure_delivery_ms(*this), kMaxDelayFactor * undrafted_ms);
}

TEST_F(DraftDelay, BlockDoesNotWaitForAnUnusedPartThatItsOwnHasOvertaken) {
  transactions.resize(1'000);
  const double undrafted_ms = measure_undrafted_ms();
  append_part(create_draft(1, make_random_transactions(random, 100, 100'000, 100'000)),
              transactions);
  events.advance_time(1s);
  EXPECT_LT(measure_delivery_ms(*this), kMaxDelayFactor * undrafted_ms);
}

TEST_F(DraftDelay, BlockPrefersTheDraftThatHasArrivedToItsCopiesInTransit) {
  const double undrafted_ms = measure_undrafted_ms();
  create_draft(1, transactions);
  events.advance_time(2s);
  std::vector<Bytes> copy = transactions;
  copy.insert(copy.end(), unrelated_transactions.begin(), unrelated_transactions.begin() + 300);
  for (const std::uint64_t height : {2, 3, 4}) create_draft(height, copy);
  EXPECT_LT(measure_delivery_ms(*this), undrafted_ms);
  EXPECT_EQ(count_compositions(), 1u);
}

TEST_P(DraftDelayByAge, BlockIsNotSlowedByItsOwnPart) {
  const double undrafted_ms = measure_undrafted_ms();
  create_draft(1, transactions);
  events.advance_time(GetParam() * 1ms);
  EXPECT_LT(measure_delivery_ms(*this), kMaxDelayFactor * undrafted_ms);
}

TEST_P(DraftDelayByAge, BlockIsNotSlowedByItsOwnPartThatSharesTheLinks) {
  fill_pools({});
  const double undrafted_ms = measure_undrafted_ms();
  create_draft(2, unrelated_transactions);
  create_draft(3, std::span(unrelated_transactions).subspan(1));
  create_draft(1, transactions);
  events.advance_time(GetParam() * 1ms);
  EXPECT_LT(measure_delivery_ms(*this), kMaxDelayFactor * undrafted_ms);
}

}  // namespace
}  // namespace blockrelay
