// Reads the JSON body of a request without building its tree. Malformed input throws InputError.
#pragma once

#include <functional>
#include <map>
#include <nlohmann/json.hpp>

#include "api/http_exchange.h"

namespace blockrelay {

/// The members of an object. An array or an object among them is empty.
using JsonMembers = std::map<std::string, nlohmann::json>;

struct JsonSchema {
  /// May be empty.
  std::string required_key;
  std::vector<std::string_view> optional_keys;
};

/// Describes a member of the body as an array of objects, or of strings.
struct JsonArraySchema {
  std::string key;
  /// Absent for strings. handle_element then gets each as the member with the empty name.
  std::optional<JsonSchema> element_schema;
  std::size_t max_count = 0;
  /// Receives each element, and its name for error messages.
  std::function<void(const std::string& field_name, JsonMembers& members)> handle_element;
};

/// Reads a body that is an object with schema.required_key, and otherwise only optional_keys.
JsonMembers read_json_object(HttpExchange& exchange, const JsonSchema& schema,
                             std::span<const JsonArraySchema> array_schemas = {});
/// Reads a body that is an object with one member, and returns that member's value.
nlohmann::json read_json_member(HttpExchange& exchange, const std::string& key);

std::string get_json_string(std::string_view field_name, const nlohmann::json& value);
std::uint64_t get_json_unsigned(std::string_view field_name, const nlohmann::json& value);

}  // namespace blockrelay
