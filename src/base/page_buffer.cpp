#include "base/page_buffer.h"

#include <malloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <new>

#include "base/check.h"
#include "base/mapping_cache.h"
#include "base/memory_reservation.h"
#include "base/page_arena.h"
#include "base/page_mapping.h"

namespace blockrelay {
namespace {

/// glibc reuses smaller allocations without a system call.
constexpr std::size_t kMinRecycledBytes = 128 << 10;
/// A smaller start wastes less address space on a short input, and costs a long one more steps.
constexpr std::size_t kMinGrownBytes = 32 << 10;
/// A larger buffer would fragment the PageArena, and has a mapping of its own.
constexpr std::size_t kMaxArenaBufferBytes = PageArena::kCapacityBytes / 4;

MappingCache& get_mapping_cache() {
  // Never destroyed, because static objects and worker threads release buffers during exit.
  static auto* const cache = new MappingCache;
  return *cache;
}

void* map_pages(std::size_t byte_count, std::size_t used_bytes) {
  return get_mapping_cache().map_pages(byte_count, used_bytes);
}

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
  get_mapping_cache().release_mapping(address);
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
  if (owner_) return;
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
  const bool is_remappable = !is_recycled_ && !owner_ && !bytes_.empty();
  if (void* address = is_remappable ? try_remap_pages(bytes_, byte_count) : nullptr) {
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

PageBuffer PageBuffer::share_range(std::size_t offset, std::size_t byte_count) {
  BLOCKRELAY_CHECK(offset <= size() && byte_count <= size() - offset);
  if (!owner_) {
    const auto owner = std::make_shared<PageBuffer>();
    owner->bytes_ = bytes_;
    owner->is_recycled_ = is_recycled_;
    owner_ = owner;
  }
  PageBuffer range;
  range.owner_ = owner_;
  range.bytes_ = bytes_.subspan(offset, byte_count);
  return range;
}

PageBuffer PageBuffer::create_view(std::shared_ptr<const PageBuffer> owner) {
  PageBuffer view;
  view.bytes_ = owner->bytes_;
  view.owner_ = std::move(owner);
  return view;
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

std::size_t get_recyclable_bytes() { return get_mapping_cache().get_retained_bytes(); }

void reserve_recycled_buffers(std::span<const std::size_t> buffer_sizes) {
  std::size_t arena_bytes = 0;
  std::vector<std::size_t> mapping_sizes;
  for (const std::size_t byte_count : buffer_sizes) {
    if (byte_count <= kMaxArenaBufferBytes) {
      arena_bytes += byte_count;
    } else {
      mapping_sizes.push_back(byte_count);
    }
  }
  get_page_arena().populate_pages(arena_bytes);
  get_mapping_cache().reserve_mappings(mapping_sizes);
}

void start_recycling_period() { get_mapping_cache().start_period(); }

void retain_heap_memory(std::size_t byte_count) {
  mallopt(M_TRIM_THRESHOLD, static_cast<int>(kMinHeapTrimBytes + byte_count));
}

void reserve_heap_memory(std::size_t byte_count) {
  constexpr std::size_t kChunkBytes = 16 << 10;
  retain_heap_memory(byte_count);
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
