#include "api/api_request.h"

#include <fmt/core.h>

#include "base/input_error.h"

namespace blockrelay {
namespace {

std::string decode_percent_escapes(std::string_view text) {
  std::string decoded;
  for (std::size_t index = 0; index < text.size(); ++index) {
    if (text[index] == '%') {
      decoded +=
          static_cast<char>(parse_hex_array<1>("query escape", text.substr(index + 1, 2))[0]);
      index += 2;
    } else {
      decoded += text[index];
    }
  }
  return decoded;
}

}  // namespace

std::optional<std::string_view> ApiRequest::find_parameter(std::string_view name) const {
  const auto entry = query.find(name);
  if (entry == query.end()) return std::nullopt;
  return entry->second;
}

std::string_view ApiRequest::get_parameter(std::string_view name) const {
  if (const auto value = find_parameter(name)) return *value;
  throw InputError(fmt::format("the query parameter {} is required", name));
}

QueryParameters parse_query(std::string_view query, std::span<const std::string_view> known_names) {
  QueryParameters parameters;
  while (!query.empty()) {
    const std::string_view pair = query.substr(0, query.find('&'));
    query.remove_prefix(std::min(query.size(), pair.size() + 1));
    if (pair.empty()) continue;
    const std::size_t separator = pair.find('=');
    const std::string name = decode_percent_escapes(pair.substr(0, separator));
    const std::string_view value = separator == pair.npos ? "" : pair.substr(separator + 1);
    if (std::ranges::count(known_names, name) == 0) {
      throw InputError(fmt::format("the query parameter {} is unknown", quote_text(name)));
    }
    if (!parameters.emplace(name, decode_percent_escapes(value)).second) {
      throw InputError(fmt::format("the query parameter {} is repeated", name));
    }
  }
  return parameters;
}

void send_json(HttpExchange& exchange, const JsonObject& body, int status) {
  const std::string text = JsonText(body).get_text() + "\n";
  exchange.send_response(status, "application/json", to_byte_span(text));
}

void send_json_error(HttpExchange& exchange, const HttpError& error, JsonObject members) {
  members.insert({{"code", error.code}, {"message", error.what()}});
  send_json(exchange, {{"error", members}}, error.status);
}

}  // namespace blockrelay
