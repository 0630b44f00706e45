// An asynchronous HTTP client for the nodes' APIs on 127.0.0.1.
#pragma once

#include <functional>

#include "base/bytes.h"

namespace blockrelay::testnet {

struct HttpRequest {
  std::uint16_t port = 0;
  std::string target;
  std::vector<std::pair<std::string, std::string>> headers;
  /// Makes the request a POST.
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

/// Requests have no timeout, because a paused node answers once it resumes. Connections are reused.
/// Thread safety: any thread may send requests. Every callback runs on one of the client's threads.
class HttpClient {
 public:
  explicit HttpClient(std::size_t thread_count);
  /// Discards the pending requests.
  ~HttpClient();

  /// An exception from one of the request's callbacks becomes a response with status 0.
  /// handle_response must not throw.
  void send_request(HttpRequest request, std::function<void(const HttpResponse&)> handle_response);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace blockrelay::testnet
