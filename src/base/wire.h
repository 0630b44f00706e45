// Bounds-checked serialization: little-endian fixed-width integers and unsigned LEB128 varints.
#pragma once

#include <bit>
#include <concepts>
#include <cstring>

#include "base/bytes.h"
#include "base/input_error.h"

namespace blockrelay {

static_assert(std::endian::native == std::endian::little);

/// Every read throws an InputError that names field_name if the input is truncated or out of
/// range. Returned spans reference the input.
class WireReader {
 public:
  explicit WireReader(ByteSpan input) : input_(input) {}

  ByteSpan read_bytes(std::string_view field_name, std::size_t byte_count) {
    if (byte_count > input_.size()) throw_truncation_error(field_name, byte_count);
    const ByteSpan bytes = input_.first(byte_count);
    input_ = input_.subspan(byte_count);
    return bytes;
  }

  template <std::size_t kByteCount>
  std::array<std::uint8_t, kByteCount> read_array(std::string_view field_name) {
    std::array<std::uint8_t, kByteCount> bytes;
    std::memcpy(bytes.data(), read_bytes(field_name, kByteCount).data(), kByteCount);
    return bytes;
  }

  template <std::unsigned_integral Integer>
  Integer read_integer(std::string_view field_name) {
    return std::bit_cast<Integer>(read_array<sizeof(Integer)>(field_name));
  }

  std::uint64_t read_varint(std::string_view field_name, std::uint64_t maximum = UINT64_MAX) {
    std::uint64_t value = 0;
    for (unsigned shift = 0;; shift += 7) {
      const std::uint64_t byte = read_integer<std::uint8_t>(field_name);
      if (shift == 63) check_range(field_name, byte, 0, 1);
      value |= (byte & 0x7f) << shift;
      if (byte < 0x80) return check_range(field_name, value, 0, maximum);
    }
  }

  /// Returns the unread input without consuming it.
  ByteSpan get_remainder() const { return input_; }
  bool is_empty() const { return input_.empty(); }
  void expect_end() const { check_range("trailing_bytes", input_.size(), 0, 0); }

 private:
  [[noreturn]] void throw_truncation_error(std::string_view field_name,
                                           std::size_t byte_count) const;

  ByteSpan input_;
};

/// Appends to output, which must outlive this object.
class WireWriter {
 public:
  explicit WireWriter(Bytes& output) : output_(output) {}

  void write_bytes(ByteSpan bytes);

  template <std::unsigned_integral Integer>
  void write_integer(Integer value) {
    write_bytes(std::bit_cast<std::array<std::uint8_t, sizeof(Integer)>>(value));
  }

  void write_varint(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7) output_.push_back(static_cast<std::uint8_t>(value | 0x80));
    output_.push_back(static_cast<std::uint8_t>(value));
  }

 private:
  Bytes& output_;
};

}  // namespace blockrelay
