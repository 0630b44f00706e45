// Large buffers that return their memory to the kernel when destroyed.
#pragma once

#include <utility>

#include "base/bytes.h"

namespace blockrelay {

/// A zero-initialized anonymous mapping. Pages become resident on first access, as transparent
/// huge pages where the buffer covers one. data() is aligned to kPageBytes, and the bytes from
/// size() to the next page boundary are readable zeros, as O_DIRECT requires.
class PageBuffer {
 public:
  static constexpr std::size_t kPageBytes = 4096;

  PageBuffer() = default;
  /// Throws std::bad_alloc.
  explicit PageBuffer(std::size_t byte_count);
  PageBuffer(PageBuffer&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  PageBuffer& operator=(PageBuffer&& other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~PageBuffer();

  std::uint8_t* data() const { return bytes_.data(); }
  std::size_t size() const { return bytes_.size(); }

  template <typename Value = std::uint8_t>
  std::span<Value> get_span() const {
    return {reinterpret_cast<Value*>(data()), size() / sizeof(Value)};
  }

 private:
  MutableByteSpan bytes_;
};

}  // namespace blockrelay
