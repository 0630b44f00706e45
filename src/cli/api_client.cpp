#include "cli/api_client.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/input_error.h"
#include "daemon/address_file.h"
#include "daemon/data_directory.h"

namespace blockrelay {
namespace {

/// Exceeds both the comment interval of an event stream and the save of a large block.
constexpr Duration kClientTimeout = 120s;

[[noreturn]] void throw_error_response(const HttpResponse& response) {
  const auto body = nlohmann::json::parse(response.body, nullptr, false);
  const std::string message =
      body.contains("error") ? body["error"].value("message", "") : quote_text(response.body);
  const std::string code = body.contains("error") ? body["error"].value("code", "") : "";
  throw ApiResponseError(response.status, code,
                         fmt::format("{} (HTTP {})", message, response.status));
}

ApiEndpoint make_tcp_endpoint(const SocketAddress& address) {
  return {.ip_address = format_ip_address(address.ip_address), .port = address.port};
}

ApiEndpoint parse_api_url(std::string_view url) {
  constexpr std::string_view kUnixPrefix = "unix:";
  constexpr std::string_view kHttpPrefix = "http://";
  if (url.starts_with(kUnixPrefix) && url != kUnixPrefix) {
    return {.socket_path = std::string(url.substr(kUnixPrefix.size()))};
  }
  std::string_view authority = url.substr(std::min(url.size(), kHttpPrefix.size()));
  if (authority.ends_with('/')) authority.remove_suffix(1);
  if (!url.starts_with(kHttpPrefix) || authority.find('/') != authority.npos) {
    throw InputError(
        fmt::format("--api-url={} is neither http://HOST:PORT nor unix:PATH", quote_text(url)));
  }
  return make_tcp_endpoint(resolve_host(parse_host_port("--api-url", authority)).front());
}

}  // namespace

NodeApiClient::NodeApiClient(const ApiLocation& location) {
  const std::string& directory = location.data_directory;
  const std::string token =
      location.token_path ? load_token_file(*location.token_path) : load_api_token(directory);
  if (location.url) {
    endpoint_ = parse_api_url(*location.url);
  } else {
    endpoint_ = make_tcp_endpoint(read_api_address(directory));
    endpoint_.directory_id = get_directory_id(directory);
  }
  endpoint_.token = token;
}

void NodeApiClient::stream_response(const ApiCall& call,
                                    const std::function<void(std::string_view)>& handle_part) {
  HttpRequest request{.endpoint = endpoint_,
                      .method = call.method,
                      .target = call.target,
                      .last_event_id = call.last_event_id,
                      .timeout = kClientTimeout,
                      .handle_data = handle_part};
  if (call.method != "GET") request.build_body = [&] { return SharedBytes{.bytes = call.body}; };
  const HttpResponse response = client_.wait_for_response(std::move(request));
  if (response.status == 0) {
    throw std::runtime_error(fmt::format(
        "the request to the node's API at {} failed: {}",
        endpoint_.socket_path.empty() ? format_host_port(endpoint_.ip_address, endpoint_.port)
                                      : endpoint_.socket_path,
        response.body));
  }
  if (response.status / 100 != 2) throw_error_response(response);
  handle_part(response.body);  // Empty if the client has already passed it on.
}

std::string NodeApiClient::request_bytes(const ApiCall& call) {
  std::string body;
  stream_response(call, [&](std::string_view part) { body += part; });
  return body;
}

nlohmann::json NodeApiClient::request_json(const ApiCall& call) {
  return nlohmann::json::parse(request_bytes(call));
}

nlohmann::json NodeApiClient::send_json(const std::string& method, const std::string& target,
                                        const nlohmann::json& body) {
  return request_json({.method = method, .target = target, .body = to_byte_span(body.dump())});
}

}  // namespace blockrelay
