#include "base/page_arena.h"

#include <sanitizer/asan_interface.h>

#include <algorithm>

#include "base/page_mapping.h"

namespace blockrelay {

void* PageArena::allocate_range(std::size_t byte_count) {
  const std::lock_guard lock(mutex_);
  std::size_t best_begin = 0, best_count = SIZE_MAX;
  for (std::size_t begin = free_pages_._Find_first(); begin < kPageCount;) {
    const std::size_t end = used_pages_._Find_next(begin);
    // The last range may not be resident, so it counts as the largest.
    const std::size_t count = end == kPageCount ? kPageCount : end - begin;
    if ((end - begin) * kPageBytes >= byte_count && count < best_count) {
      best_begin = begin;
      best_count = count;
    }
    begin = free_pages_._Find_next(end);
  }
  if (best_count == SIZE_MAX) return nullptr;
  mark_pages(best_begin, byte_count, /*is_used=*/true);
  return pages_ + best_begin * kPageBytes;
}

bool PageArena::release_range(void* address, std::size_t byte_count) {
  const auto offset =
      reinterpret_cast<std::uintptr_t>(address) - reinterpret_cast<std::uintptr_t>(pages_);
  if (offset >= kCapacityBytes) return false;
  const std::lock_guard lock(mutex_);
  mark_pages(offset / kPageBytes, byte_count, /*is_used=*/false);
  return true;
}

void PageArena::mark_pages(std::size_t first_index, std::size_t byte_count, bool is_used) {
  const std::size_t page_count = (byte_count + kPageBytes - 1) / kPageBytes;
  const auto mask = ~std::bitset<kPageCount>() >> (kPageCount - page_count) << first_index;
  used_pages_ ^= mask;
  free_pages_ ^= mask;
  ASAN_UNPOISON_MEMORY_REGION(pages_ + first_index * kPageBytes, page_count * kPageBytes);
  if (!is_used)
    ASAN_POISON_MEMORY_REGION(pages_ + first_index * kPageBytes, page_count * kPageBytes);
}

void PageArena::populate_pages(std::size_t byte_count) {
  blockrelay::populate_pages({pages_, std::min(byte_count, kCapacityBytes)});
}

std::size_t PageArena::get_free_bytes() {
  const std::lock_guard lock(mutex_);
  return free_pages_.count() * kPageBytes;
}

}  // namespace blockrelay
