#include "base/bytes.h"

#include <fmt/core.h>
#include <boost/algorithm/hex.hpp>

#include "base/input_error.h"

namespace blockrelay {

SharedBytes share_bytes(Bytes bytes) {
  const auto owner = std::make_shared<const Bytes>(std::move(bytes));
  return {owner, *owner};
}

std::string to_hex(ByteSpan bytes) {
  std::string text(2 * bytes.size(), '0');
  boost::algorithm::hex_lower(bytes.begin(), bytes.end(), text.begin());
  return text;
}

void parse_hex_into(std::string_view field_name, std::string_view text, MutableByteSpan output) {
  const std::size_t offset = text.find_first_not_of("0123456789abcdefABCDEF");
  if (offset != std::string_view::npos) {
    throw InputError(fmt::format("{}={} has a non-hexadecimal character at offset {}", field_name,
                                 quote_text(text), offset));
  }
  if (text.size() != 2 * output.size()) {
    throw InputError(fmt::format("{}={} has {} hexadecimal digits, expected {}", field_name,
                                 quote_text(text), text.size(), 2 * output.size()));
  }
  boost::algorithm::unhex(text.begin(), text.end(), output.data());
}

Bytes parse_hex(std::string_view field_name, std::string_view text) {
  Bytes bytes((text.size() + 1) / 2);
  parse_hex_into(field_name, text, bytes);
  return bytes;
}

}  // namespace blockrelay
