#include "base/input_error.h"

#include <fmt/core.h>

namespace blockrelay {

void throw_range_error(std::string_view field_name, std::uint64_t value, std::uint64_t minimum,
                       std::uint64_t maximum) {
  throw InputError(
      fmt::format("{}={} is outside the range [{}, {}]", field_name, value, minimum, maximum));
}

std::string quote_text(std::string_view text) {
  constexpr std::size_t kMaxQuotedBytes = 160;
  return fmt::format("{:?}{}", text.substr(0, kMaxQuotedBytes),
                     text.size() > kMaxQuotedBytes ? "..." : "");
}

}  // namespace blockrelay
