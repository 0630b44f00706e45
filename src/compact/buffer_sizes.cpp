#include "compact/buffer_sizes.h"

#include <bit>

#include "block/list_segment.h"
#include "fec/codec.h"

namespace blockrelay {

std::vector<std::size_t> estimate_buffer_sizes(BlockSize size) {
  if (size.list_bytes > kMaxWholeListBytes) {
    // The IDs exist in the segments and in the block, and the parent is not cached.
    const std::size_t id_bytes = size.transaction_count * sizeof(Hash);
    std::vector<std::size_t> sizes{size.list_bytes, id_bytes};
    sizes.insert(sizes.end(), size.list_bytes / kMaxSegmentBytes,
                 id_bytes * kMaxSegmentBytes / size.list_bytes);
    return sizes;
  }
  const std::size_t count = size.transaction_count, row_count = get_row_count(size.list_bytes);
  const std::size_t prepared_symbol_count =
      std::bit_ceil(std::max(row_count / 10, std::min(row_count, kExpectedSymbolCount)));
  std::vector<std::size_t> sizes(2, size.list_bytes);
  sizes.insert(sizes.end(), 2, count * sizeof(Hash));
  sizes.push_back(count * sizeof(ByteSpan));
  sizes.push_back(prepared_symbol_count * kSymbolBytes * 3 / 2);  // With their locators.
  sizes.push_back(count * sizeof(std::uint64_t));                 // Short IDs.
  sizes.push_back(count * sizeof(std::uint32_t));                 // Lengths.
  // The decoder's scratch memory and the staging buffer of the block file.
  sizes.push_back(prepared_symbol_count * kSymbolBytes * 3 / 4);
  return sizes;
}

}  // namespace blockrelay
