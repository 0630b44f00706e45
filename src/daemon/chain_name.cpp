#include "daemon/chain_name.h"

#include <fmt/core.h>
#include <utf8proc.h>

#include <algorithm>
#include <memory>

#include "base/bytes.h"
#include "base/parse_number.h"

namespace blockrelay {
namespace {

using CodePoints = std::vector<utf8proc_int32_t>;

/// Returns nothing if text is not UTF-8.
std::optional<CodePoints> decode_code_points(ByteSpan text) {
  CodePoints code_points;
  while (!text.empty()) {
    const auto length =
        utf8proc_iterate(text.data(), std::ssize(text), &code_points.emplace_back());
    if (length < 0) return std::nullopt;
    text = text.subspan(length);
  }
  return code_points;
}

/// text is UTF-8 without a zero byte.
CodePoints normalize_text(const std::string& text) {
  const std::unique_ptr<std::uint8_t, void (*)(void*)> normalized(
      utf8proc_NFKC(to_byte_span(text).data()), std::free);
  if (!normalized) throw std::bad_alloc();
  return decode_code_points(to_byte_span(reinterpret_cast<const char*>(normalized.get()))).value();
}

bool is_distinct_character(utf8proc_int32_t code_point) {
  if (code_point >= ' ' && code_point <= '~') return true;
  const utf8proc_category_t category = utf8proc_category(code_point);
  const bool is_letter_or_mark =
      category >= UTF8PROC_CATEGORY_LU && category <= UTF8PROC_CATEGORY_MC;
  return (is_letter_or_mark || category == UTF8PROC_CATEGORY_ND) &&
         !utf8proc_get_property(code_point)->ignorable;
}

bool is_ascii_letter(utf8proc_int32_t code_point) {
  return (code_point | 0x20) >= 'a' && (code_point | 0x20) <= 'z';
}

bool is_greek_or_cyrillic(utf8proc_int32_t code_point) {
  return code_point >= 0x370 && code_point <= 0x52f;
}

/// Returns an empty string for an acceptable name.
std::string describe_ambiguity(const std::string& name) {
  const std::optional<CodePoints> decoded = decode_code_points(to_byte_span(name));
  if (!decoded) return "it is not UTF-8";
  const CodePoints& code_points = *decoded;
  const auto describe_character = [&](CodePoints::const_iterator character, const char* problem) {
    return fmt::format("character {}, U+{:04X}, {}", character - code_points.begin() + 1,
                       *character, problem);
  };
  if (const auto character = std::ranges::find_if_not(code_points, is_distinct_character);
      character != code_points.end()) {
    return describe_character(character, "is invisible, or is neither ASCII nor a letter or digit");
  }
  if (name.starts_with(' ') || name.ends_with(' ') || name.find("  ") != name.npos)
    return "it has a leading, trailing or repeated space";
  const CodePoints normalized = normalize_text(name);
  if (const auto character = std::ranges::mismatch(code_points, normalized).in1;
      character != code_points.end()) {
    return describe_character(character,
                              "is not in the normal form NFKC, as with a decomposed accent");
  }
  if (const auto character = std::ranges::find_if(code_points, is_greek_or_cyrillic);
      character != code_points.end() && std::ranges::any_of(code_points, is_ascii_letter)) {
    return describe_character(character, "is Greek or Cyrillic among ASCII letters");
  }
  return {};
}

}  // namespace

void check_chain_name(std::string_view field_name, std::string_view name) {
  if (name.empty()) throw_value_error(field_name, name, "a name");
  const std::string ambiguity = describe_ambiguity(std::string(name));
  if (ambiguity.empty()) return;
  throw InputError(fmt::format(
      "{}={} could select another chain than it appears to: {}. Type the name again, or if the "
      "chain really has these bytes, replace this option with chain_hex=\"{}\"",
      field_name, quote_text(name), ambiguity, to_hex(to_byte_span(name))));
}

}  // namespace blockrelay
