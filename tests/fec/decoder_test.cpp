#include <algorithm>
#include <cstring>
#include <numeric>
#include <set>

#include "base/input_error.h"
#include "base/page_buffer.h"
#include "fec/segment.h"
#include "tests/crypto/kernel_test_support.h"

namespace blockrelay {
namespace {

using Ranges = std::vector<ByteRange>;

Bytes encode_range(ByteSpan object, std::size_t first_index, std::size_t symbol_count) {
  Bytes symbols(symbol_count * kSymbolBytes);
  encode_symbols(object, first_index, symbols);
  return symbols;
}

ByteSpan get_symbol(ByteSpan symbols, std::size_t index) {
  return symbols.subspan(index * kSymbolBytes, kSymbolBytes);
}

Bytes overwrite_ranges(Bytes object, const Ranges& ranges) {
  for (const ByteRange range : ranges)
    std::memset(object.data() + range.begin, 0x5a, range.end - range.begin);
  return object;
}

/// The ranges are unaligned, and may be empty or adjacent.
Ranges generate_ranges(std::size_t object_bytes, std::size_t gap_limit, std::size_t length_limit,
                       TestRandom& random) {
  Ranges ranges;
  for (std::size_t begin = random() % gap_limit; begin < object_bytes;
       begin = ranges.back().end + random() % gap_limit) {
    ranges.push_back({begin, std::min(object_bytes, begin + random() % length_limit)});
  }
  return ranges;
}

/// Decodes from a random subset of the first symbols, in random order.
void check_round_trip(std::size_t object_bytes, const Ranges& ranges, TestRandom& random) {
  SCOPED_TRACE(testing::Message() << "object_bytes=" << object_bytes);
  const Bytes source = make_random_bytes(random, object_bytes);
  Bytes object = overwrite_ranges(source, ranges);
  const auto decoder = create_decoder(object, ranges);
  const std::size_t required_count = decoder->get_required_count();
  ASSERT_EQ(count_required_symbols(object_bytes, ranges), required_count);
  std::vector<std::size_t> indexes(
      std::min(required_count * (1 + random() % 3) + 64, get_max_symbol_count(object_bytes)));
  std::iota(indexes.begin(), indexes.end(), 0);
  std::shuffle(indexes.begin(), indexes.end(), random);
  const Bytes symbols = encode_range(source, 0, indexes.size());
  if (random() % 2) decoder->prepare_symbols(random() % indexes.size());
  std::size_t added_count = 0;
  for (; !decoder->can_recover(); ++added_count) {
    ASSERT_GT(decoder->get_required_count(), added_count);
    const std::size_t index = indexes.at(added_count);
    decoder->add_symbol(index, get_symbol(symbols, index));
  }
  if (get_max_symbol_count(object_bytes) == 32'768) {
    ASSERT_EQ(added_count, required_count) << "one Reed-Solomon segment needs no extra symbol";
  }
  decoder->recover_object();
  ASSERT_TRUE(object == source);
}

class RoundTrip : public SimdLevelTest {};
INSTANTIATE_TEST_SUITE_P(, RoundTrip, testing::ValuesIn(kAllSimdLevels),
                         testing::PrintToStringParamName());

TEST_P(RoundTrip, RestoresUnknownObjectsOfEverySmallSize) {
  for (std::size_t size = 1; size <= kSymbolBytes + 130 && !HasFailure(); ++size) {
    check_round_trip(size, {{0, size}}, random_);
  }
}

TEST_P(RoundTrip, RestoresEverySubsetOfRows) {
  constexpr std::size_t kRowCount = 7;
  for (unsigned mask = 0; mask < 1 << kRowCount && !HasFailure(); ++mask) {
    Ranges ranges;
    for (std::size_t row = 0; row < kRowCount; ++row) {
      if (mask >> row & 1) ranges.push_back({row * kSymbolBytes, (row + 1) * kSymbolBytes});
    }
    check_round_trip(kRowCount * kSymbolBytes, ranges, random_);
  }
}

TEST_P(RoundTrip, RestoresRandomRanges) {
  for (int case_index = 0; case_index < 100 && !HasFailure(); ++case_index) {
    const std::size_t size_limit = kSymbolBytes << random_() % 9;
    const std::size_t gap_limit = 8 << random_() % 12, length_limit = 4 << random_() % 10;
    const std::size_t size = 1 + random_() % size_limit;
    const Ranges ranges = generate_ranges(size, gap_limit, length_limit, random_);
    check_round_trip(size, ranges, random_);
  }
}

TEST_P(RoundTrip, RestoresHalfOfObjectsWithSeveralTiles) {
  for (std::size_t row_count = 300; row_count < 10'000 && !HasFailure(); row_count *= 2) {
    const std::size_t size = row_count * kSymbolBytes - 1;
    check_round_trip(size, generate_ranges(size, 400, 400, random_), random_);
  }
}

TEST_P(RoundTrip, RestoresSeveralSegments) {
  const std::size_t size = 32'768 * kSymbolBytes + 1;
  Ranges ranges = generate_ranges(size - 10, 8'000, 426, random_);
  ranges.push_back({size - 10, size});
  check_round_trip(size, ranges, random_);
}

TEST(Decoder, RestoresFullSegmentFromAllItsSymbols) {
  TestRandom random(1);
  constexpr std::size_t kSize = 32'768 * kSymbolBytes;
  check_round_trip(kSize, {{0, kSize}}, random);
}

TEST(Decoder, RestoresLargestObjectFromHalfOfTheStripes) {
  const PageBuffer buffer(520 << 20);  // Pages that are only read take no memory.
  const MutableByteSpan object = buffer.get_span(), tail = object.last(300'001);
  TestRandom random(1);
  const Bytes expected = make_random_bytes(random, tail.size());
  std::ranges::copy(expected, tail.begin());
  std::ranges::copy(expected, object.begin());
  const Bytes symbols = encode_range(object, 0, 720);
  std::ranges::fill(tail, 0);
  const auto decoder = create_decoder(object, Ranges{{object.size() - tail.size(), object.size()}});
  decoder->prepare_symbols(720);
  for (std::size_t index = 0; index < 720; index += 2)
    decoder->add_symbol(index, get_symbol(symbols, index));
  ASSERT_TRUE(decoder->can_recover());
  decoder->recover_object();
  EXPECT_TRUE(std::ranges::equal(tail, expected));
}

TEST(Decoder, IgnoresDuplicateInvalidAndSurplusSymbols) {
  TestRandom random(1);
  const Bytes source = make_random_bytes(random, 2 * kSymbolBytes), corrupt(kSymbolBytes, 1);
  Bytes object(source.size());
  const auto decoder = create_decoder(object, Ranges{{0, object.size()}});
  decoder->add_symbol(0, encode_range(source, 0, 1));
  decoder->add_symbol(0, corrupt);
  decoder->add_symbol(1, Bytes(kSymbolBytes - 1));
  const std::size_t last_index = get_max_symbol_count(object.size()) - 1;
  decoder->add_symbol(last_index + 1, corrupt);
  EXPECT_EQ(decoder->get_required_count(), 2U);
  EXPECT_THROW(decoder->recover_object(), std::logic_error);
  decoder->add_symbol(last_index, encode_range(source, last_index, 1));
  decoder->add_symbol(2, corrupt);
  decoder->recover_object();
  decoder->prepare_symbols(SIZE_MAX);
  decoder->recover_object();
  EXPECT_EQ(object, source);
}

TEST(Decoder, CorruptSymbolsChangeNoKnownByte) {
  TestRandom random(1);
  const Ranges ranges = generate_ranges(50'001, 300, 30, random);
  const Bytes expected = overwrite_ranges(make_random_bytes(random, 50'001), ranges);
  Bytes object = expected;
  const auto decoder = create_decoder(object, ranges);
  for (std::size_t index = 0; !decoder->can_recover(); ++index) {
    decoder->add_symbol(index, make_random_bytes(random, kSymbolBytes));
  }
  decoder->recover_object();
  EXPECT_TRUE(overwrite_ranges(object, ranges) == expected);
}

TEST(LaneGroups, ShareLocatorsWithoutExceedingTheWorstLane) {
  TestRandom random(1);
  constexpr std::size_t kSize = 4'000'000;
  const auto [strips, max_erasure_count] =
      fec::SegmentLayout(kSize, fec::kRepairOffset)
          .split_erasures(generate_ranges(kSize, 8'000, 426, random))
          .at(0);
  for (const auto& [runs, groups] : strips) {
    EXPECT_LT(groups.group_count, fec::kStripLaneCount);
    std::vector<std::set<std::size_t>> group_rows(groups.group_count);
    for (const fec::ErasedRun run : runs) {
      for (std::size_t column = run.begin; column < run.end; ++column) {
        group_rows.at(groups.element_groups[column / sizeof(fec::Element)]).insert(run.row);
      }
    }
    for (const auto& rows : group_rows) EXPECT_LE(rows.size(), max_erasure_count);
  }
}

TEST(RequiredCount, IsTheErasureCountOfTheWorstLane) {
  const auto count_symbols = [](const Ranges& ranges) {
    return count_required_symbols(10'000, ranges);
  };
  EXPECT_EQ(count_symbols({}), 0U);
  EXPECT_EQ(count_symbols({{0, 1}, {2, 3}}), 1U);
  EXPECT_EQ(count_symbols({{0, 200}, {kSymbolBytes + 200, kSymbolBytes + 400}}), 1U);
  EXPECT_EQ(count_symbols({{0, 201}, {kSymbolBytes + 201, kSymbolBytes + 400}}), 2U);
  EXPECT_THROW(count_symbols({{9, 10}, {0, 1}}), InputError);
  EXPECT_THROW(count_symbols({{0, 10'001}}), InputError);
}

}  // namespace
}  // namespace blockrelay
