#include <atomic>
#include <list>
#include <map>
#include <set>
#include <thread>

#include "block/merkle.h"
#include "pool/transaction_pool.h"
#include "tests/support/blocks.h"
#include "tests/support/errors.h"

namespace blockrelay {
namespace {

class ReferencePool {
 public:
  explicit ReferencePool(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  PoolAddResult add_transactions(std::span<const Bytes> transactions) {
    PoolAddResult result;
    for (const Bytes& transaction : transactions) {
      const Hash id = compute_transaction_id(transaction);
      if (entries.contains(id)) {
        ++result.duplicate_count;
        continue;
      }
      ++result.added_count;
      entries[id] = order_.insert(order_.end(), {id, transaction.size() + kPoolEntryOverheadBytes});
      used_bytes += order_.back().second;
      while (used_bytes > max_bytes_)
        result.evicted_count += remove_transaction(order_.front().first);
    }
    return result;
  }

  std::size_t remove_transaction(Hash id) {
    if (!entries.contains(id)) return 0;
    used_bytes -= entries[id]->second;
    order_.erase(entries[id]);
    return entries.erase(id);
  }

  std::map<Hash, std::list<std::pair<Hash, std::size_t>>::iterator> entries;
  std::size_t used_bytes = 0;

 private:
  std::size_t max_bytes_;
  std::list<std::pair<Hash, std::size_t>> order_;
};

/// Also checks that each entry's bytes have its ID.
std::set<Hash> collect_snapshot_ids(const PoolSnapshot& snapshot) {
  std::set<Hash> ids;
  for (const PoolSegment& segment : snapshot) {
    for (std::size_t index = 0; index < segment.ids.size(); ++index) {
      EXPECT_EQ(compute_transaction_id(segment.get_transaction(index)), segment.ids[index]);
      ids.insert(segment.ids[index]);
    }
  }
  return ids;
}

TEST(TransactionPool, MatchesReferenceUnderRandomOperations) {
  for (const std::uint64_t seed : get_test_seeds(6)) {
    SCOPED_TRACE(describe_seed(seed));
    TestRandom random(seed);
    const std::size_t max_bytes = 300'000 << seed % 5;
    std::vector<Bytes> candidates = make_random_transactions(random, 1'500, 1, 4'000);
    for (int count = 0; count < 10; ++count) {
      candidates[random() % candidates.size()] = make_random_bytes(random, 1 + random() % 200'000);
    }
    TransactionPool pool(max_bytes);
    ReferencePool reference(max_bytes);
    for (int step = 0; step < 100; ++step) {
      std::vector<Bytes> batch(random() % (2U << random() % 10));
      for (Bytes& transaction : batch) transaction = candidates[random() % candidates.size()];
      if (random() % 2 == 0) {
        ASSERT_EQ(pool.add_transactions(make_transaction_list(batch)),
                  reference.add_transactions(batch));
      } else {
        const auto ids = make_test_block(batch)->body.transaction_ids;
        std::size_t expected_count = 0;
        for (const Hash& id : ids) expected_count += reference.remove_transaction(id);
        ASSERT_EQ(pool.remove_transactions(ids), expected_count);
      }
      ASSERT_EQ(pool.get_transaction_count(), reference.entries.size());
      ASSERT_EQ(pool.get_used_bytes(), reference.used_bytes);
      ASSERT_LE(pool.get_allocated_bytes(), max_bytes + max_bytes / 16 + (192 << 10));
    }
    const std::set<Hash> ids = collect_snapshot_ids(pool.get_snapshot());
    for (const auto& [id, position] : reference.entries) ASSERT_TRUE(ids.contains(id));
  }
}

TEST(TransactionPool, MalformedListChangesNothing) {
  TransactionPool pool(1 << 20);
  EXPECT_TRUE(throws_error<InputError>(
      [&] {
        pool.add_transactions(Bytes{1, 0, 0, 0, 7, 9});
      },
      "transaction 1"));
  EXPECT_EQ(pool.get_transaction_count(), 0U);
  EXPECT_TRUE(pool.get_snapshot().empty());
}

TEST(TransactionPool, TransactionAboveTheLimitDisplacesNothing) {
  TransactionPool pool(1'000);
  EXPECT_EQ(pool.add_transactions(make_transaction_list(std::vector<Bytes>{{1}, Bytes(1'000)})),
            (PoolAddResult{.added_count = 2, .evicted_count = 1}));
  EXPECT_EQ(pool.get_used_bytes(), 1 + kPoolEntryOverheadBytes);
}

TEST(TransactionPool, ScatteredRemovalsReleaseMemoryButNotSnapshots) {
  TestRandom random(1);
  const BlockPtr block = make_random_block(random, 50'000);
  TransactionPool pool(1 << 30);
  pool.add_transactions(block->body.get_list());
  const PoolSnapshot snapshot = pool.get_snapshot();
  const std::size_t initial_bytes = pool.get_allocated_bytes();
  auto ids = block->body.transaction_ids;
  std::shuffle(ids.begin(), ids.end(), random);
  for (const Hash& id : std::span(ids).first(48'000)) pool.remove_transactions({&id, 1});
  EXPECT_LT(pool.get_allocated_bytes(), initial_bytes / 10);
  EXPECT_EQ(pool.remove_transactions(ids), 2'000U);
  EXPECT_EQ(pool.get_allocated_bytes(), 0U);
  EXPECT_EQ(collect_snapshot_ids(snapshot), collect_snapshot_ids({make_block_segment(block)}));
}

TEST(TransactionPool, SnapshotsAreCompleteDuringConcurrentUpdates) {
  TestRandom random(1);
  const BlockPtr resident = make_random_block(random, 100);
  TransactionPool pool(1 << 30);
  pool.add_transactions(resident->body.get_list());
  std::atomic<int> update_count = 0;
  const auto update_pool = [&](const std::stop_token& stop_token, std::uint64_t seed) {
    for (TestRandom writer_random(seed); !stop_token.stop_requested(); ++update_count) {
      const BlockPtr block = make_random_block(writer_random, 2'000);
      pool.add_transactions(block->body.get_list());
      pool.remove_transactions(std::span(block->body.transaction_ids).subspan(1));
    }
  };
  const std::jthread first_writer(update_pool, 2), second_writer(update_pool, 3);
  for (int scan_count = 0; scan_count < 30 || update_count < 30; ++scan_count) {
    const std::set<Hash> ids = collect_snapshot_ids(pool.get_snapshot());
    for (const Hash& id : resident->body.transaction_ids) ASSERT_TRUE(ids.contains(id));
  }
}

}  // namespace
}  // namespace blockrelay
