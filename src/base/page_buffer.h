// Large buffers outside the heap, and their reuse.
#pragma once

#include <functional>
#include <utility>

#include "base/bytes.h"

namespace blockrelay {

/// An anonymous mapping. Pages become resident on first access, as transparent huge pages where the
/// mapping covers one. data() is aligned to kPageBytes, and the bytes from size() to the next page
/// boundary are readable zeros, as O_DIRECT requires.
class PageBuffer {
 public:
  static constexpr std::size_t kPageBytes = 4096;

  PageBuffer() = default;
  /// Zero-initialized, and unmapped on destruction. Throws std::bad_alloc.
  explicit PageBuffer(std::size_t byte_count);
  /// Avoids page faults by reusing the memory of a destroyed buffer (journal/block-cpu.md). The
  /// contents are that buffer's, so only bytes that the caller has written may leave the process.
  static PageBuffer allocate_recycled(std::size_t byte_count);
  PageBuffer(PageBuffer&& other) noexcept { *this = std::move(other); }
  PageBuffer& operator=(PageBuffer&& other) noexcept {
    std::swap(bytes_, other.bytes_);
    std::swap(is_recycled_, other.is_recycled_);
    std::swap(owner_, other.owner_);
    return *this;
  }
  ~PageBuffer();

  std::uint8_t* data() const { return bytes_.data(); }
  std::size_t size() const { return bytes_.size(); }

  template <typename Value = std::uint8_t>
  std::span<Value> get_span() const {
    return {reinterpret_cast<Value*>(data()), size() / sizeof(Value)};
  }

  /// Enlarges the buffer to the next power of two from min_bytes on, but at most to max_bytes.
  /// Keeps the contents, usually without a copy, and may change data(). Throws std::bad_alloc.
  void grow_capacity(std::size_t min_bytes, std::size_t max_bytes);

  /// Zeroes the bytes from offset, which is at most size(), to the next page boundary.
  void clear_page_remainder(std::size_t offset) const;

  /// Returns a part of this buffer, which keeps all of its memory allocated. Only a part that is
  /// the whole buffer has its alignment and its zeros. Other threads may call data() and size().
  PageBuffer share_range(std::size_t offset, std::size_t byte_count);
  /// Returns a range that is all of owner.
  static PageBuffer create_view(std::shared_ptr<const PageBuffer> owner);

 private:
  MutableByteSpan bytes_;
  bool is_recycled_ = false;
  /// If set, it releases the memory instead of this object.
  std::shared_ptr<const PageBuffer> owner_;
};

/// Calls read_bytes until it returns 0, with the unused part of a buffer that grows with the input.
/// That part is empty once max_bytes have been read.
SharedBytes read_into_pages(std::size_t max_bytes,
                            const std::function<std::size_t(MutableByteSpan)>& read_bytes);

/// Returns the size of the unused buffers that the process retains outside its PageArena.
std::size_t get_recyclable_bytes();
/// Returns the address space that is retained for reuse, resident or not.
std::size_t get_unused_mapped_bytes();

/// Small sizes use the heap. Both calls must have the same byte_count. Thread safety: any thread.
void* allocate_recycled_memory(std::size_t byte_count);
void release_recycled_memory(void* address, std::size_t byte_count) noexcept;

template <typename Value>
struct RecyclingAllocator {
  using value_type = Value;
  // NOLINTNEXTLINE(bugprone-sizeof-expression): Value may be a pointer.
  static constexpr std::size_t kValueBytes = sizeof(Value);

  RecyclingAllocator() = default;
  template <typename Other>
  explicit RecyclingAllocator(const RecyclingAllocator<Other>&) {}

  Value* allocate(std::size_t count) {
    return static_cast<Value*>(allocate_recycled_memory(count * kValueBytes));
  }
  void deallocate(Value* values, std::size_t count) {
    release_recycled_memory(values, count * kValueBytes);
  }
  bool operator==(const RecyclingAllocator&) const = default;
};

/// For an array that each block allocates anew. Elements are initialized as in any vector.
template <typename Value>
using RecycledVector = std::vector<Value, RecyclingAllocator<Value>>;

template <typename Value>
struct UninitializingAllocator : RecyclingAllocator<Value> {
  using RecyclingAllocator<Value>::RecyclingAllocator;

  void construct(Value*) { static_assert(std::is_trivially_copyable_v<Value>); }
};

/// Like RecycledVector, but an element that is added without a value has arbitrary bytes.
template <typename Value>
using UninitializedVector = std::vector<Value, UninitializingAllocator<Value>>;

}  // namespace blockrelay
