// Decimal numbers in options and request parameters.
#pragma once

#include <charconv>

#include "base/input_error.h"

namespace blockrelay {

/// Throws an InputError that says that field_name is not expectation, such as "a number".
[[noreturn]] inline void throw_value_error(std::string_view field_name, std::string_view text,
                                           std::string_view expectation) {
  throw InputError(std::string(field_name) + "=" + quote_text(text) + " is not " +
                   std::string(expectation));
}

template <typename Number>
Number parse_number(std::string_view field_name, std::string_view text,
                    std::string_view expectation) {
  Number value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc{} || end != text.data() + text.size()) {
    throw_value_error(field_name, text, expectation);
  }
  return value;
}

inline std::uint64_t parse_unsigned(std::string_view field_name, std::string_view text) {
  return parse_number<std::uint64_t>(field_name, text, "an unsigned 64-bit integer");
}

}  // namespace blockrelay
