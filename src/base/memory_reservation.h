// Preallocation for PageBuffer::allocate_recycled and RecycledVector.
#pragma once

#include <span>

namespace blockrelay {

/// Ensures that a recycled buffer exists, in use or not, for each of buffer_sizes, and makes the
/// new ones resident. First releases the buffers of earlier calls that were never used.
/// Throws std::bad_alloc. Thread safety: any thread.
void reserve_recycled_buffers(std::span<const std::size_t> buffer_sizes);

}  // namespace blockrelay
