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
  // A huge page needs an aligned address, which mmap chooses only from Linux 6.7 on.
  const std::size_t tail_bytes =
      byte_count < kHugePageBytes ? 0 : reinterpret_cast<std::uintptr_t>(address) % kHugePageBytes;
  munmap(address, kMemoryHeadroomBytes - tail_bytes);
  address = static_cast<std::uint8_t*>(address) + kMemoryHeadroomBytes - tail_bytes;
  if (tail_bytes > 0) {
    munmap(static_cast<std::uint8_t*>(address) + byte_count + -byte_count % PageBuffer::kPageBytes,
           tail_bytes);
  }
  const std::size_t huge_bytes =
      used_bytes >= 8 * kHugePageBytes
          ? byte_count
          : (used_bytes + kHugePageBytes / 8) / kHugePageBytes * kHugePageBytes;
  // A failure affects only speed.
  madvise(address, std::min(byte_count, huge_bytes), MADV_HUGEPAGE);
  return address;
}

void populate_pages(MutableByteSpan bytes) {
  // Each call holds the address space lock, which delays the mmap calls of other threads.
  constexpr std::size_t kStepBytes = 256 << 10;
  for (std::size_t offset = 0; offset < bytes.size(); offset += kStepBytes)
    madvise(&bytes[offset], std::min(kStepBytes, bytes.size() - offset), MADV_POPULATE_WRITE);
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
