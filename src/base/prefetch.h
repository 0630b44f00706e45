// Software prefetching for the passes over a block and a pool.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace blockrelay {

constexpr std::size_t kCacheLineBytes = 64;
/// The distance for a sequential scan, because hardware prefetchers stop at each page boundary.
constexpr std::size_t kScanPrefetchBytes = 4'096;
/// The distance in iterations for a loop of independent table lookups.
constexpr std::size_t kLookupPrefetchDistance = 64;

/// Loads base + offset, which may be any address, into the L2 cache. That has room for more
/// outstanding misses than the L1 cache.
[[gnu::always_inline]] inline void prefetch_line(const void* base, std::size_t offset = 0) {
  __builtin_prefetch(reinterpret_cast<const void*>(reinterpret_cast<std::uintptr_t>(base) + offset),
                     /*rw=*/0, /*locality=*/2);
  asm volatile("");  // GCC removes the calls of a function that has no other effect.
}

/// Loads the lines of a short range at base, or the start of a long one.
[[gnu::always_inline]] inline void prefetch_bytes(const void* base, std::size_t byte_count) {
  const std::size_t end_offset = std::min(byte_count, kScanPrefetchBytes) +
                                 reinterpret_cast<std::uintptr_t>(base) % kCacheLineBytes;
  for (std::size_t offset = 0; offset < end_offset; offset += kCacheLineBytes)
    prefetch_line(base, offset);
}

}  // namespace blockrelay
