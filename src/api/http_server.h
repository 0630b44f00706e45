// An HTTP server with one thread for each connection.
#pragma once

#include <atomic>
#include <condition_variable>
#include <list>
#include <thread>

#include "api/http_exchange.h"
#include "base/logger.h"
#include "net/socket.h"

namespace blockrelay {

/// Thread safety: called concurrently.
class HttpHandler {
 public:
  virtual ~HttpHandler() = default;
  /// Sends a response or throws. InputError becomes status 400, and other exceptions become 500.
  virtual void handle_request(HttpExchange& exchange) = 0;
  virtual void send_error(HttpExchange& exchange, const HttpError& error) = 0;
};

class HttpServer {
 public:
  /// At this count, a new connection replaces the one that has waited longest for a request.
  static constexpr std::size_t kMaxConnectionCount = 256;

  /// Starts to serve. handler and logger must outlive this object.
  HttpServer(UniqueDescriptor listener, HttpHandler& handler, Logger& logger);
  /// Gives the responses in progress 2 s to finish, then waits for their handlers.
  ~HttpServer();

 private:
  struct Client {
    explicit Client(UniqueDescriptor socket) : socket(std::move(socket)) {}

    UniqueDescriptor socket;
    std::thread thread;
    /// kNoDeadline while a request is being handled.
    std::atomic<TimePoint> idle_start_time = kNoDeadline;
  };

  void accept_connections();
  void add_client(UniqueDescriptor socket);
  bool evict_idle_client();
  void serve_client(std::list<Client>::iterator client);
  bool serve_request(Client& client, HttpConnection& connection);

  HttpHandler& handler_;
  Logger& logger_;
  UniqueDescriptor listener_;
  std::mutex mutex_;
  std::condition_variable client_removed_;
  std::list<Client> clients_;
  /// Each thread joins the one that finished before it, and the destructor joins the last.
  std::thread finished_thread_;
  std::atomic<bool> is_stopping_ = false;
  std::thread accept_thread_;
};

}  // namespace blockrelay
