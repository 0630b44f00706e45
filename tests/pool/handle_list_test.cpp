#include "pool/handle_list.h"

#include <numeric>

#include "block/transaction_list.h"
#include "tests/support/blocks.h"
#include "tests/support/errors.h"

namespace blockrelay {
namespace {

TEST(HandleList, ResolvesToTheBodyOfTheListWithTheBytesThatThePoolLacks) {
  TestRandom random(1);
  const BlockPtr block = make_random_block(random, 50'000);
  const BlockBody& expected = block->body;
  std::vector<PoolHandle> handles(expected.get_transaction_count());
  std::iota(handles.begin(), handles.end(), 1);
  std::ranges::shuffle(handles, random);
  TransactionPool pool(1 << 30);
  pool.add_transactions(parse_transaction_list(expected.get_list()), handles);
  pool.remove_handles(std::vector{handles[7], handles.back()});
  handles[0] = 0;

  std::vector<std::size_t> requested_indexes;
  const BlockBody body = resolve_handles(pool, handles, [&](std::size_t index) {
    requested_indexes.push_back(index);
    return expected.get_transaction(index);
  });
  EXPECT_EQ(requested_indexes, (std::vector<std::size_t>{0, 7, 49'999}));
  EXPECT_TRUE(std::ranges::equal(body.get_list(), expected.get_list()));
  EXPECT_EQ(body.offsets, expected.offsets);
  EXPECT_EQ(body.transaction_ids, expected.transaction_ids);
  EXPECT_EQ(body.chunk_roots, expected.chunk_roots);
  EXPECT_TRUE(throws_error<InputError>(
      [&] { resolve_handles(pool, handles, [](std::size_t) { return ByteSpan(); }); }, "length=0"));
}

// The pool's index has the lengths up to 65,535.
TEST(HandleList, ResolvesLongTransactionsInSegments) {
  TestRandom random(1);
  std::vector<Bytes> transactions = make_random_transactions(random, 700, 65'534, 65'537);
  transactions.emplace_back(kMaxTransactionBytes);
  const BlockPtr block = make_test_block(transactions);
  std::vector<PoolHandle> handles(transactions.size());
  std::iota(handles.begin(), handles.end(), 1);
  TransactionPool pool(1 << 30);
  pool.add_transactions(parse_transaction_list(block->body.get_list()), handles);
  handles[300] = 0;

  std::size_t index = 0;
  const BlockBody body = resolve_handle_list(
      pool, handles, make_test_block(std::span(transactions).subspan(300, 1))->body,
      [&](const ListSegment& segment) {
        for (std::size_t offset = 0; offset < segment.body.get_transaction_count(); ++offset) {
          const ByteSpan transaction = segment.body.get_transaction(offset);
          EXPECT_EQ(Bytes(transaction.begin(), transaction.end()), transactions.at(index));
          EXPECT_EQ(segment.body.transaction_ids[offset], block->body.transaction_ids[index++]);
        }
      });
  EXPECT_EQ(index, transactions.size());
  EXPECT_EQ(body.offsets, block->body.offsets);
  EXPECT_EQ(body.chunk_roots, block->body.chunk_roots);
}

}  // namespace
}  // namespace blockrelay
