// Blocking calls to the API of a running node.
#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>

#include "client/http_client.h"

namespace blockrelay {

/// Has data_directory, or both url and token_path. Those two take precedence.
struct ApiLocation {
  std::string data_directory;
  std::optional<std::string> url;
  std::optional<std::string> token_path;
};

struct ApiCall {
  std::string method = "GET";
  std::string target;
  ByteSpan body;
  /// Omitted if empty.
  std::string last_event_id;
};

struct ApiResponseError : std::runtime_error {
  ApiResponseError(unsigned status, std::string code, const std::string& message)
      : std::runtime_error(message), http_status(status), code(std::move(code)) {}

  unsigned http_status;
  /// Empty if the body is not one of the API's errors.
  std::string code;
};

/// An error response throws ApiResponseError, and any other failure std::runtime_error.
class NodeApiClient {
 public:
  explicit NodeApiClient(const ApiLocation& location);

  /// Passes each part of the response body to handle_part as it arrives.
  void stream_response(const ApiCall& call,
                       const std::function<void(std::string_view part)>& handle_part);
  std::string request_bytes(const ApiCall& call);
  nlohmann::json request_json(const ApiCall& call);
  nlohmann::json send_json(const std::string& method, const std::string& target,
                           const nlohmann::json& body);

 private:
  ApiEndpoint endpoint_;
  HttpClient client_{/*thread_count=*/1};
};

}  // namespace blockrelay
