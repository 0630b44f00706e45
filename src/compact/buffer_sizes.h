// The memory that a reconstruction is expected to need.
#pragma once

#include <cstddef>
#include <vector>

namespace blockrelay {

/// Trades idle memory against page faults during a block with many misses.
constexpr std::size_t kExpectedSymbolCount = 4'096;

struct BlockSize {
  std::size_t list_bytes = 0;
  std::size_t transaction_count = 0;
};

/// Returns the sizes of the recycled buffers of a block, its cached parent and a reconstruction
/// with 5% misses or up to kExpectedSymbolCount symbols. An inaccurate size affects only speed.
std::vector<std::size_t> estimate_buffer_sizes(BlockSize size);

}  // namespace blockrelay
