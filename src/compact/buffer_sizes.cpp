#include "compact/buffer_sizes.h"

#include <bit>

#include "block/block.h"
#include "fec/codec.h"

namespace blockrelay {

std::vector<std::size_t> estimate_buffer_sizes(BlockSize size) {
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
