#include "api/api_request.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/input_error.h"
#include "block/body_builder.h"

namespace blockrelay {
namespace {

/// Small enough that the received bytes are still in the cache when they are parsed.
constexpr std::size_t kPublishReadBytes = 512 << 10;
/// Suffices for the largest producer set.
constexpr std::size_t kMaxJsonBytes = 12 << 20;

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

BlockBody receive_block_body(HttpExchange& exchange) {
  BlockBodyBuilder builder(exchange.accept_body(kMaxListBytes));
  while (true) {
    const MutableByteSpan output = builder.get_writable_bytes();
    const std::size_t byte_count =
        exchange.read_body(output.first(std::min(output.size(), kPublishReadBytes)));
    if (byte_count == 0) return builder.finish();
    builder.commit_bytes(byte_count);
  }
}

Json read_json_object(HttpExchange& exchange, const std::string& required_key,
                      std::initializer_list<std::string_view> optional_keys) {
  const SharedBytes text = exchange.read_whole_body(kMaxJsonBytes);
  try {
    Json body = Json::parse(text.bytes.data(), text.bytes.data() + text.bytes.size());
    check_json_object("body", body, required_key, optional_keys);
    return body;
  } catch (const Json::exception& error) {
    throw InputError("the body is not valid JSON: " + quote_text(error.what()));
  }
}

Json read_json_member(HttpExchange& exchange, const std::string& key) {
  return std::move(read_json_object(exchange, key, {})[key]);
}

void check_json_object(std::string_view field_name, const Json& value,
                       const std::string& required_key,
                       std::initializer_list<std::string_view> optional_keys) {
  if (!value.is_object()) throw_json_type_error(field_name, value, "an object");
  for (const auto& member : value.items()) {
    if (member.key() != required_key && std::ranges::count(optional_keys, member.key()) == 0) {
      throw InputError(
          fmt::format("{} has the unknown key {}", field_name, quote_text(member.key())));
    }
  }
  if (!value.contains(required_key)) {
    throw InputError(fmt::format("{} lacks the key {}", field_name, required_key));
  }
}

std::string get_json_string(std::string_view field_name, const Json& value) {
  if (!value.is_string()) throw_json_type_error(field_name, value, "a string");
  return value;
}

std::uint64_t get_json_unsigned(std::string_view field_name, const Json& value) {
  if (!value.is_number_unsigned()) throw_json_type_error(field_name, value, "an unsigned integer");
  return value;
}

void throw_json_type_error(std::string_view field_name, const Json& value,
                           std::string_view expected_type) {
  const std::string text = value.is_structured() ? fmt::format("({})", value.type_name())
                           : value.is_string()   ? quote_text(value.get<std::string>())
                                                 : value.dump();
  throw InputError(fmt::format("{}={} is not {}", field_name, text, expected_type));
}

void send_json(HttpExchange& exchange, const Json& body, int status) {
  const std::string text = body.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
  exchange.send_response(status, "application/json", to_byte_span(text));
}

void send_json_error(HttpExchange& exchange, const HttpError& error) {
  send_json(exchange, {{"error", {{"code", error.code}, {"message", error.what()}}}}, error.status);
}

}  // namespace blockrelay
