// Typed, range-checked access to a TOML table. Only the scenario parser includes this header.
#pragma once

#include <fmt/core.h>
#include <toml++/toml.h>

#include <cmath>

#include "testnet/scenario/scenario.h"

namespace blockrelay::testnet {

/// Each read leaves its output unchanged if the key is absent, and throws an InputError that names
/// the file, the line, the key and the value if the value is invalid.
class TableReader {
 public:
  using ReadTable = std::function<void(TableReader&)>;

  /// Calls read_keys, then rejects every key of table that it did not read. prefix precedes each
  /// key in error messages.
  static void read_all_keys(const toml::table& table, std::string prefix,
                            const ReadTable& read_keys);

  bool has_key(std::string_view key) const { return table_.contains(key); }
  [[noreturn]] void reject_key(std::string_view key, std::string_view requirement) const;

  template <typename Number>
  void read_number(std::string_view key, Number& output, Range<Number> limits) {
    if (const toml::node* node = find_key(key)) output = convert_number(key, *node, limits);
  }

  template <typename Number>
  void read_optional_number(std::string_view key, std::optional<Number>& output,
                            Range<Number> limits) {
    if (const toml::node* node = find_key(key)) output = convert_number(key, *node, limits);
  }

  template <typename Number>
  void read_numbers(std::string_view key, std::vector<Number>& output, Range<Number> limits) {
    const toml::node* node = find_key(key);
    if (!node) return;
    if (!node->is_array()) reject_key(key, "must be an array of numbers");
    output.clear();
    for (const auto& element : *node->as_array()) {
      output.push_back(convert_number(key, element, limits));
    }
  }

  /// A single number n means [n, n].
  template <typename Number>
  void read_range(std::string_view key, Range<Number>& output, Range<Number> limits) {
    if (table_[key].is_number()) {
      read_number(key, output.minimum, limits);
      output.maximum = output.minimum;
      return;
    }
    std::vector<Number> bounds{output.minimum, output.maximum};
    read_numbers(key, bounds, limits);
    if (bounds.size() != 2 || bounds[0] > bounds[1]) reject_key(key, "must be [minimum, maximum]");
    output = {bounds[0], bounds[1]};
  }

  /// names lists the enumerators in their order.
  template <typename Enum>
  void read_enum(std::string_view key, Enum& output, const std::vector<std::string_view>& names) {
    output = static_cast<Enum>(read_name_index(key, names, static_cast<std::size_t>(output)));
  }

  void read_boolean(std::string_view key, bool& output);
  void read_string(std::string_view key, std::string& output);
  /// An absent table is read as an empty one.
  void read_table(std::string_view key, const ReadTable& read_keys);
  void read_table_array(std::string_view key, const ReadTable& read_keys);

 private:
  TableReader(const toml::table& table, std::string prefix)
      : table_(table), prefix_(std::move(prefix)) {}

  const toml::node* find_key(std::string_view key);
  std::size_t read_name_index(std::string_view key, const std::vector<std::string_view>& names,
                              std::size_t default_index);

  template <typename Number>
  Number convert_number(std::string_view key, const toml::node& node, Range<Number> limits) const {
    // toml++ converts a float to an integer without checking its range.
    const bool is_convertible =
        !node.is_floating_point() || std::abs(**node.as_floating_point()) < 0x1p63;
    const std::optional<Number> value = is_convertible ? node.value<Number>() : std::nullopt;
    if (!node.is_number() || !(value >= limits.minimum && value <= limits.maximum)) {
      reject_key(key, fmt::format("must be {} from {} to {}",
                                  std::is_integral_v<Number> ? "an integer" : "a number",
                                  limits.minimum, limits.maximum));
    }
    return *value;
  }

  const toml::table& table_;
  std::string prefix_;
  std::vector<std::string_view> known_keys_;
};

/// Parses text, and applies each KEY=VALUE of overrides. A VALUE that is not TOML is a string. A
/// numeric part of a KEY indexes an array of tables, or appends to it.
toml::table parse_table(std::string_view text, const std::string& path,
                        const std::vector<std::string>& overrides);

}  // namespace blockrelay::testnet
