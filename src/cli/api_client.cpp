#include "cli/api_client.h"

#include <future>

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
  throw std::runtime_error(fmt::format("{} (HTTP {})", message, response.status));
}

}  // namespace

NodeApiClient::NodeApiClient(const std::string& data_directory) {
  const std::string token = load_api_token(data_directory);
  const SocketAddress address = read_api_address(data_directory);
  endpoint_ = {format_ip_address(address.ip_address), address.port, token};
}

void NodeApiClient::stream_response(
    const ApiCall& call, const std::function<void(std::string_view)>& handle_part) const {
  HttpRequest request{.endpoint = endpoint_,
                      .method = call.method,
                      .target = call.target,
                      .last_event_id = call.last_event_id,
                      .timeout = kClientTimeout,
                      .handle_data = handle_part};
  if (call.method == "POST") request.build_body = [&] { return SharedBytes{.bytes = call.body}; };
  std::promise<HttpResponse> result;
  HttpClient client(/*thread_count=*/1);
  client.send_request(std::move(request),
                      [&](const HttpResponse& response) { result.set_value(response); });
  const HttpResponse response = result.get_future().get();
  if (response.status == 0) {
    throw std::runtime_error(fmt::format("the request to the node's API at {} failed: {}",
                                         format_host_port(endpoint_.ip_address, endpoint_.port),
                                         response.body));
  }
  if (response.status / 100 != 2) throw_error_response(response);
  handle_part(response.body);  // Empty if the client has already passed it on.
}

std::string NodeApiClient::request_bytes(const ApiCall& call) const {
  std::string body;
  stream_response(call, [&](std::string_view part) { body += part; });
  return body;
}

nlohmann::json NodeApiClient::request_json(const ApiCall& call) const {
  return nlohmann::json::parse(request_bytes(call));
}

}  // namespace blockrelay
