// Composition and the delta's encoding, against bodies that are hashed from scratch.
#include "draft/delta.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "block/body_builder.h"
#include "tests/support/blocks.h"

namespace blockrelay {
namespace {

/// Splits transactions into bodies of random sizes, and prepares a random prefix.
TransactionSequence make_sequence(TestRandom& random, std::span<const Bytes> transactions) {
  TransactionSequence sequence;
  const auto prepared = std::make_shared<PreparedBody>();
  while (!transactions.empty()) {
    const std::size_t count = 1 + random() % transactions.size();
    sequence.append_body(share_body(make_test_block(transactions.first(count))));
    transactions = transactions.subspan(count);
    if (random() % 2 == 0) prepared->extend_body(sequence);
    if (random() % 2 == 0) sequence.set_prepared_body(prepared, sequence.get_transaction_count());
  }
  return sequence;
}

BodyPtr make_delta(const BlockPtr& block, const TransactionSequence& draft) {
  return std::make_shared<BlockBody>(
      encode_delta(block, {{DraftId{1}, draft.get_transaction_count()}}, draft).value());
}

TEST(Delta, RestoresABlockAfterAnyEditOfItsDraft) {
  for (const std::uint64_t seed : get_test_seeds(/*default_seed_count=*/48)) {
    SCOPED_TRACE(describe_seed(seed));
    TestRandom random(seed);
    std::vector<Bytes> transactions =
        make_random_transactions(random, 100 + random() % 9'000, 1, 40);
    const TransactionSequence draft = make_sequence(random, transactions);
    const Bytes draft_list = make_transaction_list(transactions);
    if (seed & 1)
      std::shuffle(transactions.begin() + random() % transactions.size(), transactions.end(),
                   random);
    if (seed & 2) transactions.resize(transactions.size() * 2 / 3);
    for (const Bytes& transaction : make_random_transactions(random, seed & 4 ? 10 : 0, 1, 40)) {
      transactions.insert(transactions.begin() + random() % transactions.size(), transaction);
    }
    if (seed & 8)
      transactions.insert(transactions.end(), {transactions[0], make_random_bytes(random, 9)});
    const BlockPtr block = make_test_block(transactions);

    const BodyPtr delta = make_delta(block, draft);
    const BlockPtr result = decode_delta(delta, draft);
    std::size_t extent_bytes = 0;
    for (const ListExtent& extent : list_draft_extents(*delta, draft, result->body)) {
      ASSERT_TRUE(
          std::ranges::equal(block->body.get_list().subspan(extent.list_offset, extent.byte_count),
                             ByteSpan(draft_list).subspan(extent.data_offset, extent.byte_count)));
      extent_bytes += extent.byte_count;
    }
    EXPECT_GT(extent_bytes + 11 * 44, block->body.get_list().size());
    EXPECT_EQ(result->block_id, block->block_id);
    EXPECT_TRUE(std::ranges::equal(result->body.get_list(), block->body.get_list()));
    EXPECT_EQ(result->body.offsets, block->body.offsets);
    EXPECT_EQ(result->body.transaction_ids, block->body.transaction_ids);
    EXPECT_EQ(result->body.chunk_roots, block->body.chunk_roots);
  }
}

TEST(Delta, SizeDependsOnTheRemainderAndOnTheOrder) {
  TestRandom random(1);
  std::vector<Bytes> transactions = make_random_transactions(random, 8'000);
  const TransactionSequence draft = make_sequence(random, transactions);
  constexpr std::size_t kDescriptorBytes = 320;
  EXPECT_LT(make_delta(make_test_block(transactions), draft)->get_list().size(), kDescriptorBytes);
  std::ranges::shuffle(transactions, random);
  EXPECT_LT(make_delta(make_test_block(transactions), draft)->get_list().size(),
            kDescriptorBytes + transactions.size() * 14 / 8);
  EXPECT_FALSE(encode_delta(make_random_block(random, 100), {}, draft));
  EXPECT_FALSE(encode_delta(make_test_block({}), {}, draft));
}

TEST(Delta, MutationYieldsAnErrorOrTheSameBlock) {
  TestRandom random(1);
  std::vector<Bytes> transactions = make_random_transactions(random, 600, 1, 20);
  const TransactionSequence draft = make_sequence(random, std::span(transactions).first(590));
  std::shuffle(transactions.begin() + 300, transactions.end(), random);
  const BlockPtr block = make_test_block(transactions);
  const BodyPtr delta = make_delta(block, draft);
  std::size_t error_count = 0;
  for (std::size_t offset = 0; offset < delta->get_list().size(); ++offset) {
    Bytes list(delta->get_list().begin(), delta->get_list().end());
    list[offset] ^= 1 << random() % 8;
    try {
      const BlockPtr result =
          decode_delta(std::make_shared<BlockBody>(build_block_body(list)), draft);
      EXPECT_TRUE(std::ranges::equal(result->body.get_list(), block->body.get_list()));
    } catch (const InputError&) {
      ++error_count;
    }
  }
  EXPECT_GT(error_count, delta->get_list().size() * 9 / 10);
}

TEST(Composition, RejectsRunsBeyondTheSequenceOrTheLimitsOfABlock) {
  TestRandom random(1);
  const TransactionSequence sequence = make_sequence(
      random, make_random_transactions(random, 1, kMaxTransactionBytes, kMaxTransactionBytes));
  EXPECT_THROW(compose_body(sequence, std::vector<TransactionRun>{{UINT32_MAX, 2}}), InputError);
  EXPECT_THROW(compose_body(sequence, std::vector<TransactionRun>(129, {0, 1})), InputError);
}

}  // namespace
}  // namespace blockrelay
