// The error for invalid input from a user, a file or a peer.
#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>

namespace blockrelay {

/// The message names the field and its value.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// A well-formed request contradicts the node's state (HTTP 409).
class ConflictError : public InputError {
 public:
  using InputError::InputError;
};

[[noreturn]] void throw_range_error(std::string_view field_name, std::uint64_t value,
                                    std::uint64_t minimum, std::uint64_t maximum);

/// Returns value. Throws InputError if it is outside [minimum, maximum].
inline std::uint64_t check_range(std::string_view field_name, std::uint64_t value,
                                 std::uint64_t minimum, std::uint64_t maximum) {
  if (value < minimum || value > maximum) throw_range_error(field_name, value, minimum, maximum);
  return value;
}

/// Makes untrusted text safe for a message: quotes it, escapes control characters and invalid
/// UTF-8, and truncates it to 160 bytes.
std::string quote_text(std::string_view text);

}  // namespace blockrelay
