// The parameters and the body of an API request. Malformed input throws InputError.
#pragma once

#include <map>
#include <mutex>

#include "api/http_exchange.h"
#include "api/json_text.h"

namespace blockrelay {

class DraftSeals;
class Relay;
struct NodeReport;
using MetricsFormatter = std::string (*)(const NodeReport& report);
using QueryParameters = std::map<std::string, std::string, std::less<>>;

struct ApiRequest {
  Relay& relay;
  MetricsFormatter format_metrics;
  /// Held by the one request that may keep a large part of a stored block in memory.
  std::mutex& large_read_mutex;
  DraftSeals& draft_seals;
  HttpExchange& exchange;
  /// The path segment that matches the route's wildcard.
  std::string_view path_parameter;
  QueryParameters query;

  std::optional<std::string_view> find_parameter(std::string_view name) const;
  std::string_view get_parameter(std::string_view name) const;
};

/// Decodes the text after the question mark. Refuses repeated and unknown names.
QueryParameters parse_query(std::string_view query, std::span<const std::string_view> known_names);

void send_json(HttpExchange& exchange, const JsonObject& body, int status = 200);
/// members are added to the error object.
void send_json_error(HttpExchange& exchange, const HttpError& error, JsonObject members = {});

}  // namespace blockrelay
