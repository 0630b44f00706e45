// Anonymous mappings that leave room for the small allocations of the process.
#pragma once

#include "base/bytes.h"

namespace blockrelay {

constexpr std::size_t kHugePageBytes = 2 << 20;

/// Requests huge pages unless they would add more than an eighth to the resident size of the first
/// used_bytes. Returns null on failure.
void* try_map_pages(std::size_t byte_count, std::size_t used_bytes);

/// Takes the page faults of page-aligned bytes without changing their contents. A failure, as
/// before Linux 5.14, affects only speed.
void populate_pages(MutableByteSpan bytes);

/// Resizes a mapping without copying its pages. Returns null on failure.
void* try_remap_pages(MutableByteSpan mapping, std::size_t byte_count);

}  // namespace blockrelay
