// The pool's side of the pool log.
#include <gtest/gtest.h>

#include <set>
#include <thread>

#include "block/merkle.h"
#include "pool/transaction_pool.h"
#include "tests/support/blocks.h"

namespace blockrelay {
namespace {

class LogSequences : public testing::Test {
 protected:
  LogSequences() { compute_transaction_ids(spans, ids); }

  PoolAddResult add_range(std::size_t begin, std::size_t count) {
    return pool.add_transactions(std::span(spans).subspan(begin, count), {});
  }

  std::vector<std::uint64_t> find_sequences() const {
    std::vector<std::uint64_t> sequences(ids.size());
    pool.find_log_sequences(ids, sequences);
    return sequences;
  }

  TestRandom random{1};
  const std::vector<Bytes> transactions = make_random_transactions(random, 20'000);
  const std::vector<ByteSpan> spans{transactions.begin(), transactions.end()};
  std::vector<Hash> ids = std::vector<Hash>(spans.size());
  std::size_t evicted_count = 0;
  TransactionPool pool{4'000'000, [this](std::size_t count) { evicted_count += count; }};
};

TEST_F(LogSequences, EachNumberNamesItsTransactionDuringInsertionsAndCompactions) {
  std::vector<Hash> logged_ids(1);
  const auto log_batch = [&] {
    const LogBatch batch = pool.assign_log_sequences(logged_ids.size(), 10'000);
    EXPECT_LE(batch.list_bytes, 10'000U);
    for (const ByteSpan transaction : batch.transactions)
      logged_ids.push_back(compute_transaction_id(transaction));
  };
  std::atomic<bool> is_finished = false;
  std::jthread ledger([&] {
    for (std::size_t begin = 0; begin < ids.size(); begin += 1'000) {
      add_range(begin, 1'000);
      pool.remove_transactions(std::span(ids).subspan(begin + 100, 800));
    }
    is_finished = true;
  });
  while (!is_finished || pool.estimate_unlogged_bytes() > 0) log_batch();
  const std::vector<std::uint64_t> sequences = find_sequences();
  for (std::size_t index = 0; index < ids.size(); ++index) {
    const bool is_removed = (index + 900) % 1'000 < 800;
    ASSERT_EQ(logged_ids.at(sequences[index]), is_removed ? Hash{} : ids[index]) << index;
  }
  EXPECT_EQ(std::set(logged_ids.begin(), logged_ids.end()).size(), logged_ids.size());

  pool.clear_log_sequences();
  EXPECT_EQ(find_sequences(), std::vector<std::uint64_t>(ids.size()));
  EXPECT_EQ(pool.assign_log_sequences(1, SIZE_MAX).transactions.size(), 4'000U);
}

TEST_F(LogSequences, RestoredTransactionsLastOnlyIfTheLedgerAddsThem) {
  add_range(0, 10);
  ASSERT_TRUE(pool.restore_transactions(std::span(spans).first(1'000), 7));
  EXPECT_EQ(add_range(990, 20).added_count, 20U);
  EXPECT_EQ(add_range(990, 20).duplicate_count, 20U);
  EXPECT_EQ(pool.remove_transactions(std::span(ids).subspan(500, 5)), 0U);
  EXPECT_EQ(pool.get_transaction_count(), 1'005U);
  const PoolUsage ledger_usage = pool.get_ledger_usage();
  EXPECT_EQ(ledger_usage.transaction_count, 30U);
  pool.remove_restored_transactions();
  EXPECT_EQ(pool.get_used_bytes(), ledger_usage.used_bytes);
  EXPECT_EQ(pool.get_transaction_count(), 30U);
  const std::vector<std::uint64_t> sequences = find_sequences();
  EXPECT_EQ((std::array{sequences[0], sequences[10], sequences[999], sequences[1'000]}),
            (std::array<std::uint64_t, 4>{7, 0, 1'006, 0}));
}

TEST_F(LogSequences, RestoredTransactionsNeverCauseAnEviction) {
  add_range(0, 1'000);
  EXPECT_FALSE(pool.restore_transactions(std::span(spans).last(11'000), 1));
  ASSERT_TRUE(pool.restore_transactions(std::span(spans).last(8'000), 1));
  add_range(1'000, 10'000);
  EXPECT_EQ(evicted_count, 0U);
  EXPECT_EQ(pool.get_transaction_count(), 11'000U);
}

}  // namespace
}  // namespace blockrelay
