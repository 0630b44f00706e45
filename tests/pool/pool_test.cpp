#include <atomic>
#include <list>
#include <map>
#include <numeric>
#include <set>
#include <thread>

#include "block/merkle.h"
#include "block/transaction_list.h"
#include "pool/arena.h"
#include "pool/transaction_pool.h"
#include "tests/support/blocks.h"
#include "tests/support/errors.h"

namespace blockrelay {
namespace {

class ReferencePool {
 public:
  struct Entry {
    Hash id;
    Bytes transaction;
    PoolHandle handle = 0;

    std::size_t get_charged_bytes() const {
      return transaction.size() + kPoolEntryOverheadBytes + (handle ? kPoolHandleOverheadBytes : 0);
    }
  };

  explicit ReferencePool(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  PoolAddResult add_transactions(std::span<const Bytes> transactions,
                                 std::span<const PoolHandle> handles) {
    PoolAddResult result;
    for (std::size_t index = 0; index < transactions.size(); ++index) {
      const Hash id = compute_transaction_id(transactions[index]);
      if (entries.contains(id)) {
        ++result.duplicate_count;
        used_bytes -= entries[id]->get_charged_bytes();
      } else {
        ++result.added_count;
        entries[id] = order_.insert(order_.end(), {id, transactions[index]});
      }
      if (!handles.empty()) entries[id]->handle = handles[index];
      used_bytes += entries[id]->get_charged_bytes();
      while (used_bytes > max_bytes_) result.evicted_count += remove_transaction(order_.front().id);
    }
    return result;
  }

  std::size_t remove_transaction(Hash id) {
    if (!entries.contains(id)) return 0;
    used_bytes -= entries[id]->get_charged_bytes();
    order_.erase(entries[id]);
    return entries.erase(id);
  }

  PoolHandle get_handle(const Hash& id) const {
    return entries.contains(id) ? entries.at(id)->handle : 0;
  }

  std::map<Hash, std::list<Entry>::iterator> entries;
  std::size_t used_bytes = 0;

 private:
  std::size_t max_bytes_;
  std::list<Entry> order_;
};

PoolAddResult add_with_handles(TransactionPool& pool, const std::vector<Bytes>& transactions,
                               const std::vector<PoolHandle>& handles) {
  return pool.add_transactions(std::vector<ByteSpan>(transactions.begin(), transactions.end()),
                               handles);
}

/// issued_ids[i] is the transaction that got the handle i + 1.
void expect_equal_handles(const TransactionPool& pool, const ReferencePool& reference,
                          std::span<const Hash> issued_ids) {
  std::vector<PoolHandle> handles(issued_ids.size()), found_handles(issued_ids.size());
  std::iota(handles.begin(), handles.end(), 1);
  std::vector<const PoolArena*> arenas(handles.size());
  std::vector<std::uint32_t> entry_indexes(handles.size()), lengths(handles.size());
  const PoolSnapshot owner = pool.find_transactions(handles, arenas, entry_indexes, lengths);
  pool.find_handles(issued_ids, found_handles);
  for (std::size_t index = 0; index < handles.size(); ++index) {
    const PoolHandle current_handle = reference.get_handle(issued_ids[index]);
    ASSERT_EQ(found_handles[index], current_handle);
    ASSERT_EQ(lengths[index] == 0, current_handle != handles[index]);
    ASSERT_EQ(lengths[index] == 0, arenas[index] == nullptr);
    if (lengths[index] == 0) continue;
    const ByteSpan transaction = arenas[index]->get_transaction(entry_indexes[index]);
    ASSERT_EQ(lengths[index], transaction.size());
    ASSERT_EQ(arenas[index]->get_id(entry_indexes[index]), issued_ids[index]);
    ASSERT_TRUE(
        std::ranges::equal(transaction, reference.entries.at(issued_ids[index])->transaction));
  }
}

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
    std::size_t evicted_count = 0, expected_evicted_count = 0;
    TransactionPool pool(max_bytes, [&](std::size_t count) { evicted_count += count; });
    ReferencePool reference(max_bytes);
    std::vector<Hash> issued_ids;
    for (int step = 0; step < 100; ++step) {
      std::vector<Bytes> batch(random() % (2U << random() % 10));
      for (Bytes& transaction : batch) transaction = candidates[random() % candidates.size()];
      const auto ids = make_test_block(batch)->body.transaction_ids;
      const bool uses_handles = seed % 3 != 0 && random() % 2 == 0;
      std::vector<PoolHandle> handles;
      if (random() % 2 == 0) {
        for (std::size_t index = 0; uses_handles && index < ids.size(); ++index) {
          issued_ids.push_back(ids[index]);
          handles.push_back(issued_ids.size());
        }
        const PoolAddResult expected = reference.add_transactions(batch, handles);
        ASSERT_EQ(uses_handles ? add_with_handles(pool, batch, handles)
                               : pool.add_transactions(make_transaction_list(batch)),
                  expected);
        ASSERT_EQ(evicted_count, expected_evicted_count += expected.evicted_count);
      } else {
        std::size_t expected_count = 0;
        for (const Hash& id : ids) {
          const PoolHandle handle = reference.get_handle(id);
          handles.push_back(handle != 0 ? handle : UINT64_MAX);
          if (handle != 0 || !uses_handles) expected_count += reference.remove_transaction(id);
        }
        ASSERT_EQ(uses_handles ? pool.remove_handles(handles) : pool.remove_transactions(ids),
                  expected_count);
      }
      ASSERT_NO_FATAL_FAILURE(expect_equal_handles(pool, reference, issued_ids));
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

TEST(TransactionPool, RefusedHandlesChangeNothing) {
  TransactionPool pool(1 << 20);
  add_with_handles(pool, {{1}}, {7});
  const auto add_pair = [&](PoolHandle first, PoolHandle second) {
    return [&pool, first, second] { add_with_handles(pool, {{2}, {3}}, {first, second}); };
  };
  EXPECT_TRUE(throws_error<ConflictError>(add_pair(8, 7), "entry 1: handle=7"));
  EXPECT_TRUE(throws_error<ConflictError>(add_pair(8, 8), "entry 1: handle=8"));
  EXPECT_TRUE(throws_error<InputError>(add_pair(8, 0), "entry 1: handle=0"));
  EXPECT_TRUE(throws_error<InputError>(
      [&] {
        add_with_handles(pool, {{2}, {3}}, {8});
      },
      "handle_count=1"));
  EXPECT_TRUE(throws_error<InputError>(
      [&] {
        pool.remove_handles(std::vector<PoolHandle>{7, 0});
      },
      "entry 1: handle=0"));
  EXPECT_EQ(add_with_handles(pool, {{1}, {2}, {2}}, {7, 8, 8}),
            (PoolAddResult{.added_count = 1, .duplicate_count = 2}));
  EXPECT_EQ(pool.get_transaction_count(), 2U);
}

TEST(TransactionPool, IdsWithOnePrefixStayDistinct) {
  TransactionPool pool(1 << 20);
  std::vector<Hash> ids(3);
  ids[1].back() = 1;
  ids[2].back() = 2;
  const Bytes transaction{1};
  pool.add_hashed_transactions(std::vector<ByteSpan>(2, transaction), std::span(ids).first(2),
                               std::vector<PoolHandle>{7, 8});
  std::vector<PoolHandle> handles(3);
  pool.find_handles(ids, handles);
  EXPECT_EQ(handles, (std::vector<PoolHandle>{7, 8, 0}));
  EXPECT_EQ(pool.remove_transactions(std::span(ids).last(2)), 1U);
  pool.find_handles(ids, handles);
  EXPECT_EQ(handles, (std::vector<PoolHandle>{7, 0, 0}));
}

TEST(TransactionPool, OnlyANearlyFullPoolEvictsOnRequest) {
  std::size_t evicted_count = 0;
  TransactionPool pool(1'000, [&](std::size_t count) { evicted_count += count; });
  const std::vector ids{compute_transaction_id(Bytes(600))};
  add_with_handles(pool, {Bytes(600)}, {});
  EXPECT_EQ(pool.evict_if_nearly_full(ids), 0U);
  add_with_handles(pool, {Bytes(100)}, {});
  EXPECT_EQ(pool.evict_if_nearly_full(ids), 1U);
  EXPECT_EQ(evicted_count, 1U);
  EXPECT_EQ(pool.get_used_bytes(), 100 + kPoolEntryOverheadBytes);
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

TEST(TransactionPool, PinnedArenasAreCompactedOnlyAfterTheirRelease) {
  TestRandom random(1);
  const BlockPtr block = make_random_block(random, 10'000);
  TransactionPool pool(1 << 30);
  pool.add_transactions(block->body.get_list());
  PoolSnapshot pinned = pool.get_snapshot();
  pinned.resize(pinned.size() / 2);
  std::vector<std::shared_ptr<const void>> pins;
  for (const PoolSegment& segment : pinned) pins.push_back(segment.pin.lock());
  for (std::size_t index = 0; index < 10'000; ++index) {
    if (index % 10 != 0) pool.remove_transactions({&block->body.transaction_ids[index], 1});
  }
  const PoolSnapshot snapshot = pool.get_snapshot();
  EXPECT_TRUE(std::ranges::equal(std::span(snapshot).first(pinned.size()), pinned, {},
                                 &PoolSegment::owner, &PoolSegment::owner));
  EXPECT_LT(count_entries(snapshot), count_entries(pinned) + 1'500);
  pins.clear();
  pool.remove_transactions({});
  EXPECT_LT(count_entries(pool.get_snapshot()), 1'600U);
}

TEST(TransactionPool, SuccessivePinsEndAtTheLimit) {
  constexpr std::size_t kMaxBytes = 1 << 20;
  TestRandom random(1);
  TransactionPool pool(kMaxBytes);
  std::vector<std::shared_ptr<const void>> pins;
  for (int block_index = 0; block_index < 30; ++block_index) {
    const BlockPtr block = make_random_block(random, 1'000);
    pool.add_transactions(block->body.get_list());
    for (const PoolSegment& segment : pool.get_snapshot()) pins.push_back(segment.pin.lock());
    for (std::size_t index = 0; index < 1'000; ++index) {
      if (index % 50 != 0) pool.remove_transactions({&block->body.transaction_ids[index], 1});
    }
  }
  EXPECT_LT(pool.get_allocated_bytes(), 2 * kMaxBytes);
}

TEST(TransactionPool, SnapshotsAndLookupsAreCompleteDuringConcurrentUpdates) {
  TestRandom random(1);
  const BlockPtr resident = make_random_block(random, 100);
  TransactionPool pool(1 << 30);
  std::vector<PoolHandle> handles(100), found_handles(100);
  std::iota(handles.begin(), handles.end(), 1);
  pool.add_transactions(parse_transaction_list(resident->body.get_list()), handles);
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
    pool.find_handles(resident->body.transaction_ids, found_handles);
    ASSERT_EQ(found_handles, handles);
  }
}

}  // namespace
}  // namespace blockrelay
