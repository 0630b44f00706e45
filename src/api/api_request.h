// The parameters and the body of an API request. Malformed input throws InputError.
#pragma once

#include <map>
#include <mutex>
#include <nlohmann/json_fwd.hpp>

#include "api/http_exchange.h"

namespace blockrelay {

class Relay;
struct BlockBody;
struct NodeReport;
using MetricsFormatter = std::string (*)(const NodeReport& report);
using Json = nlohmann::json;
using QueryParameters = std::map<std::string, std::string, std::less<>>;

struct ApiRequest {
  Relay& relay;
  MetricsFormatter format_metrics;
  /// Held by the one request that may keep a large part of a stored block in memory.
  std::mutex& large_read_mutex;
  HttpExchange& exchange;
  /// The path segment that matches the route's wildcard.
  std::string_view path_parameter;
  QueryParameters query;

  std::optional<std::string_view> find_parameter(std::string_view name) const;
  std::string_view get_parameter(std::string_view name) const;
};

/// Decodes the text after the question mark. Refuses repeated and unknown names.
QueryParameters parse_query(std::string_view query, std::span<const std::string_view> known_names);

/// Reads a transaction list, and hashes it meanwhile.
BlockBody receive_block_body(HttpExchange& exchange);

/// Reads a body that passes check_json_object.
Json read_json_object(HttpExchange& exchange, const std::string& required_key,
                      std::initializer_list<std::string_view> optional_keys);
/// Reads a body that is an object with one member, and returns that member's value.
Json read_json_member(HttpExchange& exchange, const std::string& key);
/// Checks that value is an object that has required_key, and otherwise only optional_keys.
void check_json_object(std::string_view field_name, const Json& value,
                       const std::string& required_key,
                       std::initializer_list<std::string_view> optional_keys = {});
std::string get_json_string(std::string_view field_name, const Json& value);
std::uint64_t get_json_unsigned(std::string_view field_name, const Json& value);
[[noreturn]] void throw_json_type_error(std::string_view field_name, const Json& value,
                                        std::string_view expected_type);

void send_json(HttpExchange& exchange, const Json& body, int status = 200);
void send_json_error(HttpExchange& exchange, const HttpError& error);

}  // namespace blockrelay
