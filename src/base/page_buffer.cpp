#include "base/page_buffer.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <mutex>
#include <new>
#include <optional>

#include "base/memory_reservation.h"
#include "base/page_arena.h"

namespace blockrelay {
namespace {

constexpr std::size_t kHugePageBytes = 2 << 20;
/// glibc reuses smaller allocations without a system call.
constexpr std::size_t kMinRecycledBytes = 128 << 10;
/// A smaller start wastes less address space on a short input, and costs a long one more steps.
constexpr std::size_t kMinGrownBytes = 32 << 10;
/// A larger buffer would fragment the PageArena, and has a mapping of its own.
constexpr std::size_t kMaxArenaBufferBytes = PageArena::kCapacityBytes / 4;
/// Exceeds the number of buffers that one block uses at a time.
constexpr std::size_t kMaxRecyclableCount = 32;

/// A mapping fails unless it leaves this much below the process's memory limits. The callers that
/// allocate large buffers can retry later, whereas a small allocation may be anywhere.
constexpr std::size_t kMemoryHeadroomBytes = 16 << 20;

/// Returns false if there was none.
bool release_oldest_unused_mapping();

/// Requests huge pages only where used_bytes fills at least 7/8 of one.
void* map_pages(std::size_t byte_count, std::size_t used_bytes) {
  void* address = nullptr;
  while ((address = mmap(nullptr, byte_count + kMemoryHeadroomBytes, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) == MAP_FAILED) {
    if (!release_oldest_unused_mapping()) throw std::bad_alloc();
  }
  munmap(address, kMemoryHeadroomBytes);
  address = static_cast<std::uint8_t*>(address) + kMemoryHeadroomBytes;
  const std::size_t huge_bytes =
      (used_bytes + kHugePageBytes / 8) / kHugePageBytes * kHugePageBytes;
  // A failure affects only speed.
  madvise(address, std::min(byte_count, huge_bytes), MADV_HUGEPAGE);
  return address;
}

/// Enlarges a mapping without copying its pages. Returns null on failure.
void* remap_pages([[maybe_unused]] MutableByteSpan mapping,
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

/// Unused mappings, of which the least recently released is unmapped first. Each is a power of two
/// long, so that blocks of similar sizes share it; its unwritten part takes no memory.
class MappingCache {
 public:
  MappingCache() { mappings_.reserve(kMaxRecyclableCount); }

  void* take_mapping(std::size_t byte_count) {
    std::unique_lock lock(mutex_);
    for (std::size_t index = mappings_.size(); index-- > 0;) {
      if (std::bit_ceil(mappings_[index].used_bytes) != std::bit_ceil(byte_count)) continue;
      return remove_mapping(index).address;
    }
    lock.unlock();
    return create_mapping(byte_count);
  }

  void release_mapping(void* address, std::size_t byte_count) {
    retain_mapping({address, byte_count});
  }

  void reserve_mappings(std::span<const std::size_t> sizes) {
    while (const std::optional<Mapping> mapping = remove_reserved_mapping()) unmap_pages(*mapping);
    std::array<std::size_t, kSizeClassCount> required_counts{};
    for (const std::size_t byte_count : sizes) {
      if (byte_count <= kMaxArenaBufferBytes) continue;
      const std::size_t size_class = get_size_class(byte_count);
      if (++required_counts[size_class] <= mapping_counts_[size_class]) continue;
      void* address = create_mapping(byte_count);
      for (std::size_t offset = 0; offset < byte_count; offset += PageBuffer::kPageBytes) {
        static_cast<volatile std::uint8_t*>(address)[offset] = 0;
      }
      retain_mapping({.address = address, .used_bytes = byte_count, .is_reserved = true});
    }
  }

  bool release_oldest_mapping() {
    std::unique_lock lock(mutex_);
    if (mappings_.empty()) return false;
    const Mapping mapping = remove_mapping(0);
    lock.unlock();
    unmap_pages(mapping);
    return true;
  }

  std::size_t get_mapped_bytes() {
    const std::lock_guard lock(mutex_);
    std::size_t mapped_bytes = 0;
    for (const Mapping& mapping : mappings_) mapped_bytes += std::bit_ceil(mapping.used_bytes);
    return mapped_bytes;
  }

  std::size_t get_used_bytes() {
    const std::lock_guard lock(mutex_);
    return used_bytes_;
  }

 private:
  struct Mapping {
    void* address;
    std::size_t used_bytes;
    /// No buffer has used the mapping yet.
    bool is_reserved = false;
  };

  static constexpr std::size_t kSizeClassCount = 64;
  static std::size_t get_size_class(std::size_t byte_count) {
    return std::bit_width(byte_count - 1);
  }

  void* create_mapping(std::size_t byte_count) {
    void* address = map_pages(std::bit_ceil(byte_count), byte_count);
    ++mapping_counts_[get_size_class(byte_count)];
    return address;
  }

  void unmap_pages(Mapping mapping) {
    --mapping_counts_[get_size_class(mapping.used_bytes)];
    munmap(mapping.address, std::bit_ceil(mapping.used_bytes));
  }

  void retain_mapping(Mapping mapping) {
    if (mapping.used_bytes > kMaxRecyclableBytes) return unmap_pages(mapping);
    while (const std::optional<Mapping> evicted = insert_or_evict(mapping)) unmap_pages(*evicted);
  }

  std::optional<Mapping> remove_reserved_mapping() {
    const std::lock_guard lock(mutex_);
    const auto mapping = std::ranges::find_if(mappings_, &Mapping::is_reserved);
    if (mapping == mappings_.end()) return std::nullopt;
    return remove_mapping(mapping - mappings_.begin());
  }

  /// Inserts mapping if it fits. Otherwise removes and returns the oldest one.
  std::optional<Mapping> insert_or_evict(Mapping mapping) {
    const std::lock_guard lock(mutex_);
    if (mappings_.size() == kMaxRecyclableCount ||
        used_bytes_ + mapping.used_bytes > kMaxRecyclableBytes) {
      return remove_mapping(0);
    }
    ASAN_POISON_MEMORY_REGION(mapping.address, mapping.used_bytes);
    mappings_.push_back(mapping);
    used_bytes_ += mapping.used_bytes;
    return std::nullopt;
  }

  Mapping remove_mapping(std::size_t index) {
    const Mapping mapping = mappings_[index];
    mappings_.erase(mappings_.begin() + static_cast<std::ptrdiff_t>(index));
    used_bytes_ -= mapping.used_bytes;
    ASAN_UNPOISON_MEMORY_REGION(mapping.address, mapping.used_bytes);
    return mapping;
  }

  /// For each size class, including the mappings that are in use.
  std::array<std::atomic<std::size_t>, kSizeClassCount> mapping_counts_{};
  std::mutex mutex_;
  /// In the order of release.
  std::vector<Mapping> mappings_;
  std::size_t used_bytes_ = 0;
};

MappingCache& get_mapping_cache() {
  // Never destroyed, because static objects and worker threads release buffers during exit.
  static auto* const cache = new MappingCache;
  return *cache;
}

bool release_oldest_unused_mapping() { return get_mapping_cache().release_oldest_mapping(); }

PageArena& get_page_arena() {
  static auto* const arena =
      new PageArena(map_pages(PageArena::kCapacityBytes, PageArena::kCapacityBytes));
  return *arena;
}

void* take_pages(std::size_t byte_count) {
  void* address =
      byte_count <= kMaxArenaBufferBytes ? get_page_arena().allocate_range(byte_count) : nullptr;
  return address != nullptr ? address : get_mapping_cache().take_mapping(byte_count);
}

void release_pages(void* address, std::size_t byte_count) {
  if (byte_count <= kMaxArenaBufferBytes && get_page_arena().release_range(address, byte_count))
    return;
  get_mapping_cache().release_mapping(address, byte_count);
}

}  // namespace

PageBuffer::PageBuffer(std::size_t byte_count) {
  if (byte_count > 0)
    bytes_ = {static_cast<std::uint8_t*>(map_pages(byte_count, byte_count)), byte_count};
}

PageBuffer PageBuffer::allocate_recycled(std::size_t byte_count) {
  PageBuffer buffer;
  if (byte_count == 0) return buffer;
  buffer.bytes_ = {static_cast<std::uint8_t*>(take_pages(byte_count)), byte_count};
  buffer.is_recycled_ = true;
  buffer.clear_page_remainder(byte_count);
  return buffer;
}

PageBuffer::~PageBuffer() {
  if (is_recycled_) {
    release_pages(data(), size());
  } else if (!bytes_.empty()) {
    munmap(data(), size());
  }
}

void PageBuffer::grow_capacity(std::size_t min_bytes, std::size_t max_bytes) {
  if (size() >= std::min(min_bytes, max_bytes)) return;
  const std::size_t byte_count =
      std::min(max_bytes, std::bit_ceil(std::max(min_bytes, kMinGrownBytes)));
  if (void* address = is_recycled_ || bytes_.empty() ? nullptr : remap_pages(bytes_, byte_count)) {
    bytes_ = {static_cast<std::uint8_t*>(address), byte_count};
  } else {
    PageBuffer grown;
    grown.bytes_ = {static_cast<std::uint8_t*>(map_pages(byte_count, /*used_bytes=*/0)),
                    byte_count};
    std::copy_n(data(), size(), grown.data());
    *this = std::move(grown);
  }
  // Advice for a part would split the mapping, which mremap then refuses.
  if (byte_count >= kHugePageBytes) madvise(data(), size(), MADV_HUGEPAGE);
}

void PageBuffer::clear_page_remainder(std::size_t offset) const {
  std::fill_n(data() + offset, -offset % kPageBytes, 0);
}

SharedBytes read_into_pages(std::size_t max_bytes,
                            const std::function<std::size_t(MutableByteSpan)>& read_bytes) {
  const auto buffer = std::make_shared<PageBuffer>();
  for (std::size_t offset = 0;;) {
    buffer->grow_capacity(std::max(offset + 1, kHugePageBytes), max_bytes);
    const std::size_t byte_count = read_bytes(buffer->get_span().subspan(offset));
    if (byte_count == 0) return {buffer, buffer->get_span().first(offset)};
    offset += byte_count;
  }
}

std::size_t get_recyclable_bytes() { return get_mapping_cache().get_used_bytes(); }

void reserve_recycled_buffers(std::span<const std::size_t> buffer_sizes) {
  std::size_t arena_bytes = 0;
  for (const std::size_t byte_count : buffer_sizes) {
    if (byte_count <= kMaxArenaBufferBytes) arena_bytes += byte_count;
  }
  get_page_arena().populate_pages(arena_bytes);
  get_mapping_cache().reserve_mappings(buffer_sizes);
}

void reserve_heap_memory(std::size_t byte_count) {
  constexpr std::size_t kChunkBytes = 16 << 10;
  std::vector<Bytes> chunks(byte_count / kChunkBytes);
  for (Bytes& chunk : chunks) chunk.resize(kChunkBytes);
}

std::size_t get_unused_mapped_bytes() {
  return get_page_arena().get_free_bytes() + get_mapping_cache().get_mapped_bytes();
}

void* allocate_recycled_memory(std::size_t byte_count) {
  if (byte_count < kMinRecycledBytes) return operator new(byte_count);
  return take_pages(byte_count);
}

void release_recycled_memory(void* address, std::size_t byte_count) noexcept {
  if (byte_count < kMinRecycledBytes) return operator delete(address);
  release_pages(address, byte_count);
}

}  // namespace blockrelay
