// Compares every kernel with a naive evaluation of the definition of the code.
#include <set>

#include "base/input_error.h"
#include "fec/segment.h"
#include "tests/crypto/kernel_test_support.h"

namespace blockrelay {
namespace {

unsigned multiply_reference_bytes(unsigned left, unsigned right) {
  unsigned product = 0;
  for (; right != 0; right >>= 1, left = left << 1 ^ (left & 0x80 ? 0x11b : 0)) {
    if (right & 1) product ^= left;
  }
  return product;
}

/// (a + bu)(c + du) with u^2 = u + 0x20.
unsigned multiply_reference_elements(unsigned left, unsigned right) {
  const auto multiply = multiply_reference_bytes;
  const unsigned a = left % 256, b = left / 256, c = right % 256, d = right / 256;
  const unsigned square_term = multiply(b, d);
  return (multiply(a, c) ^ multiply(square_term, 0x20)) |
         (multiply(a, d) ^ multiply(b, c) ^ square_term) << 8;
}

unsigned get_reference_weight(std::uint64_t local_index, std::size_t row) {
  // The Field tests verify these two functions.
  return fec::invert_element(fec::get_point(32'768 + local_index) ^ fec::get_point(row));
}

unsigned encode_reference_element(const Bytes& object, std::size_t symbol_index,
                                  std::size_t column) {
  const std::size_t row_count = get_row_count(object.size());
  const std::size_t segment_count = divide_rounding_up(row_count, 32'768);
  const std::size_t position = symbol_index / 16, stripe = symbol_index % 16;
  const std::size_t local_index = position / segment_count * 16 + stripe;
  const auto get_byte = [&](std::size_t offset) {
    return offset < object.size() ? object[offset] : 0;
  };
  unsigned sum = 0;
  for (std::size_t row = (position + stripe) % segment_count; row < row_count;
       row += segment_count) {
    const std::size_t offset = row * kSymbolBytes + column;
    sum ^= multiply_reference_elements(get_byte(offset) | get_byte(offset + 1) << 8,
                                       get_reference_weight(local_index, row / segment_count));
  }
  return sum;
}

class Encoder : public SimdLevelTest {
 protected:
  /// Compares about sample_count evenly spaced elements of the symbols.
  void check_symbols(const Bytes& object, std::size_t first_index, std::size_t symbol_count,
                     std::size_t sample_count) {
    Bytes symbols(symbol_count * kSymbolBytes, 0xee);
    encode_symbols(object, first_index, symbols);
    const std::size_t step = 2 * (symbols.size() / 2 / sample_count / 6 * 6 + 1);
    for (std::size_t offset = 0; offset < symbols.size(); offset += step) {
      const std::size_t index = first_index + offset / kSymbolBytes;
      ASSERT_EQ(symbols[offset] + 256U * symbols[offset + 1],
                encode_reference_element(object, index, offset % kSymbolBytes))
          << "object_bytes=" << object.size() << " symbol_index=" << index
          << " column=" << offset % kSymbolBytes;
    }
  }
};
INSTANTIATE_TEST_SUITE_P(, Encoder, testing::ValuesIn(kAllSimdLevels),
                         testing::PrintToStringParamName());

TEST_P(Encoder, MatchesReferenceInEveryElementOfSmallObjects) {
  for (const std::size_t object_bytes : {1, 2, 127, 128, 129, 1'151, 1'152, 1'153, 5'000, 40'001}) {
    const Bytes object = make_random_bytes(random_, object_bytes);
    for (const std::size_t first_index : {0, 2'047, 32'765})
      check_symbols(object, first_index, 3, SIZE_MAX);
  }
}

TEST_P(Encoder, MatchesReferenceForEveryRowCount) {
  for (std::size_t row_count = 1; row_count <= 130; ++row_count) {
    const Bytes object =
        make_random_bytes(random_, row_count * kSymbolBytes - random_() % kSymbolBytes);
    const std::size_t first_index = random_() % 32'000;
    check_symbols(object, first_index, 1 + random_() % 150, 20);
  }
}

TEST_P(Encoder, MatchesReferenceForLargeObjects) {
  check_symbols(make_random_bytes(random_, 4'000'001), 1'000, 300, 40);
  check_symbols(make_random_bytes(random_, 38'000'001), 37, 20, 10);
}

TEST(EncoderArguments, AreValidated) {
  const Bytes object(10);
  Bytes symbols(2 * kSymbolBytes), partial_symbol(100);
  EXPECT_THROW(encode_symbols({}, 0, symbols), InputError);
  EXPECT_THROW(encode_symbols(object, 32'767, symbols), InputError);
  EXPECT_THROW(encode_symbols(object, SIZE_MAX, symbols), InputError);
  EXPECT_THROW(encode_symbols(object, 0, partial_symbol), InputError);
}

TEST(Field, InvertsEveryElement) {
  for (unsigned element = 1; element < fec::kFieldSize; ++element) {
    ASSERT_EQ(multiply_reference_elements(element, fec::invert_element(element)), 1U) << element;
  }
}

TEST(Field, PointsAreDistinctAndFollowTheCantorRecurrence) {
  std::set<unsigned> points;
  for (std::size_t index = 0; index < fec::kFieldSize; ++index) {
    const unsigned point = fec::get_point(index);
    ASSERT_TRUE(points.insert(point).second) << index;
    ASSERT_EQ(multiply_reference_elements(point, point) ^ point, fec::get_point(index / 2))
        << index;
  }
}

TEST(SegmentLayout, EveryStripePrefixCoversSegmentsEvenly) {
  for (std::size_t segment_count = 1; segment_count <= 34; ++segment_count) {
    const fec::SegmentLayout layout(segment_count * kSymbolBytes, /*max_row_count=*/1);
    for (std::size_t stripe = 0; stripe < 16; ++stripe) {
      std::vector<std::size_t> counts(segment_count);
      for (std::size_t position = 0; position < 3 * segment_count; ++position) {
        const std::size_t index = 16 * position + stripe;
        const fec::SymbolAddress address = layout.get_symbol_address(index);
        ASSERT_EQ(counts[address.segment_index]++, position / segment_count);
        ASSERT_EQ(layout.get_symbol_index(address), index);
        ASSERT_GE(address.local_index, layout.get_local_begin(index));
        ASSERT_LT(address.local_index, layout.get_local_end(index + 1));
      }
    }
  }
}

}  // namespace
}  // namespace blockrelay
