#include "base/mapping_cache.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include "tests/support/random.h"

namespace blockrelay {
namespace {

constexpr std::size_t kLargeListBytes = 326'000'000, kNominalListBytes = 33'000'000;

/// Takes and releases a mapping. Returns its first byte, which is 1 if it was reused.
int use_mapping(MappingCache& cache, std::size_t byte_count) {
  auto* bytes = static_cast<std::uint8_t*>(cache.take_mapping(byte_count));
  const int first_byte = std::exchange(*bytes, 1);
  cache.release_mapping(bytes, byte_count);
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

TEST(MappingCache, RetainedMemoryAddsAtMostTheSpareBytesToThePeak) {
  MappingCache cache;
  TestRandom random(1);
  std::vector<std::pair<void*, std::size_t>> buffers(4);
  std::size_t active_bytes = 0, peak_bytes = 0;
  for (int index = 0; index < 2000; ++index) {
    auto& [address, byte_count] = buffers[random() % buffers.size()];
    if (address != nullptr) {
      cache.release_mapping(std::exchange(address, nullptr), byte_count);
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
    if (address != nullptr) cache.release_mapping(address, byte_count);
  }
}

}  // namespace
}  // namespace blockrelay
