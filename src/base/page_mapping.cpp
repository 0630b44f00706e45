#include "base/page_mapping.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/page_buffer.h"

namespace blockrelay {
namespace {

/// A mapping fails unless it leaves this much below the process's memory limits. The callers that
/// allocate large buffers can retry later, whereas a small allocation may be anywhere.
constexpr std::size_t kMemoryHeadroomBytes = 16 << 20;

}  // namespace

void* try_map_pages(std::size_t byte_count, std::size_t used_bytes) {
  void* address = mmap(nullptr, byte_count + kMemoryHeadroomBytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) return nullptr;
  munmap(address, kMemoryHeadroomBytes);
  address = static_cast<std::uint8_t*>(address) + kMemoryHeadroomBytes;
  const std::size_t huge_bytes =
      used_bytes >= 8 * kHugePageBytes
          ? byte_count
          : (used_bytes + kHugePageBytes / 8) / kHugePageBytes * kHugePageBytes;
  // A failure affects only speed.
  madvise(address, std::min(byte_count, huge_bytes), MADV_HUGEPAGE);
  return address;
}

void* try_remap_pages([[maybe_unused]] MutableByteSpan mapping,
                      [[maybe_unused]] std::size_t byte_count) {
#ifdef __SANITIZE_THREAD__
  return nullptr;  // TSan does not intercept mremap, and would report races on reused addresses.
#else
  byte_count += -byte_count % PageBuffer::kPageBytes;
  void* address =
      mremap(mapping.data(), mapping.size(), byte_count + kMemoryHeadroomBytes, MREMAP_MAYMOVE);
  if (address == MAP_FAILED) return nullptr;
  munmap(static_cast<std::uint8_t*>(address) + byte_count, kMemoryHeadroomBytes);
  return address;
#endif
}

}  // namespace blockrelay
