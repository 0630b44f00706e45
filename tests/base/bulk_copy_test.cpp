#include "base/bulk_copy.h"

#include <gtest/gtest.h>

#include <random>

namespace blockrelay {
namespace {

struct BulkCopy : testing::Test {
  BulkCopy() { std::ranges::generate(input, random); }

  std::mt19937 random{1};
  Bytes input = Bytes(5'000);
};

TEST_F(BulkCopy, CopyWithPrefetchWritesExactlyItsRange) {
  for (std::size_t size = 0; size < 200; ++size) {
    Bytes output(300), expected(300);
    std::copy_n(input.begin(), size, &expected[70]);
    copy_with_prefetch(ByteSpan(input).first(size), &output[70]);
    ASSERT_EQ(output, expected) << size;
  }
}

TEST_F(BulkCopy, NonTemporalWriterWritesExactlyItsRangeAtEveryAlignment) {
  for (std::size_t begin = 0; begin < 4 * kCacheLineBytes; ++begin) {
    Bytes output(100'000), expected(begin);
    {
      NonTemporalWriter writer(&output[begin]);
      for (std::size_t part_count = random() % 16; part_count > 0; --part_count) {
        const ByteSpan part = ByteSpan(input).last(random() % (input.size() >> part_count % 8));
        writer.append_integer(0x0403'0201);
        writer.append_bytes(part);
        for (std::uint8_t byte = 1; byte <= 4; ++byte) expected.push_back(byte);
        std::ranges::copy(part, std::back_inserter(expected));
      }
    }
    expected.resize(output.size());
    ASSERT_TRUE(output == expected) << begin;
  }
}

}  // namespace
}  // namespace blockrelay
