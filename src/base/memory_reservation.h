// Takes page faults in advance, and returns memory that is no longer needed. The functions throw
// std::bad_alloc. Thread safety: any thread.
#pragma once

#include <span>

namespace blockrelay {

/// Ensures that PageBuffer::allocate_recycled has resident memory, in use or not, for all of
/// buffer_sizes at once. Releases the other buffers of earlier calls that were never used.
void reserve_recycled_buffers(std::span<const std::size_t> buffer_sizes);

/// Releases the recycled buffers that exceed the need of the recent periods; see MappingCache.
void start_recycling_period();

constexpr int kMinHeapTrimBytes = 18 << 20;

/// From now on, the heap retains up to byte_count plus kMinHeapTrimBytes of free memory.
void retain_heap_memory(std::size_t byte_count);

/// The same, and ensures that the heap has byte_count of free, resident memory.
void reserve_heap_memory(std::size_t byte_count);

}  // namespace blockrelay
