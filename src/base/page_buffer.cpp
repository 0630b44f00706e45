#include "base/page_buffer.h"

#include <sys/mman.h>

#include <new>

namespace blockrelay {

PageBuffer::PageBuffer(std::size_t byte_count) {
  if (byte_count == 0) return;
  void* address =
      mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) throw std::bad_alloc();
  madvise(address, byte_count, MADV_HUGEPAGE);  // A failure affects only speed.
  bytes_ = {static_cast<std::uint8_t*>(address), byte_count};
}

PageBuffer::~PageBuffer() {
  if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
}

}  // namespace blockrelay
