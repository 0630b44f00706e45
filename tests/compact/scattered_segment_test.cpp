// Received segments that refer to the pool's bytes.
#include <gtest/gtest.h>

#include "block/transaction_list.h"
#include "compact/segment_group.h"
#include "pool/transaction_pool.h"
#include "tests/compact/harness/assembly_harness.h"

namespace blockrelay {
namespace {

struct ScatteredSegment : testing::Test {
  /// The pool lacks the transactions whose index modulo 20 is below miss_count.
  void fill_pool(std::size_t miss_count) {
    for (std::size_t index = 0; index < transactions.size(); ++index) {
      if (index % 20 >= miss_count)
        pool.add_transactions(make_transaction_list({&transactions[index], 1}));
    }
  }

  BlockPtr receive_segment(PoolSnapshot snapshot, Bytes manifest = {}) {
    AssemblyHarness harness(block, std::move(snapshot),
                            {std::make_shared<SegmentGroup>(block->header.get_list_bytes())});
    harness.send_manifest(std::move(manifest));
    harness.satisfy_demand();
    BLOCKRELAY_CHECK(harness.result.block != nullptr);
    return harness.result.block;
  }

  /// Also checks the segment's bytes.
  std::size_t count_transactions_in_pool(const BlockPtr& segment) {
    EXPECT_TRUE(std::ranges::equal(segment->body.get_list(), block->body.get_list()));
    std::set<const std::uint8_t*> addresses;
    for (const PoolSegment& arena : pool.get_snapshot()) {
      for (std::size_t index = 0; index < arena.ids.size(); ++index)
        addresses.insert(arena.get_transaction(index).data());
    }
    std::size_t count = 0;
    for (std::size_t index = 0; index < transactions.size(); ++index)
      count += addresses.count(segment->body.get_transaction(index).data());
    return count;
  }

  TestRandom random{1};
  const std::vector<Bytes> transactions = make_random_transactions(random, 10'000);
  const BlockPtr block = make_test_block(transactions);
  TransactionPool pool{1 << 30};
};

TEST_F(ScatteredSegment, CopiesOnlyItsMissesAndReleasesTheDecodedList) {
  fill_pool(1);
  const BlockPtr segment = receive_segment(pool.get_snapshot());
  EXPECT_TRUE(segment->body.scattered_list->decoded_list.expired());
  EXPECT_EQ(count_transactions_in_pool(segment), 9'500U);
}

TEST_F(ScatteredSegment, OutlivesTheRemovalOfItsTransactions) {
  fill_pool(1);
  const BlockPtr segment = receive_segment(pool.get_snapshot());
  pool.remove_transactions(block->body.transaction_ids);
  ASSERT_EQ(pool.get_allocated_bytes(), 0U);
  EXPECT_EQ(count_transactions_in_pool(segment), 0U);
}

TEST_F(ScatteredSegment, KeepsTheDecodedListIfThePoolHasLessThanHalf) {
  fill_pool(11);
  EXPECT_EQ(count_transactions_in_pool(receive_segment(pool.get_snapshot())), 0U);
}

TEST_F(ScatteredSegment, PinsNoMuchLargerPool) {
  for (const Bytes& transaction : transactions) {
    pool.add_transactions(
        make_transaction_list(std::array{transaction, make_random_bytes(random, 1'000)}));
  }
  EXPECT_EQ(count_transactions_in_pool(receive_segment(pool.get_snapshot())), 0U);
}

TEST_F(ScatteredSegment, RetainsNeitherACompetitorNorAnArenaThatThePoolHasDropped) {
  fill_pool(1);
  PoolSnapshot snapshot = pool.get_snapshot();
  pool.remove_transactions(block->body.transaction_ids);
  snapshot.push_back(make_block_segment(make_test_block(transactions)));
  const std::vector<std::weak_ptr<const void>> owners{snapshot[0].owner, snapshot.back().owner};
  const BlockPtr segment = receive_segment(std::move(snapshot));
  EXPECT_TRUE(owners[0].expired() && owners[1].expired());
  EXPECT_EQ(count_transactions_in_pool(segment), 0U);
}

TEST_F(ScatteredSegment, ServesAsAPoolSegmentForACompetitor) {
  fill_pool(1);
  AssemblyHarness harness(block, {make_block_segment(receive_segment(pool.get_snapshot()))});
  harness.send_manifest();
  EXPECT_TRUE(harness.has_source_block());
}

TEST_F(ScatteredSegment, FalseMatchSuppliesNeitherItsBytesNorItsLogSequence) {
  fill_pool(1);
  std::vector<Bytes> forged_transactions = transactions;
  Bytes& decoy = forged_transactions[1'000];
  decoy = make_random_bytes(random, decoy.size());
  pool.add_transactions(make_transaction_list({&decoy, 1}));
  pool.assign_log_sequences(/*first_sequence=*/7, SIZE_MAX);
  const BlockPtr segment =
      receive_segment(pool.get_snapshot(), forge_manifest(*block, forged_transactions));
  // The search for the false match also discards a few correct ones.
  EXPECT_GT(count_transactions_in_pool(segment), 9'400U);
  const auto& sequences = segment->body.log_sequences;
  std::vector<std::uint64_t> expected(transactions.size());
  pool.find_log_sequences(block->body.transaction_ids, expected);
  EXPECT_LT(std::ranges::count(sequences, 0), 600);
  EXPECT_TRUE(std::ranges::equal(sequences, expected, [](auto sequence, auto expected_sequence) {
    return sequence == 0 || sequence == expected_sequence;
  }));
}

}  // namespace
}  // namespace blockrelay
