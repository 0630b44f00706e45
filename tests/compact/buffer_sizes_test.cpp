#include "compact/buffer_sizes.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/mapping_cache.h"

namespace blockrelay {
namespace {

TEST(BufferSizes, ReceiverReservesLessThanALargeList) {
  const std::vector<std::size_t> sizes = estimate_buffer_sizes({326'000'000, 1'500'000}, 3'000'000);
  EXPECT_LT(std::reduce(sizes.begin(), sizes.end()), 250'000'000U);
}

TEST(BufferSizes, LargeUploadTakesTheProducersReservedMapping) {
  const BlockSize size{130'000'000, 600'000};
  const std::size_t reserved_bytes =
      std::ranges::max(estimate_buffer_sizes(size, /*pool_count=*/0, /*is_producer=*/true));
  MappingCache cache;
  cache.reserve_mappings({&reserved_bytes, 1});
  void* const list = cache.take_mapping(size.list_bytes);
  EXPECT_EQ(cache.get_retained_bytes(), 0U);
  cache.release_mapping(list);
}

}  // namespace
}  // namespace blockrelay
