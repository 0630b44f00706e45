#include "api/http_server.h"

#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>

#include "base/background_thread.h"
#include "base/input_error.h"

namespace blockrelay {
namespace {

/// Ten block intervals, so that a ledger's connection survives between blocks.
constexpr timeval kHttpReceiveTimeout{600};
constexpr timeval kHttpSendTimeout{60};
constexpr std::chrono::seconds kLingerTimeout = 20s;

/// Closing a socket with unread input resets the connection, and a client that is still uploading
/// would then never see the error response.
void discard_remaining_input(const UniqueDescriptor& socket) {
  shutdown(socket.get(), SHUT_WR);
  set_socket_option(socket, SOL_SOCKET, SO_RCVTIMEO, timeval{kLingerTimeout.count()});
  const TimePoint deadline = std::chrono::steady_clock::now() + kLingerTimeout;
  Bytes buffer(64 << 10);
  while (std::chrono::steady_clock::now() < deadline) {
    if (recv(socket.get(), buffer.data(), buffer.size(), 0) <= 0) return;
  }
}

HttpError to_http_error(const std::exception& exception, Logger& logger) {
  if (const auto* error = dynamic_cast<const HttpError*>(&exception)) return *error;
  if (dynamic_cast<const InputError*>(&exception))
    return {400, "invalid_request", exception.what()};
  logger.write_limited_log(LogSeverity::kError, "API request failed",
                           {{"reason", exception.what()}});
  return {500, "internal_error", exception.what()};
}

}  // namespace

HttpServer::HttpServer(UniqueDescriptor listener, HttpHandler& handler, Logger& logger)
    : handler_(handler),
      logger_(logger),
      listener_(std::move(listener)),
      accept_thread_([this] { accept_connections(); }) {}

HttpServer::~HttpServer() {
  is_stopping_ = true;
  shutdown(listener_.get(), SHUT_RDWR);
  accept_thread_.join();
  std::unique_lock lock(mutex_);
  const auto has_no_clients = [this] { return clients_.empty(); };
  for (const Client& client : clients_) shutdown(client.socket.get(), SHUT_RD);
  client_removed_.wait_for(lock, 2s, has_no_clients);
  for (const Client& client : clients_) shutdown(client.socket.get(), SHUT_RDWR);
  client_removed_.wait(lock, has_no_clients);
  if (finished_thread_.joinable()) finished_thread_.join();
}

void HttpServer::accept_connections() {
  configure_background_thread("api");
  while (!is_stopping_) {
    try {
      const int descriptor = accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC);
      if (descriptor < 0 && (is_stopping_ || errno == EINTR)) continue;
      add_client(UniqueDescriptor(check_errno(descriptor, "accept")));
    } catch (const std::runtime_error& error) {
      logger_.write_limited_log(LogSeverity::kWarning, "cannot accept API connection",
                                {{"reason", error.what()}});
      std::this_thread::sleep_for(50ms);  // A lack of descriptors or threads would recur at once.
    }
  }
}

void HttpServer::add_client(UniqueDescriptor socket) {
  set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(socket, SOL_SOCKET, SO_RCVTIMEO, kHttpReceiveTimeout);
  set_socket_option(socket, SOL_SOCKET, SO_SNDTIMEO, kHttpSendTimeout);
  const std::lock_guard lock(mutex_);
  if (clients_.size() >= kMaxConnectionCount && !evict_idle_client()) {
    const auto connection = create_server_connection(socket);
    HttpExchange exchange(*connection);
    handler_.send_error(exchange,
                        {503, "too_many_connections",
                         fmt::format("all {} connections are busy", kMaxConnectionCount)});
    return;
  }
  // The client joins clients_ only once its thread has started.
  std::list<Client> new_clients;
  const auto client = new_clients.emplace(new_clients.end(), std::move(socket));
  client->thread = std::thread([this, client] { serve_client(client); });
  clients_.splice(clients_.end(), new_clients);
}

bool HttpServer::evict_idle_client() {
  Client& client = *std::ranges::min_element(
      clients_, {}, [](const Client& client) { return client.idle_start_time.load(); });
  if (client.idle_start_time.exchange(kNoDeadline) == kNoDeadline) return false;
  shutdown(client.socket.get(), SHUT_RDWR);
  return true;
}

void HttpServer::serve_client(std::list<Client>::iterator client) {
  try {
    const auto connection = create_server_connection(client->socket);
    while (!is_stopping_ && serve_request(*client, *connection)) continue;
    client->idle_start_time = std::chrono::steady_clock::now();
    discard_remaining_input(client->socket);
  } catch (const std::exception& error) {
    logger_.write_limited_log(LogSeverity::kDebug, "API connection ended",
                              {{"reason", error.what()}});
  }
  std::unique_lock lock(mutex_);
  std::thread previous_thread = std::exchange(finished_thread_, std::move(client->thread));
  clients_.erase(client);
  client_removed_.notify_all();
  lock.unlock();
  if (previous_thread.joinable()) previous_thread.join();
}

bool HttpServer::serve_request(Client& client, HttpConnection& connection) {
  HttpExchange exchange(connection);
  try {
    client.idle_start_time = std::chrono::steady_clock::now();
    exchange.read_head();
    client.idle_start_time = kNoDeadline;
    handler_.handle_request(exchange);
  } catch (const HttpConnectionError&) {
    throw;
  } catch (const std::exception& exception) {
    const HttpError error = to_http_error(exception, logger_);
    if (exchange.has_begun_response()) throw;  // The client sees a truncated response.
    handler_.send_error(exchange, error);
  }
  return exchange.finish_response();
}

}  // namespace blockrelay
