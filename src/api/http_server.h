// An HTTP server with one thread for each connection, because its handlers block.
#pragma once

#include "api/connection_table.h"
#include "api/http_exchange.h"
#include "base/logger.h"

namespace blockrelay {

/// Thread safety: called concurrently.
class HttpHandler {
 public:
  virtual ~HttpHandler() = default;
  virtual AccessLevel authenticate_request(const HttpExchange& exchange) const = 0;
  /// Sends a response or throws. InputError becomes status 400, and other exceptions become 500.
  virtual void handle_request(HttpExchange& exchange, AccessLevel level) = 0;
  virtual void send_error(HttpExchange& exchange, const HttpError& error) = 0;
};

/// Its connections, with one further descriptor for each request, use at most half of
/// RLIMIT_NOFILE. The other half remains for saving blocks.
class HttpServer {
 public:
  /// Serves the listening TCP or Unix sockets. handler and logger must outlive this object.
  HttpServer(std::span<const UniqueDescriptor* const> listeners, HttpHandler& handler,
             Logger& logger);
  /// Gives the responses in progress 2 s to finish, then waits for their handlers.
  ~HttpServer();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace blockrelay
