// The memory that a reconstruction is expected to need.
#pragma once

#include <cstddef>
#include <vector>

namespace blockrelay {

struct BlockSize {
  std::size_t list_bytes = 0;
  std::size_t transaction_count = 0;
};

// These assume 5% misses, or more in a small block. An inaccurate size affects only speed.

/// Returns the sizes of the recycled buffers of a block, its cached parent and a reconstruction. A
/// producer also gets the start of a list that it would stream in segments.
std::vector<std::size_t> estimate_buffer_sizes(BlockSize size, std::size_t pool_count,
                                               bool is_producer = false);
/// Returns the heap memory of the stream's symbols, with their batches.
std::size_t estimate_symbol_bytes(BlockSize size);

}  // namespace blockrelay
