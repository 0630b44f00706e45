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

  double measure_delivery_ms() {
    const TimePoint start_time = events.get_time();
    std::ranges::shuffle(transactions, random);
    const BlockPtr block = make_test_block(transactions);
    correct_nodes[0].publish_block(block);
    EXPECT_TRUE(run_until_delivered(block, 10s));
    return to_milliseconds(events.get_time() - start_time);
  }

  std::uint64_t count_compositions() const {
    return correct_nodes[2].get_engine().get_counters().composed_block_count;
  }

  /// Covers the packets of a part that are queued on the links.
  static constexpr double kQueueDelayMs = 40;

  TestRandom random{1};
  std::vector<Bytes> transactions = make_random_transactions(random, 4'000, 400, 600);
  const std::vector<Bytes> unrelated_transactions =
      make_random_transactions(random, 1'000, 4'000, 5'000);
  Engine& engine = correct_nodes[0].get_engine();
};

TEST_F(DraftDelay, BlockDoesNotWaitForAnUnrelatedDraft) {
  const double undrafted_ms = measure_delivery_ms();
  create_draft(1, transactions);
  events.advance_time(2s);
  create_draft(2, unrelated_transactions);
  EXPECT_LT(measure_delivery_ms(), undrafted_ms);
  EXPECT_EQ(count_compositions(), 1u);
}

TEST_F(DraftDelay, BlockDoesNotWaitForALargePartOfWhichItUsesLittle) {
  transactions.push_back(unrelated_transactions.back());
  const double undrafted_ms = measure_delivery_ms();
  std::vector<Bytes> first_part = transactions;
  std::erase(first_part, unrelated_transactions.back());
  const DraftId draft_id = create_draft(1, first_part);
  events.advance_time(2s);
  append_part(draft_id, unrelated_transactions);
  EXPECT_LT(measure_delivery_ms(), undrafted_ms);
  EXPECT_EQ(count_compositions(), 1u);
}

TEST_F(DraftDelay, BlockDoesNotWaitForAnUnusedPartBeforeItsOwn) {
  const double undrafted_ms = measure_delivery_ms();
  append_part(create_draft(1, unrelated_transactions), transactions);
  events.advance_time(400ms);
  EXPECT_LT(measure_delivery_ms(), undrafted_ms + kQueueDelayMs);
}

TEST_F(DraftDelay, BlockPrefersTheDraftThatHasArrivedToItsCopiesInTransit) {
  const double undrafted_ms = measure_delivery_ms();
  create_draft(1, transactions);
  events.advance_time(2s);
  std::vector<Bytes> copy = transactions;
  copy.insert(copy.end(), unrelated_transactions.begin(), unrelated_transactions.begin() + 300);
  for (const std::uint64_t height : {2, 3, 4}) create_draft(height, copy);
  EXPECT_LT(measure_delivery_ms(), undrafted_ms);
  EXPECT_EQ(count_compositions(), 1u);
}

TEST_F(DraftDelay, BlockOvertakesItsOwnPartThatSharesTheLinks) {
  fill_pools({});
  const double undrafted_ms = measure_delivery_ms();
  create_draft(2, unrelated_transactions);
  create_draft(1, transactions);
  EXPECT_LT(measure_delivery_ms(), undrafted_ms + kQueueDelayMs);
}

}  // namespace
}  // namespace blockrelay
