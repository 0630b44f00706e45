// Copies that exceed the caches. journal/reconstruction-passes.md compares the alternatives.
#pragma once

#include <algorithm>
#include <cstring>

#include "base/bytes.h"
#include "base/prefetch.h"

namespace blockrelay {

/// Like memcpy, and prefetches beyond input for the next call.
void copy_with_prefetch(ByteSpan input, std::uint8_t* output);
/// output and the size of input are multiples of kCacheLineBytes.
void copy_non_temporally(ByteSpan input, std::uint8_t* output);

/// Fills memory from many short inputs with non-temporal stores, which do not first read the
/// output's cache lines. The bytes are written when the object is destroyed, at the latest.
class NonTemporalWriter {
 public:
  explicit NonTemporalWriter(std::uint8_t* output) : output_(output) {}
  NonTemporalWriter(const NonTemporalWriter&) = delete;
  ~NonTemporalWriter();

  void append_bytes(ByteSpan bytes) {
    append_parts(bytes.size(), [&](std::size_t offset, std::size_t byte_count) {
      std::copy_n(bytes.data() + offset, byte_count, &buffer_[buffered_bytes_]);
    });
  }
  void append_integer(std::uint32_t value) {
    if (buffered_bytes_ >= kFlushBytes) flush_lines();
    std::memcpy(&buffer_[buffered_bytes_], &value, sizeof(value));
    buffered_bytes_ += sizeof(value);
  }
  void append_arbitrary_bytes(std::size_t byte_count) {
    append_parts(byte_count, [](std::size_t, std::size_t) {});
  }

 private:
  /// Short bursts of stores overlap the cache misses of the inputs.
  static constexpr std::size_t kFlushBytes = 1'024;

  void append_parts(std::size_t total_bytes, auto write_part) {
    for (std::size_t offset = 0; offset < total_bytes;) {
      const std::size_t byte_count =
          std::min(total_bytes - offset, 2 * kFlushBytes - buffered_bytes_);
      write_part(offset, byte_count);
      offset += byte_count;
      buffered_bytes_ += byte_count;
      if (buffered_bytes_ >= kFlushBytes) flush_lines();
    }
  }
  /// Writes the buffered bytes up to the last cache line boundary of the output.
  void flush_lines();

  /// The last line lets flush_lines move the remainder with a copy of constant size.
  alignas(kCacheLineBytes) std::array<std::uint8_t, 2 * kFlushBytes + kCacheLineBytes> buffer_{};
  std::size_t buffered_bytes_ = 0;
  std::uint8_t* output_;
};

}  // namespace blockrelay
