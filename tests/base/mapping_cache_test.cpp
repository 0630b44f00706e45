#include "base/mapping_cache.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "tests/support/random.h"

namespace blockrelay {
namespace {

constexpr std::size_t kLargeListBytes = 326'000'000, kNominalListBytes = 33'000'000;

/// Takes and releases a mapping. Returns its first byte, which is 1 if it was reused.
int use_mapping(MappingCache& cache, std::size_t byte_count) {
  auto* bytes = static_cast<std::uint8_t*>(cache.take_mapping(byte_count));
  const int first_byte = std::exchange(*bytes, 1);
  cache.release_mapping(bytes);
  return first_byte;
}

TEST(MappingCache, ReusesTheListOfALargeBlockInEveryPeriod) {
  MappingCache cache;
  EXPECT_EQ(use_mapping(cache, kLargeListBytes), 0);
  for (std::size_t index = 0; index < 2 * MappingCache::kPeriodCount; ++index) {
    cache.start_period();
    EXPECT_EQ(use_mapping(cache, kLargeListBytes - index), 1);
  }
}

TEST(MappingCache, ReleasesALargeListAfterBlocksShrinkOrStop) {
  for (const std::size_t later_bytes : {kNominalListBytes, std::size_t{0}}) {
    MappingCache cache;
    use_mapping(cache, kLargeListBytes);
    for (std::size_t index = 0; index < MappingCache::kPeriodCount; ++index) {
      EXPECT_GE(cache.get_retained_bytes(), kLargeListBytes);
      if (later_bytes > 0) use_mapping(cache, later_bytes);
      cache.start_period();
    }
    EXPECT_EQ(cache.get_retained_bytes(), later_bytes);
  }
}

TEST(MappingCache, RetainsNoLargeListUnderAnAddressSpaceLimit) {
  for (const auto resource : {RLIMIT_AS, RLIMIT_DATA}) {
    rlimit original_limit{};
    ASSERT_EQ(getrlimit(resource, &original_limit), 0);
    const rlimit limit{std::min(rlim_t{1} << 62, original_limit.rlim_max), original_limit.rlim_max};
    ASSERT_EQ(setrlimit(resource, &limit), 0);
    MappingCache cache;
    cache.reserve_mappings(std::vector{kLargeListBytes});
    use_mapping(cache, kLargeListBytes);
    use_mapping(cache, kNominalListBytes);
    EXPECT_EQ(cache.get_retained_bytes(), kNominalListBytes);
    ASSERT_EQ(setrlimit(resource, &original_limit), 0);
  }
}

TEST(MappingCache, RetainsAReservationBeyondTheSpareBytes) {
  MappingCache cache;
  cache.reserve_mappings(std::vector(3, kNominalListBytes));
  EXPECT_EQ(cache.get_retained_bytes(), 3 * kNominalListBytes);
}

bool is_resident(void* address, std::size_t byte_count) {
  std::vector<unsigned char> flags(byte_count / getpagesize());
  EXPECT_EQ(mincore(address, flags.size() * getpagesize(), flags.data()), 0);
  return std::ranges::all_of(flags, [](unsigned char flag) { return (flag & 1) != 0; });
}

TEST(MappingCache, SimilarLargeSizesShareAMappingAcrossAPowerOfTwo) {
  for (std::size_t byte_count = 90'000'000; byte_count < 900'000'000; byte_count *= 1.1) {
    for (const std::size_t next_bytes : {byte_count * 5 / 6, byte_count * 6 / 5}) {
      MappingCache cache;
      use_mapping(cache, byte_count);
      EXPECT_EQ(use_mapping(cache, next_bytes), 1) << byte_count << " then " << next_bytes;
    }
  }
}

TEST(MappingCache, LargeMappingServesAGrowingListButNoMuchSmallerOne) {
  MappingCache cache;
  use_mapping(cache, 130'000'000);
  EXPECT_EQ(use_mapping(cache, kLargeListBytes), 1);
  EXPECT_EQ(use_mapping(cache, 170'000'000), 1);
  EXPECT_EQ(use_mapping(cache, 130'000'000), 0);
}

TEST(MappingCache, ReservationExtendsAMappingInUseWithoutChangingIt) {
  MappingCache cache;
  auto* bytes = static_cast<std::uint8_t*>(cache.take_mapping(5'000'000));
  std::fill_n(bytes, 5'000'000, 7);
  cache.reserve_mappings(std::vector<std::size_t>{8'000'000});
  EXPECT_EQ(cache.get_retained_bytes(), 0U);
  EXPECT_TRUE(is_resident(bytes, 8'000'000));
  EXPECT_EQ(std::count(bytes, bytes + 5'000'000, 7), 5'000'000);
  cache.release_mapping(bytes);
}

TEST(MappingCache, RetainsAReservationBesideOtherMappings) {
  MappingCache cache;
  // The cached block is in use until the next one starts. The mapping at the front of the cache
  // suits the reservation, and the later one does not.
  void* cached_list = cache.take_mapping(kLargeListBytes);
  void* other_list = cache.take_mapping(2 * kLargeListBytes);
  use_mapping(cache, 1'000'000);
  cache.release_mapping(other_list);
  cache.reserve_mappings(
      std::vector{std::size_t{1'000'000}, kNominalListBytes, kNominalListBytes, kNominalListBytes});
  EXPECT_EQ(use_mapping(cache, 1'000'000), 1);
  for (std::size_t index = 0; index < MappingCache::kPeriodCount; ++index) cache.start_period();
  cache.reserve_mappings(std::vector(3, kNominalListBytes));
  EXPECT_GE(cache.get_retained_bytes(), 3 * kNominalListBytes);
  cache.release_mapping(cached_list);
}

TEST(MappingCache, ReservationsLeaveTheBytesOfConcurrentUsers) {
  MappingCache cache;
  const std::jthread thread([&](const std::stop_token& stop_token) {
    for (TestRandom random(2); !stop_token.stop_requested();)
      cache.reserve_mappings(std::vector<std::size_t>(2, 1 + random() % 3'000'000));
  });
  TestRandom random(1);
  for (int index = 0; index < 100; ++index) {
    const std::ptrdiff_t byte_count = 1 + random() % 3'000'000;
    auto* bytes = static_cast<std::uint8_t*>(cache.take_mapping(byte_count));
    std::fill_n(bytes, byte_count, index);
    cache.start_period();
    EXPECT_EQ(std::count(bytes, bytes + byte_count, index), byte_count);
    cache.release_mapping(bytes);
  }
}

TEST(MappingCache, RetainedMemoryAddsAtMostTheSpareBytesToThePeak) {
  MappingCache cache;
  TestRandom random(1);
  std::vector<std::pair<void*, std::size_t>> buffers(4);
  std::size_t active_bytes = 0, peak_bytes = 0;
  for (int index = 0; index < 2000; ++index) {
    auto& [address, byte_count] = buffers[random() % buffers.size()];
    if (address != nullptr) {
      cache.release_mapping(std::exchange(address, nullptr));
      active_bytes -= byte_count;
    } else {
      byte_count = 1 + random() % (std::size_t{1} << (20 + random() % 9));
      address = cache.take_mapping(byte_count);
      peak_bytes = std::max(peak_bytes, active_bytes += byte_count);
    }
    ASSERT_LE(active_bytes + cache.get_retained_bytes(), peak_bytes + MappingCache::kSpareBytes);
  }
  EXPECT_GT(cache.get_retained_bytes(), 0U);
  for (const auto& [address, byte_count] : buffers) {
    if (address != nullptr) cache.release_mapping(address);
  }
}

}  // namespace
}  // namespace blockrelay
