#include "testnet/scenario/table_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/input_error.h"

namespace blockrelay::testnet {
namespace {

/// Only the values of overrides have no source path.
std::string format_location(const toml::source_region& source) {
  return source.path ? fmt::format("{}:{}", *source.path, source.begin.line) : "--set";
}

/// Accepts both "fault.0.kind" and "fault[0].kind".
std::vector<std::string> split_key(std::string_view key) {
  std::vector<std::string> parts(1);
  for (const char character : key) {
    if (character == '.' || character == '[') {
      parts.emplace_back();
    } else if (character != ']' && character != ' ') {
      parts.back() += character;
    }
  }
  return parts;
}

std::optional<std::size_t> parse_array_index(std::string_view text) {
  std::size_t index = 0;
  const auto result = std::from_chars(text.begin(), text.end(), index);
  if (result.ec != std::errc() || result.ptr != text.end()) return std::nullopt;
  return index;
}

/// Creates the tables that are absent. Returns nullptr if parts does not lead to a table.
toml::table* find_parent_table(toml::table& root, const std::vector<std::string>& parts) {
  if (parts.size() == 1) return &root;
  if (parts.size() == 2) return root.emplace<toml::table>(parts[0]).first->second.as_table();
  toml::array* array = root.emplace<toml::array>(parts[0]).first->second.as_array();
  const std::optional<std::size_t> index = parse_array_index(parts[1]);
  if (parts.size() > 3 || !array || !index || *index > array->size()) return nullptr;
  if (*index == array->size()) array->push_back(toml::table());
  return array->get(*index)->as_table();
}

void apply_override(toml::table& root, const std::string& assignment) {
  const std::size_t separator = assignment.find('=');
  const std::vector<std::string> parts = split_key(assignment.substr(0, separator));
  toml::table* table = find_parent_table(root, parts);
  if (separator == std::string::npos || !table) {
    throw InputError(fmt::format(
        "--set {} must be KEY=VALUE, such as network.node_count=200 or fault.0.kind=pause",
        quote_text(assignment)));
  }
  const std::string value = assignment.substr(separator + 1);
  try {
    const toml::table parsed = toml::parse("value = " + value);
    table->insert_or_assign(parts.back(), parsed["value"]);
  } catch (const toml::parse_error&) {
    table->insert_or_assign(parts.back(), value);
  }
}

}  // namespace

void TableReader::read_all_keys(const toml::table& table, std::string prefix,
                                const ReadTable& read_keys) {
  TableReader reader(table, std::move(prefix));
  read_keys(reader);
  const auto& known_keys = reader.known_keys_;
  for (const auto& [key, node] : table) {
    if (std::find(known_keys.begin(), known_keys.end(), key.str()) != known_keys.end()) continue;
    throw InputError(fmt::format(
        "{}: unknown key {}; the valid keys are {}", format_location(node.source()),
        quote_text(reader.prefix_ + std::string(key.str())), fmt::join(known_keys, ", ")));
  }
}

void TableReader::reject_key(std::string_view key, std::string_view requirement) const {
  const toml::node* node = table_.get(key);
  if (!node) {
    throw InputError(fmt::format("{}: {}{} is not set, and {}", format_location(table_.source()),
                                 prefix_, key, requirement));
  }
  std::ostringstream value;
  value << toml::toml_formatter(*node, toml::format_flags::none);
  throw InputError(fmt::format("{}: {}{} = {:.160} {}", format_location(node->source()), prefix_,
                               key, value.str(), requirement));
}

void TableReader::read_boolean(std::string_view key, bool& output) {
  const toml::node* node = find_key(key);
  if (!node) return;
  if (!node->is_boolean()) reject_key(key, "must be true or false");
  output = node->as_boolean()->get();
}

void TableReader::read_string(std::string_view key, std::string& output) {
  const toml::node* node = find_key(key);
  if (!node) return;
  if (!node->is_string()) reject_key(key, "must be a string");
  output = node->as_string()->get();
}

void TableReader::read_table(std::string_view key, const ReadTable& read_keys) {
  const toml::node* node = find_key(key);
  if (node && !node->is_table()) reject_key(key, fmt::format("must be a table: [{}]", key));
  const toml::table empty_table;
  read_all_keys(node ? *node->as_table() : empty_table, fmt::format("{}.", key), read_keys);
}

void TableReader::read_table_array(std::string_view key, const ReadTable& read_keys) {
  const toml::node* node = find_key(key);
  if (!node) return;
  const toml::array* array = node->as_array();
  if (!array || !(array->empty() || array->is_array_of_tables())) {
    reject_key(key, fmt::format("must be an array of tables: [[{}]]", key));
  }
  for (std::size_t index = 0; index < array->size(); ++index) {
    read_all_keys(*array->get(index)->as_table(), fmt::format("{}.{}.", key, index), read_keys);
  }
}

const toml::node* TableReader::find_key(std::string_view key) {
  known_keys_.push_back(key);
  return table_.get(key);
}

std::size_t TableReader::read_name_index(std::string_view key,
                                         const std::vector<std::string_view>& names,
                                         std::size_t default_index) {
  std::string name(names[default_index]);
  read_string(key, name);
  const auto match = std::find(names.begin(), names.end(), name);
  if (match == names.end()) {
    reject_key(key, fmt::format("must be one of {}", fmt::join(names, ", ")));
  }
  return match - names.begin();
}

toml::table parse_table(std::string_view text, const std::string& path,
                        const std::vector<std::string>& overrides) {
  try {
    toml::table root = toml::parse(text, std::string_view(path));
    for (const std::string& assignment : overrides) apply_override(root, assignment);
    return root;
  } catch (const toml::parse_error& error) {
    throw InputError(fmt::format("{}: {}", format_location(error.source()), error.description()));
  }
}

}  // namespace blockrelay::testnet
