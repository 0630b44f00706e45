#include "base/bulk_copy.h"

#ifdef __x86_64__
#include <emmintrin.h>
#endif

#include <cstring>

namespace blockrelay {
namespace {

/// ARM cores detect sequential stores of whole lines themselves.
void store_line(std::uint8_t* output, const std::uint8_t* input) {
#ifdef __x86_64__
#pragma GCC unroll 4
  for (std::size_t offset = 0; offset < kCacheLineBytes; offset += sizeof(__m128i)) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(output + offset),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(input + offset)));
  }
#else
  std::memcpy(output, input, kCacheLineBytes);
#endif
}

/// A release store alone does not order non-temporal stores.
void order_stored_lines() {
#ifdef __x86_64__
  _mm_sfence();
#endif
}

}  // namespace

void copy_non_temporally(ByteSpan input, std::uint8_t* output) {
  for (std::size_t offset = 0; offset < input.size(); offset += kCacheLineBytes) {
    store_line(output + offset, &input[offset]);
  }
  order_stored_lines();
}

void copy_with_prefetch(ByteSpan input, std::uint8_t* output) {
  if (input.size() < kCacheLineBytes) {
    std::ranges::copy(input, output);
    return;
  }
  const auto copy_line = [&](std::size_t offset) {
    prefetch_line(&input[offset], kScanPrefetchBytes);
    std::memcpy(output + offset, &input[offset], kCacheLineBytes);
  };
  const std::size_t last_offset = input.size() - kCacheLineBytes;
  for (std::size_t offset = 0; offset < last_offset; offset += kCacheLineBytes) copy_line(offset);
  copy_line(last_offset);
}

NonTemporalWriter::~NonTemporalWriter() {
  std::copy_n(buffer_.data(), buffered_bytes_, output_);
  order_stored_lines();
}

void NonTemporalWriter::flush_lines() {
  std::uint8_t* const output = output_;
  const std::size_t byte_count = buffered_bytes_;
  std::size_t offset = -reinterpret_cast<std::uintptr_t>(output) % kCacheLineBytes;
  std::copy_n(buffer_.data(), offset, output);
  for (; offset + kCacheLineBytes <= byte_count; offset += kCacheLineBytes) {
    store_line(output + offset, &buffer_[offset]);
  }
  output_ += offset;
  buffered_bytes_ = byte_count - offset;
  std::memcpy(buffer_.data(), &buffer_[offset], kCacheLineBytes);
}

}  // namespace blockrelay
