// Byte containers and their hexadecimal text form.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace blockrelay {

using Bytes = std::vector<std::uint8_t>;
using ByteSpan = std::span<const std::uint8_t>;
using MutableByteSpan = std::span<std::uint8_t>;

/// Immutable bytes that remain valid while any copy of owner exists.
struct SharedBytes {
  std::shared_ptr<const void> owner;
  ByteSpan bytes;
};

SharedBytes share_bytes(Bytes bytes);

inline ByteSpan to_byte_span(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

/// Returns lowercase hex.
std::string to_hex(ByteSpan bytes);

/// The parse functions accept either case, and throw an InputError that names field_name.
Bytes parse_hex(std::string_view field_name, std::string_view text);
void parse_hex_into(std::string_view field_name, std::string_view text, MutableByteSpan output);

template <std::size_t kByteCount>
std::array<std::uint8_t, kByteCount> parse_hex_array(std::string_view field_name,
                                                     std::string_view text) {
  std::array<std::uint8_t, kByteCount> bytes;
  parse_hex_into(field_name, text, bytes);
  return bytes;
}

}  // namespace blockrelay
