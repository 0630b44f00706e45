// Blocking calls to the API of the node that runs in a data directory.
#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>

#include "client/http_client.h"

namespace blockrelay {

struct ApiCall {
  std::string method = "GET";
  std::string target;
  ByteSpan body;
  /// Omitted if empty.
  std::string last_event_id;
};

/// Each call uses a new connection. A failure or an error response throws std::runtime_error.
class NodeApiClient {
 public:
  /// Reads the API's address and token from data_directory.
  explicit NodeApiClient(const std::string& data_directory);

  /// Passes each part of the response body to handle_part as it arrives.
  void stream_response(const ApiCall& call,
                       const std::function<void(std::string_view part)>& handle_part) const;
  std::string request_bytes(const ApiCall& call) const;
  nlohmann::json request_json(const ApiCall& call) const;

 private:
  ApiEndpoint endpoint_;
};

}  // namespace blockrelay
