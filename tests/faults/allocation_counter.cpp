#include "tests/faults/allocation_counter.h"

#include <sys/mman.h>

#include <atomic>
#include <cstdlib>

namespace {

/// Each allocation follows its size.
constexpr std::size_t kSizePrefixBytes = alignof(std::max_align_t);

std::atomic<std::size_t> allocated_bytes = 0;

}  // namespace

[[gnu::noinline]] void* operator new(std::size_t byte_count, const std::nothrow_t&) noexcept {
  auto* prefix = static_cast<std::uint8_t*>(std::malloc(kSizePrefixBytes + byte_count));
  if (prefix == nullptr) return nullptr;
  std::memcpy(prefix, &byte_count, sizeof(byte_count));
  allocated_bytes += byte_count;
  return prefix + kSizePrefixBytes;
}

[[gnu::noinline]] void* operator new(std::size_t byte_count) {
  if (void* address = operator new(byte_count, std::nothrow)) return address;
  throw std::bad_alloc();
}

[[gnu::noinline]] void operator delete(void* address) noexcept {
  if (address == nullptr) return;
  void* prefix = static_cast<std::uint8_t*>(address) - kSizePrefixBytes;
  allocated_bytes -= *static_cast<std::size_t*>(prefix);
  std::free(prefix);
}

void operator delete(void* address, std::size_t) noexcept { operator delete(address); }

// NOLINTBEGIN: the linker's --wrap option prescribes these names.
extern "C" {

decltype(mmap) __real_mmap;
decltype(munmap) __real_munmap;
decltype(mremap) __real_mremap;

void* __wrap_mmap(void* hint, std::size_t byte_count, int protection, int flags, int descriptor,
                  off_t offset) {
  void* address = __real_mmap(hint, byte_count, protection, flags, descriptor, offset);
  if (address != MAP_FAILED) allocated_bytes += byte_count;
  return address;
}

void* __wrap_mremap(void* old_address, std::size_t old_bytes, std::size_t new_bytes, int flags,
                    ...) {
  void* address = __real_mremap(old_address, old_bytes, new_bytes, flags);
  if (address != MAP_FAILED) allocated_bytes += new_bytes - old_bytes;
  return address;
}

int __wrap_munmap(void* address, std::size_t byte_count) {
  allocated_bytes -= byte_count;
  return __real_munmap(address, byte_count);
}
}
// NOLINTEND

namespace blockrelay {

std::int64_t measure_allocated_bytes() {
  const std::size_t unused_bytes = get_unused_mapped_bytes();
  return static_cast<std::int64_t>(allocated_bytes - unused_bytes);
}

std::int64_t stop_and_measure_memory(FaultNode& node) {
  node.store.blocks.clear();  // Leaves the engine as the only owner of its cached blocks.
  const std::int64_t initial_bytes = measure_allocated_bytes();
  node.stop_engine();
  return initial_bytes - measure_allocated_bytes();
}

}  // namespace blockrelay
