// The asynchronous HTTP client of the command line and the testnet.
#pragma once

#include <functional>
#include <optional>

#include "base/bytes.h"
#include "base/clock.h"

namespace blockrelay {

struct ApiEndpoint {
  std::string ip_address;
  std::uint16_t port = 0;
  std::string token;
  /// If not empty, this Unix socket replaces ip_address and port.
  std::string socket_path;
  /// If not empty, only the node in this data directory serves the request.
  std::string directory_id;
  /// Precedes token in the Authorization header.
  std::string token_scheme = "Bearer";
};

struct HttpRequest {
  ApiEndpoint endpoint;
  std::string method = "GET";
  std::string target;
  /// Omitted if empty.
  std::string last_event_id;
  /// Limits each socket operation. If set, the client must have one thread.
  std::optional<Duration> timeout;
  /// If not set, the request has no body.
  std::function<SharedBytes()> build_body;
  /// If set, the body of a response with status 200 is passed on as it arrives instead of being
  /// collected. The first call has no data, and directly follows the header.
  std::function<void(std::string_view data)> handle_data;
};

struct HttpResponse {
  /// 0 if the connection failed before the end of the response. body then has the reason.
  unsigned status = 0;
  std::string body;
};

/// Keeps one idle connection to each endpoint for reuse.
/// Thread safety: any thread may send requests. Every callback runs on one of the client's threads.
class HttpClient {
 public:
  explicit HttpClient(std::size_t thread_count);
  /// Discards the pending requests.
  ~HttpClient();

  /// An exception from one of the request's callbacks becomes a response with status 0.
  /// handle_response must not throw.
  void send_request(HttpRequest request, std::function<void(const HttpResponse&)> handle_response);
  /// The same, but blocks the caller, which is not one of the client's threads.
  HttpResponse wait_for_response(HttpRequest request);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace blockrelay
