#include <gtest/gtest.h>

#include "compact/segment_group.h"
#include "tests/compact/harness/assembly_harness.h"

namespace blockrelay {
namespace {

struct SortedManifest : testing::Test {
  static constexpr std::size_t kCount = 8'000;

  SortedManifest() { sort_by_transaction_id(transactions); }

  /// Returns the manifest's bytes over those of a manifest without sorted bits.
  static double check_round_trip(const BlockPtr& block) {
    const ShortIdFormat format = choose_short_id_format(*block);
    const Bytes bytes = serialize_manifest(*block, format);
    const Manifest manifest = parse_manifest(*block, bytes);
    EXPECT_EQ(manifest.format.sorted_bit_count, format.sorted_bit_count);
    EXPECT_TRUE(std::ranges::equal(manifest.short_ids,
                                   compute_short_ids(format, block->body.transaction_ids)));
    const ShortIdFormat plain_format =
        choose_short_id_format(*block, {.supports_sorted_bits = false});
    EXPECT_EQ(plain_format.sorted_bit_count, 0);
    return 1.0 * bytes.size() / serialize_manifest(*block, plain_format).size();
  }

  TestRandom random{1};
  std::vector<Bytes> transactions = make_random_transactions(random, kCount, 100, 103);
};

TEST_F(SortedManifest, IsShorterForSortedRunsAndUnchangedForOtherOrders) {
  EXPECT_LT(check_round_trip(make_test_block(transactions)), 0.7);
  // A segment covers only a range of the IDs.
  EXPECT_LT(check_round_trip(make_test_block(std::span(transactions).subspan(2'000, 4'096))), 0.7);
  // A ledger may put one transaction first.

  std::rotate(transactions.begin(), transactions.begin() + 5'000, transactions.begin() + 5'001);
  EXPECT_LT(check_round_trip(make_test_block(transactions)), 0.8);
  std::ranges::reverse(transactions);
  EXPECT_EQ(check_round_trip(make_test_block(transactions)), 1);
  std::ranges::shuffle(transactions, random);
  EXPECT_EQ(check_round_trip(make_test_block(transactions)), 1);
  EXPECT_LE(check_round_trip(make_test_block(std::vector(kCount, transactions[0]))), 1);
}

TEST_F(SortedManifest, ReconstructsTheBlockWithoutAFetch) {
  const BlockPtr block = make_test_block(transactions);
  const ShortIdFormat format = choose_short_id_format(*block);
  ASSERT_GT(format.sorted_bit_count, 0);
  AssemblyHarness harness(block, make_partial_pool(random, *block, 0.03));
  harness.send_manifest(serialize_manifest(*block, format));
  EXPECT_GT(harness.assembly->get_statistics().matched_transaction_count, 0.96 * kCount);
  EXPECT_LT(harness.assembly->get_symbol_demand().required_body_count, 50);
}

TEST_F(SortedManifest, RejectsTruncationAndWrongRunLengths) {
  const BlockPtr block = make_test_block(transactions);
  const ShortIdFormat format = choose_short_id_format(*block);
  const Bytes bytes = serialize_manifest(*block, format);
  for (std::size_t size = 0; size < bytes.size(); size += 97) {
    ASSERT_THROW(parse_manifest(*block, ByteSpan(bytes).first(size)), InputError) << size;
  }
  for (const unsigned sorted_bit_count : {0U, format.bit_count, 64U}) {
    Bytes altered = bytes;
    altered[1] = sorted_bit_count;
    EXPECT_THROW(parse_manifest(*block, altered), InputError) << sorted_bit_count;
  }
  // The runs of this order would have more entries than the block has transactions.
  std::ranges::shuffle(transactions, random);
  const BlockPtr unsorted = make_test_block(transactions);
  const ShortIdFormat forced_format{unsorted->block_id, 20, true, {}, /*sorted_bit_count=*/4};
  EXPECT_THROW(parse_manifest(*unsorted, serialize_manifest(*unsorted, forced_format)), InputError);
}

/// Returns a segment with the lengths of block, whose IDs differ from its IDs only in bytes 4
/// to 31.
PoolSegment grind_segment(TestRandom& random, const BlockPtr& block) {
  const auto ids = std::make_shared<std::vector<Hash>>(block->body.transaction_ids.begin(),
                                                       block->body.transaction_ids.end());
  for (Hash& id : *ids) std::ranges::copy(make_random_bytes(random, sizeof(Hash) - 4), &id[4]);
  PoolSegment segment = make_block_segment(block);
  segment.owner = ids;
  segment.ids = *ids;
  return segment;
}

TEST_F(SortedManifest, APoolFullOfGroundIdsLeavesFewMatchesAmbiguous) {
  const BlockPtr block = make_test_block(transactions);
  const ShortIdFormat format = choose_short_id_format(*block);
  const Manifest manifest = parse_manifest(*block, serialize_manifest(*block, format));
  const auto pool = std::make_shared<PoolSnapshot>();
  while (count_entries(*pool) + kCount < 600'000) pool->push_back(grind_segment(random, block));
  pool->push_back(make_block_segment(block));
  const auto count_found = [](const MatchCandidates& candidates) {
    return std::ranges::count_if(candidates.matches, &PoolMatch::is_found);
  };
  const auto scanned_count =
      count_found(match_pool(*pool, format, manifest.short_ids, manifest.lengths));
  EXPECT_GT(scanned_count, 0.9 * kCount);
  SegmentGroup group(/*list_bytes=*/1);
  EXPECT_NEAR(count_found(group.find_index(pool, format)
                              ->match_manifest(format, manifest.short_ids, manifest.lengths)
                              .candidates),
              scanned_count, 0.005 * kCount);
  ShortIdFormat other_format = format;
  ++other_format.sorted_bit_count;
  EXPECT_EQ(group.find_index(pool, other_format), nullptr);
}

}  // namespace
}  // namespace blockrelay
