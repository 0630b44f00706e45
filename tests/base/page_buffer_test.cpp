#include "base/page_buffer.h"

#include <algorithm>

#include <gtest/gtest.h>

namespace blockrelay {
namespace {

TEST(PageBuffer, ReusesMemoryOfASimilarSizeAndZeroesThePageRemainder) {
  std::ranges::fill(PageBuffer::allocate_recycled(1'000'000).get_span(), 7);
  const PageBuffer buffer = PageBuffer::allocate_recycled(200 * PageBuffer::kPageBytes + 1);
  EXPECT_EQ(buffer.get_span().back(), 7);
  const std::uint8_t* remainder = buffer.data() + buffer.size();
  EXPECT_EQ(std::count(remainder, remainder + 4095, 0), 4095);
}

TEST(PageBuffer, ZeroInitializedContainersHaveNoStaleBytes) {
  std::ranges::fill(PageBuffer::allocate_recycled(1'000'000).get_span(), 7);
  EXPECT_EQ(std::ranges::count(PageBuffer(1'000'000).get_span(), 0), 1'000'000);
  EXPECT_EQ(std::ranges::count(RecycledVector<std::uint8_t>(1'000'000), 0), 1'000'000);
}

TEST(PageBuffer, RetainedMemoryIsBounded) {
  std::vector<PageBuffer> buffers;
  for (std::size_t megabytes = 1; megabytes < 200; megabytes += 7) {
    buffers.push_back(PageBuffer::allocate_recycled(megabytes << 20));
  }
  for (; !buffers.empty(); buffers.pop_back()) {
    ASSERT_LE(get_recyclable_bytes(), kMaxRecyclableBytes);
  }
  EXPECT_GT(get_recyclable_bytes(), 0U);
}

}  // namespace
}  // namespace blockrelay
