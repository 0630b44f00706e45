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

TEST(Delta, SampledRunsTellAShiftedDraftFromAShuffledOne) {
  TestRandom random(1);
  std::vector<Bytes> transactions = make_random_transactions(random, 2'000, 20, 40);
  const TransactionSequence draft = make_sequence(random, transactions);
  transactions.insert(transactions.begin(), Bytes(1));
  EXPECT_TRUE(has_sampled_run(draft, make_test_block(transactions)->body, 64));
  EXPECT_FALSE(has_sampled_run(draft, make_test_block(std::span(transactions).last(63))->body, 64));
  std::ranges::shuffle(transactions, random);
  EXPECT_FALSE(has_sampled_run(draft, make_test_block(transactions)->body, 64));
  EXPECT_TRUE(has_sampled_run(draft, make_test_block(transactions)->body, 1));
}

TEST(Delta, YieldsToSegmentsIfItsRemainderIsLarge) {
  constexpr std::size_t kListBytes = 256'000'000;
  EXPECT_TRUE(is_delta_useful(kListBytes / 2, kListBytes, /*can_stream_segments=*/false));
  EXPECT_FALSE(is_delta_useful(kListBytes / 2, kListBytes, /*can_stream_segments=*/true));
  EXPECT_TRUE(is_delta_useful(kListBytes * 3 / 4, kListBytes, /*can_stream_segments=*/true));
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
    TransactionSequence prefix;
    prefix.append_sequence(draft, parse_delta_descriptor(*delta).prefixes.at(0).transaction_count);
    const BlockPtr result = decode_delta(delta, prefix);
    std::size_t extent_bytes = 0;
    for (const ListExtent& extent : list_draft_extents(*delta, prefix, result->body)) {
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

TEST(Delta, RefersToEachDraftOnlyUpToItsLastUsedPart) {
  constexpr std::size_t kDraftCount = 3, kPartCount = 2, kPartTransactionCount = 5;
  TestRandom random(1);
  for (unsigned used_mask = 1; used_mask < 1U << kDraftCount * kPartCount; ++used_mask) {
    SCOPED_TRACE("used_mask=" + std::to_string(used_mask));
    std::vector<Bytes> transactions = make_random_transactions(random, 1, 20, 20);
    std::vector<DraftPrefix> prefixes;
    TransactionSequence drafts, expected_parts;
    std::map<DraftId, std::size_t> expected_counts, actual_counts;
    for (std::uint8_t draft_index = 0; draft_index < kDraftCount; ++draft_index) {
      TransactionSequence draft;
      std::size_t used_count = 0;
      for (std::size_t part_index = 0; part_index < kPartCount; ++part_index) {
        const auto part = make_random_transactions(random, kPartTransactionCount, 20, 20);
        draft.append_body(share_body(make_test_block(part)));
        if ((used_mask >> (draft_index * kPartCount + part_index) & 1) == 0) continue;
        transactions.insert(transactions.end(), part.begin() + 1, part.end());
        expected_counts[{draft_index}] = used_count = draft.get_transaction_count();
      }
      prefixes.push_back({{draft_index}, draft.get_transaction_count()});
      drafts.append_sequence(draft, kMaxTransactionCount);
      expected_parts.append_sequence(draft, used_count);
    }
    std::ranges::shuffle(transactions, random);
    const BlockPtr block = make_test_block(transactions);
    const BodyPtr delta =
        std::make_shared<BlockBody>(encode_delta(block, prefixes, drafts).value());
    for (const DraftPrefix& prefix : parse_delta_descriptor(*delta).prefixes) {
      actual_counts[prefix.draft_id] = prefix.transaction_count;
    }
    ASSERT_EQ(actual_counts, expected_counts);
    EXPECT_TRUE(std::ranges::equal(decode_delta(delta, expected_parts)->body.get_list(),
                                   block->body.get_list()));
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
  EXPECT_THROW(compose_body(sequence, std::vector<TransactionRun>(257, {0, 1})), InputError);
}

}  // namespace
}  // namespace blockrelay
