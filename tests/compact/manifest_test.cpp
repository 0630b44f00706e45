#include <gtest/gtest.h>

#include "compact/body_decoder.h"
#include "compact/pool_matcher.h"
#include "tests/compact/harness/assembly_harness.h"

namespace blockrelay {
namespace {

TEST(Manifest, RoundTripsAtEveryShortIdWidth) {
  TestRandom random(1);
  for (const std::size_t count : {1, 7, 257, 8'200}) {
    const BlockPtr block = make_random_block(random, count);
    for (unsigned bit_count = kMinShortIdBits; bit_count <= kMaxShortIdBits; ++bit_count) {
      const Bytes bytes = serialize_manifest(*block, bit_count);
      EXPECT_LE(bytes.size(), get_max_manifest_bytes(count));
      const Manifest manifest = parse_manifest(*block, bytes);
      EXPECT_EQ(manifest.chunk_roots, block->body.chunk_roots);
      EXPECT_EQ(std::vector(manifest.short_ids.begin(), manifest.short_ids.end()),
                compute_short_ids({block->block_id, bit_count}, block->body.transaction_ids));
      for (std::size_t index = 0; index < count; ++index) {
        ASSERT_EQ(manifest.lengths[index], block->body.get_transaction(index).size());
      }
    }
  }
}

TEST(Manifest, RejectsTruncationAndContradictionsOfTheHeader) {
  TestRandom random(1);
  const BlockPtr block = make_random_block(random, 300);
  const Bytes bytes = serialize_manifest(*block, kMinShortIdBits);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    ASSERT_THROW(parse_manifest(*block, ByteSpan(bytes).first(size)), InputError) << size;
  }
  for (const std::size_t offset : {0, 1, 64}) {  // The width and the two chunk roots.
    Bytes altered = bytes;
    altered[offset] ^= 0x40;
    EXPECT_THROW(parse_manifest(*block, altered), InputError) << offset;
  }
  SignedHeader header = *block;
  ++header.header.transaction_bytes;
  EXPECT_THROW(parse_manifest(header, bytes), InputError);
}

TEST(ShortId, DiverseLengthsReduceTheWidth) {
  TestRandom random(1);
  const auto choose_width = [&](std::size_t count, std::size_t max_bytes) {
    return choose_short_id_bits(
        make_test_block(make_random_transactions(random, count, 1, max_bytes))->body);
  };
  EXPECT_EQ(choose_width(150'000, 1), 40);
  EXPECT_EQ(choose_width(150'000, 64), 34);
  EXPECT_EQ(choose_width(1, 64), kMinShortIdBits);
}

TEST(ShortId, FalseMatchRarelyPassesTheCheckValuesOfALargeBlock) {
  for (const std::size_t count : {150'000, 400'000, 1'500'000}) {
    Block block;  // The width depends only on the offsets.
    for (std::size_t index = 0; index < count; ++index) {
      block.body.offsets.push_back(block.body.offsets.back() + 100 + index % 256);
    }
    const ShortIdFormat format =
        choose_short_id_format(block, {.pool_transaction_count = 3'000'000});
    ASSERT_TRUE(format.is_checked);
    const double probability = std::ldexp(0.05 * count * 3e6 / 256, -16 - int(format.bit_count));
    EXPECT_LE(probability, 0.005) << "count=" << count;
    EXPECT_GT(probability, 0.005 / 2) << "count=" << count;
  }
}

TEST(PoolMatcher, MatchesRepeatedShortIdsAndIgnoresRepeatedPoolEntries) {
  const std::vector<Bytes> transactions{{1}, {2, 2}, {1}, {3}};
  const BlockPtr block = make_test_block(transactions);
  const PoolSegment segment = make_block_segment(make_test_block(std::span(transactions).first(3)));
  const PoolSnapshot pool{segment, segment};
  const ShortIdFormat format{block->block_id};
  const auto short_ids = compute_short_ids(format, block->body.transaction_ids);

  const auto matches = match_pool(pool, format, short_ids).matches;
  for (std::size_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(matches[index].is_found());
    EXPECT_EQ(matches[index].get_id(pool), block->body.transaction_ids[index]);
  }
  EXPECT_FALSE(matches[3].is_found());

  const std::vector<std::uint32_t> lengths{1, 3, 1, 1};
  EXPECT_TRUE(match_pool(pool, format, short_ids, lengths).matches[2].is_found());
  EXPECT_FALSE(match_pool(pool, format, short_ids, lengths).matches[1].is_found());
}

TEST(PoolMatcher, AgreesWithAMapForPoolsAndBlocksWithManyCollisions) {
  TestRandom random(1);
  const BlockPtr block = make_test_block(make_random_transactions(random, 6'000, 40, 42));
  PoolSnapshot pool = make_partial_pool(random, *block, 0.3);
  pool.push_back(
      make_block_segment(make_test_block(make_random_transactions(random, 5'000, 39, 44))));
  const ShortIdFormat format{block->block_id, kMinCheckedShortIdBits, /*is_checked=*/true};
  std::map<std::pair<std::uint64_t, std::size_t>, std::vector<Hash>> expected_ids;
  for (const PoolSegment& segment : pool) {
    const auto short_ids = compute_short_ids(format, segment.ids);
    for (std::size_t index = 0; index < short_ids.size(); ++index) {
      expected_ids[{short_ids[index], segment.get_transaction(index).size()}].push_back(
          segment.ids[index]);
    }
  }
  const Manifest manifest = parse_manifest(*block, serialize_manifest(*block, format));
  const auto matches = match_pool(pool, format, manifest.short_ids, manifest.lengths).matches;
  for (std::size_t index = 0; index < matches.size(); ++index) {
    const std::vector<Hash>& ids =
        expected_ids[{manifest.short_ids[index], manifest.lengths[index]}];
    ASSERT_EQ(matches[index].segment_index == PoolMatch::kAbsent, ids.empty()) << index;
    ASSERT_EQ(matches[index].is_found(), ids.size() == 1) << index;
    ASSERT_TRUE(ids.size() != 1 || matches[index].get_id(pool) == ids[0]) << index;
  }
}

TEST(PoolMatcher, ReportsCollidingPoolEntriesAsAmbiguous) {
  TestRandom random(1);
  const BlockPtr block = make_random_block(random, 20'000);  // About 12 collisions at 24 bits.
  const PoolSnapshot pool{make_block_segment(block)};
  const ShortIdFormat format{block->block_id, kMinShortIdBits};
  const auto short_ids = compute_short_ids(format, block->body.transaction_ids);
  const auto matches = match_pool(pool, format, short_ids).matches;
  std::size_t ambiguous_count = 0;
  for (std::size_t index = 0; index < matches.size(); ++index) {
    if (matches[index].is_found()) {
      ASSERT_EQ(matches[index].entry_index, index);
    } else {
      ASSERT_GT(std::ranges::count(short_ids, short_ids[index]), 1);
      ++ambiguous_count;
    }
  }
  EXPECT_GT(ambiguous_count, 0);
}

struct PreparationRecorder final : Decoder {
  std::size_t get_required_count() const override { return 3; }
  void prepare_symbols(std::size_t index_limit) override { index_limits.push_back(index_limit); }
  void add_symbol(std::size_t, ByteSpan) override {}
  bool can_recover() const override { return false; }
  void recover_object() override {}

  std::vector<std::size_t> index_limits;
};

TEST(DecoderPreparation, CoversTheRequiredSymbolsInOneCall) {
  PreparationRecorder decoder;
  std::vector<IndexedSymbol> symbols{{9'000}, {700}, {2}, {40}};
  prepare_for_symbols(decoder, symbols, /*added_count=*/0);
  prepare_for_symbols(decoder, symbols, /*added_count=*/1);
  prepare_for_symbols(decoder, {}, /*added_count=*/0, /*min_index_limit=*/6);
  EXPECT_EQ(decoder.index_limits, (std::vector<std::size_t>{701, 41, 6}));
}

}  // namespace
}  // namespace blockrelay
