#include "compact/buffer_sizes.h"

#include <bit>

#include "base/mapping_cache.h"
#include "block/list_segment.h"
#include "compact/segment_group.h"
#include "fec/codec.h"

namespace blockrelay {
namespace {

/// Trades idle memory against page faults during a block with many misses.
constexpr std::size_t kExpectedSymbolCount = 4'096;
constexpr std::size_t kConcurrentSegmentCount = 2;
/// The page faults of the rest overlap the stream of these bytes. A mapping of this size has room
/// for a whole list.
constexpr std::size_t kReservedUploadBytes = 80 << 20;
static_assert(kReservedUploadBytes > MappingCache::kMaxLimitedBytes);

/// Returns the buffers that a reconstruction releases when it ends.
std::vector<std::size_t> estimate_temporary_sizes(BlockSize size) {
  const std::size_t count = size.transaction_count, row_count = get_row_count(size.list_bytes);
  const std::size_t prepared_symbol_count =
      std::bit_ceil(std::max(row_count / 10, std::min(row_count, kExpectedSymbolCount)));
  return {count * sizeof(ByteSpan),
          prepared_symbol_count * kSymbolBytes * 3 / 2,  // With their locators.
          count * sizeof(std::uint64_t),                 // Short IDs.
          count * sizeof(std::uint32_t),                 // Lengths.
          // The decoder's scratch memory and the staging buffer of the block file.
          prepared_symbol_count * kSymbolBytes * 3 / 4};
}

}  // namespace

std::vector<std::size_t> estimate_buffer_sizes(BlockSize size, std::size_t pool_count,
                                               bool is_producer) {
  const std::size_t id_bytes = size.transaction_count * sizeof(Hash);
  if (size.list_bytes <= kMaxWholeListBytes) {
    std::vector<std::size_t> sizes = estimate_temporary_sizes(size);
    sizes.insert(sizes.end(), {size.list_bytes, size.list_bytes, id_bytes, id_bytes});
    return sizes;
  }
  // The parent is not cached. The block refers to the pool, and has copies only of its misses.
  const std::size_t capacity = SegmentGroup::get_id_capacity(size.transaction_count);
  std::vector<std::size_t> sizes{capacity * sizeof(Hash), capacity * sizeof(void*)};
  sizes.insert(sizes.end(), size.list_bytes / kMaxSegmentBytes, kMaxSegmentBytes / 20);
  sizes.insert(sizes.end(), kConcurrentSegmentCount, kMaxSegmentBytes);
  // The second has the transactions of a handle list, all of which precede its first segment.
  if (is_producer)
    sizes.insert(sizes.end(),
                 {std::min(size.list_bytes, kReservedUploadBytes), size.list_bytes / 20});
  std::ranges::copy(ShortIdIndex::estimate_buffer_sizes(pool_count), std::back_inserter(sizes));
  const std::vector<std::size_t> temporary_sizes = estimate_temporary_sizes(
      {kMaxSegmentBytes, size.transaction_count * kMaxSegmentBytes / size.list_bytes});
  for (std::size_t index = 0; index < kConcurrentSegmentCount; ++index)
    sizes.insert(sizes.end(), temporary_sizes.begin(), temporary_sizes.end());
  return sizes;
}

std::size_t estimate_symbol_bytes(BlockSize size) {
  return std::max(std::min(size.list_bytes, kExpectedSymbolCount * kSymbolBytes) * 4 / 3,
                  size.list_bytes / 10);
}

}  // namespace blockrelay
