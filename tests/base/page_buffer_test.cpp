#include "base/page_buffer.h"

#include <algorithm>

#include <gtest/gtest.h>

#include "base/memory_reservation.h"
#include "tests/support/random.h"

namespace blockrelay {
namespace {

TEST(PageBuffer, ReusesMemoryOfASimilarSizeAndZeroesThePageRemainder) {
  std::ranges::fill(PageBuffer::allocate_recycled(1'000'000).get_span(), 7);
  const PageBuffer buffer = PageBuffer::allocate_recycled(200 * PageBuffer::kPageBytes + 1);
  EXPECT_EQ(buffer.get_span().back(), 7);
  const std::uint8_t* remainder = buffer.data() + buffer.size();
  EXPECT_EQ(std::count(remainder, remainder + 4095, 0), 4095);
}

TEST(PageBuffer, GrowthKeepsTheContentsOfEveryKindOfBuffer) {
  constexpr std::size_t kInitialBytes = 3'000'000, kMaxBytes = 20'000'001;
  std::array buffers{PageBuffer(), PageBuffer(kInitialBytes),
                     PageBuffer::allocate_recycled(kInitialBytes)};
  for (PageBuffer& buffer : buffers) {
    while (buffer.size() < kMaxBytes) {
      const Bytes expected(buffer.size(), std::bit_width(buffer.size()));
      std::copy(expected.begin(), expected.end(), buffer.data());
      buffer.grow_capacity(expected.size() + 1, kMaxBytes);
      ASSERT_GT(buffer.size(), expected.size());
      ASSERT_TRUE(std::equal(expected.begin(), expected.end(), buffer.data()));
    }
    EXPECT_EQ(buffer.size(), kMaxBytes);
  }
}

TEST(PageBuffer, ZeroInitializedContainersHaveNoStaleBytes) {
  std::ranges::fill(PageBuffer::allocate_recycled(1'000'000).get_span(), 7);
  EXPECT_EQ(std::ranges::count(PageBuffer(1'000'000).get_span(), 0), 1'000'000);
  EXPECT_EQ(std::ranges::count(RecycledVector<std::uint8_t>(1'000'000), 0), 1'000'000);
}

TEST(PageBuffer, ReservationCountsBuffersInUseAndReplacesTheEarlierOne) {
  const std::size_t buffer_bytes = 13'000'000, initial_bytes = get_recyclable_bytes();
  const PageBuffer buffer_in_use = PageBuffer::allocate_recycled(buffer_bytes);
  reserve_recycled_buffers(std::vector(3, buffer_bytes));
  EXPECT_EQ(get_recyclable_bytes(), initial_bytes + 2 * buffer_bytes);
  reserve_recycled_buffers({});
  EXPECT_EQ(get_recyclable_bytes(), initial_bytes);
}

TEST(PageBuffer, LiveBuffersNeverOverlapAndReleasedRangesMerge) {
  const std::uint8_t* first_address = PageBuffer::allocate_recycled(1).data();
  TestRandom random(1);
  std::vector<PageBuffer> buffers(30);
  for (int index = 0; index < 2000; ++index) {
    PageBuffer buffer = PageBuffer::allocate_recycled(1 + random() % 4'000'000);
    for (const PageBuffer& other : buffers) {
      ASSERT_TRUE(other.data() + other.size() <= buffer.data() ||
                  buffer.data() + buffer.size() <= other.data());
    }
    buffers[random() % buffers.size()] = std::move(buffer);
  }
  buffers.clear();
  EXPECT_EQ(PageBuffer::allocate_recycled(10'000'000).data(), first_address);
}

}  // namespace
}  // namespace blockrelay
