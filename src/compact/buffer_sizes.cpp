#include "compact/buffer_sizes.h"

#include <bit>

#include "compact/partial_chunk.h"
#include "fec/kernel.h"

namespace blockrelay {

std::vector<std::size_t> estimate_buffer_sizes(BlockSize size, std::size_t block_count) {
  const std::size_t count = size.transaction_count, row_count = get_row_count(size.list_bytes);
  const std::size_t prepared_symbol_count = std::bit_ceil(row_count / 10);
  const std::size_t locator_row_bytes = fec::kStripLaneCount * sizeof(fec::Logarithm);
  std::vector<std::size_t> sizes(block_count, size.list_bytes);
  sizes.insert(sizes.end(), block_count, count * sizeof(Hash));
  sizes.push_back(count * sizeof(ByteSpan));
  sizes.push_back(prepared_symbol_count * kSymbolBytes * 3 / 2);  // With their locators.
  sizes.push_back(count * sizeof(std::uint64_t));                 // Short IDs.
  sizes.push_back(count * sizeof(std::uint32_t));                 // Lengths.
  // The decoder's scratch memory for two threads, which the manifest and the match use before it.
  sizes.insert(sizes.end(), 2, std::bit_ceil(row_count) * locator_row_bytes);
  sizes.insert(sizes.end(), 2, 2 * prepared_symbol_count * fec::kStripBytes);
  return sizes;
}

}  // namespace blockrelay
