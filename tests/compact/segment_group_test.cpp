#include "compact/segment_group.h"

#include <gtest/gtest.h>

#include "tests/compact/harness/assembly_harness.h"

namespace blockrelay {
namespace {

struct SegmentGroupTest : testing::Test {
  SegmentGroupTest() {
    pool->push_back({});
    // Repeated IDs are no ambiguity.
    pool->push_back(make_block_segment(make_test_block(std::span(transactions).first(100))));
    pool->push_back(
        make_block_segment(make_test_block(make_random_transactions(random, 3'000, 100, 102))));
  }

  TestRandom random{1};
  const std::vector<Bytes> transactions = make_random_transactions(random, 5'000, 100, 102);
  const BlockPtr block = make_test_block(transactions);
  const std::shared_ptr<PoolSnapshot> pool =
      std::make_shared<PoolSnapshot>(make_partial_pool(random, *block, 0.2));
  const ShortIdFormat format{block->block_id, kMinCheckedShortIdBits, true, compute_sha256({})};
  SegmentGroup group{/*list_bytes=*/1};
};

TEST_F(SegmentGroupTest, IndexFindsTheCandidatesOfAScanAtEachSupportedWidth) {
  const Manifest manifest = parse_manifest(*block, serialize_manifest(*block, kMaxShortIdBits));
  const std::vector<CheckValue> check_values =
      compute_check_values(block->block_id, block->body.transaction_ids);
  const auto find_id = [&](const MatchCandidates& candidates, std::size_t index) {
    PoolMatch match = candidates.matches[index];
    if (match.segment_index == PoolMatch::kAmbiguous)
      match = candidates.find_alternative(index, check_values[index]);
    return match.is_found() ? match.get_id(*pool) : Hash{};
  };
  ShortIdFormat manifest_format = format;
  for (const unsigned bit_count : {format.bit_count + 1, format.bit_count, kMaxShortIdBits}) {
    manifest_format.bit_count = bit_count;
    const auto short_ids = compute_short_ids(manifest_format, block->body.transaction_ids);
    const LoadedCandidates expected = load_candidates(
        *pool, match_pool(*pool, manifest_format, short_ids, manifest.lengths), block->block_id);
    const LoadedCandidates actual =
        group.find_index(pool, manifest_format)
            ->match_manifest(manifest_format, short_ids, manifest.lengths);
    for (std::size_t index = 0; index < short_ids.size(); ++index) {
      ASSERT_EQ(find_id(actual.candidates, index), find_id(expected.candidates, index)) << index;
      ASSERT_TRUE(std::ranges::equal(actual.transactions.transactions[index],
                                     expected.transactions.transactions[index]));
    }
    EXPECT_EQ(actual.transactions.ids, expected.transactions.ids);
    EXPECT_EQ(actual.check_values, expected.check_values);
    EXPECT_EQ(actual.candidates.alternatives.size() > 1'000, bit_count < kMaxShortIdBits);
  }
}

// Each index has another secret multiplier, so its buckets overflow at other positions.
TEST_F(SegmentGroupTest, IndexOmitsNoEntryByChance) {
  ShortIdFormat wide_format = format;
  wide_format.bit_count = 32;
  const auto block_pool = std::make_shared<PoolSnapshot>(1, make_block_segment(block));
  const auto short_ids = compute_short_ids(wide_format, block->body.transaction_ids);
  std::vector<std::uint32_t> lengths;
  for (const Bytes& transaction : transactions) lengths.push_back(transaction.size());
  std::size_t omitted_count = 0;
  for (int index = 0; index < 800; ++index) {
    const LoadedCandidates loaded =
        ShortIdIndex(block_pool, wide_format).match_manifest(wide_format, short_ids, lengths);
    omitted_count += std::ranges::count(loaded.candidates.matches, false, &PoolMatch::is_found);
  }
  EXPECT_EQ(omitted_count, 0U);
}

TEST_F(SegmentGroupTest, IndexServesNoWidthTwoBitsBelowTheFirst) {
  EXPECT_EQ(group.find_index(pool, {block->block_id}), nullptr);
  ShortIdFormat wider_format = format;
  wider_format.bit_count += 2;
  const auto index = group.find_index(pool, wider_format);
  EXPECT_NE(index, nullptr);
  EXPECT_EQ(group.find_index(std::make_shared<PoolSnapshot>(), wider_format), index);
  EXPECT_EQ(group.find_index(pool, format), nullptr);
}

TEST_F(SegmentGroupTest, IndexIncludesALaterCompetitor) {
  const auto index = group.find_index(pool, format);
  const auto later_pool = std::make_shared<PoolSnapshot>(*pool);
  later_pool->push_back(make_block_segment(make_random_block(random, 100)));
  EXPECT_EQ(group.find_index(later_pool, format), index);
  later_pool->push_back(make_block_segment(block));
  EXPECT_EQ(group.find_index(later_pool, format)->get_pool(), later_pool);
}

TEST_F(SegmentGroupTest, FreesItsIndexWithTheLastVerifiedSegment) {
  const auto list_group = std::make_shared<SegmentGroup>(2 * block->header.get_list_bytes());
  const std::weak_ptr<const ShortIdIndex> index = list_group->find_index(pool, format);
  for (const std::size_t list_offset : {std::size_t{0}, block->header.get_list_bytes()}) {
    EXPECT_FALSE(index.expired());
    AssemblyHarness harness(block, *pool, {list_group, list_offset});
    harness.send_manifest(serialize_manifest(*block, kMaxShortIdBits));
    harness.satisfy_demand();
    ASSERT_NE(harness.result.block, nullptr);
  }
  EXPECT_TRUE(index.expired());
}

TEST_F(SegmentGroupTest, KeyOfManyPoolEntriesYieldsNoCandidates) {
  const auto crowded_pool = std::make_shared<PoolSnapshot>(PoolSnapshot{
      make_block_segment(make_test_block(make_random_transactions(random, 100'000, 8, 8)))});
  const MatchCandidates candidates =
      group.find_index(crowded_pool, format)
          ->match_manifest(format, std::vector<std::uint64_t>(1'000, 1),
                           std::vector<std::uint32_t>(1'000, 8))
          .candidates;
  EXPECT_TRUE(candidates.alternatives.empty());
  EXPECT_EQ(candidates.matches[0].segment_index, PoolMatch::kAbsent);
}

TEST_F(SegmentGroupTest, GrantsEachRangeOfTheIdsOnce) {
  SegmentGroup list_group(/*list_bytes=*/100'000);
  const auto share_ids = [&](std::size_t first_index, std::uint32_t count) {
    return list_group
        .share_arrays(first_index, {.transaction_count = count, .transaction_bytes = 96 * count})
        .ids;
  };
  const SharedArray<Hash> middle = share_ids(100, 100);
  ASSERT_EQ(middle.size(), 100U);
  for (const std::size_t first_index : {1, 100, 199, 1'026})
    EXPECT_TRUE(share_ids(first_index, 100).empty());
  EXPECT_TRUE(share_ids(0, 300).empty());
  EXPECT_EQ(share_ids(0, 100).end(), middle.begin());
  EXPECT_EQ(share_ids(200, 925).begin(), middle.end());
}

TEST_F(SegmentGroupTest, EstimatesTheMissesOfASampleAsAScanDoes) {
  const Bytes sample = build_id_sample(block->body);
  const double miss_fraction = group.estimate_miss_fraction(*pool, sample);
  EXPECT_EQ(miss_fraction, estimate_miss_fraction(*pool, sample));
  EXPECT_NEAR(miss_fraction, 0.2, 0.08);
}

}  // namespace
}  // namespace blockrelay
