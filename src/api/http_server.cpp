#include "api/http_server.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <boost/asio/basic_socket_acceptor.hpp>
#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/io_context.hpp>
#include <thread>

#include "base/background_thread.h"
#include "base/input_error.h"
#include "net/socket.h"

namespace blockrelay {
namespace {

using StreamProtocol = boost::asio::generic::stream_protocol;
using Acceptor = boost::asio::basic_socket_acceptor<StreamProtocol>;

/// Ten block intervals, so that a ledger's connection survives between blocks.
constexpr timeval kHttpReceiveTimeout{600};
/// A longer timeout tolerates longer pauses of a reader, which occupies a connection meanwhile.
constexpr Duration kHttpSendTimeout = 60s;
/// A send call reports partial progress only when it ends, which postpones kHttpSendTimeout.
constexpr timeval kSendCallTimeout{1};
/// Enough for the rest of the largest upload at 250 Mbit/s.
constexpr std::chrono::seconds kLingerTimeout = 20s;
/// Each connection costs a thread and up to 1 MiB of buffers.
constexpr rlim_t kMaxAuthenticatedCount = 256;

/// ConnectionTable allows 1.25 sockets for each authenticated connection, whose request opens one
/// further descriptor.
std::size_t compute_max_authenticated_count() {
  rlimit limit{};
  check_errno(getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  return std::clamp<rlim_t>(limit.rlim_cur / 5, 4, kMaxAuthenticatedCount);
}

/// Closing a socket with unread input resets the connection, and a client that is still uploading
/// would then never see the error response.
void discard_remaining_input(const UniqueDescriptor& socket) {
  shutdown(socket.get(), SHUT_WR);
  set_socket_option(socket, SOL_SOCKET, SO_RCVTIMEO, timeval{kLingerTimeout.count()});
  const TimePoint deadline = std::chrono::steady_clock::now() + kLingerTimeout;
  std::array<char, 64 << 10> buffer;
  while (std::chrono::steady_clock::now() < deadline) {
    if (recv(socket.get(), buffer.data(), buffer.size(), 0) <= 0) return;
  }
}

}  // namespace

class HttpServer::State {
 public:
  State(std::span<const UniqueDescriptor* const> listeners, HttpHandler& handler, Logger& logger)
      : handler_(handler), logger_(logger) {
    for (const UniqueDescriptor* listener : listeners) {
      const int descriptor = check_errno(fcntl(listener->get(), F_DUPFD_CLOEXEC, 0), "dup");
      accept_connections(
          acceptors_.emplace_back(io_context_, StreamProtocol(AF_UNSPEC, 0), descriptor));
    }
    accept_thread_ = std::thread([this] {
      configure_background_thread("api");
      io_context_.run();
    });
  }

  ~State() {
    io_context_.stop();
    accept_thread_.join();
    for (Acceptor& acceptor : acceptors_) shutdown(acceptor.native_handle(), SHUT_RDWR);
    connections_.close_connections(2s);
    if (finished_thread_.joinable()) finished_thread_.join();
  }

 private:
  void accept_connections(Acceptor& acceptor) {
    acceptor.async_accept(
        [this, &acceptor](const boost::system::error_code& error, StreamProtocol::socket socket) {
          try_accept_step([&] {
            if (error) throw boost::system::system_error(error);
            start_connection_thread(UniqueDescriptor(socket.release()));
          });
          while (!io_context_.stopped() && !try_accept_step([&] { accept_connections(acceptor); }))
            continue;
        });
  }

  /// Returns false if step has thrown an exception.
  bool try_accept_step(const auto& step) {
    try {
      step();
      return true;
    } catch (const std::exception& exception) {
      log_exception(LogSeverity::kWarning, "cannot accept API connection", exception);
      std::this_thread::sleep_for(50ms);  // A lack of descriptors or memory would recur at once.
      return false;
    }
  }

  void start_connection_thread(UniqueDescriptor socket) {
    set_socket_option(socket, SOL_SOCKET, SO_RCVTIMEO, kHttpReceiveTimeout);
    set_socket_option(socket, SOL_SOCKET, SO_SNDTIMEO, kSendCallTimeout);
    const auto thread = std::make_shared<std::thread>();
    const ConnectionTable::Handle handle = connections_.add_connection(std::move(socket));
    try {
      const std::lock_guard lock(thread_mutex_);
      *thread = std::thread([this, handle, thread] {
        serve_connection(handle);
        retire_thread(*thread);
        connections_.remove_connection(handle);
      });
    } catch (const std::exception&) {
      connections_.remove_connection(handle);
      throw;
    }
  }

  /// Each thread joins the one that finished before it, and the destructor joins the last.
  void retire_thread(std::thread& thread) {
    const std::lock_guard lock(thread_mutex_);
    if (finished_thread_.joinable()) finished_thread_.join();
    finished_thread_ = std::move(thread);
  }

  void serve_connection(ConnectionTable::Handle handle) {
    try {
      const auto connection = create_server_connection(handle->socket, SIZE_MAX, kHttpSendTimeout);
      while (serve_request(handle, *connection) && !io_context_.stopped()) continue;
      discard_remaining_input(handle->socket);
    } catch (const std::exception& exception) {
      log_exception(LogSeverity::kDebug, "API connection ended", exception);
    }
  }

  bool serve_request(ConnectionTable::Handle handle, HttpConnection& connection) {
    using enum ConnectionTable::Activity;
    HttpExchange exchange(connection, [this, handle](ConnectionTable::Activity activity) {
      connections_.record_activity(handle, activity);
    });
    try {
      exchange.read_head();
      const AccessLevel level = handler_.authenticate_request(exchange);
      connections_.begin_request(handle, level);
      handler_.handle_request(exchange, level);
    } catch (const HttpConnectionError&) {
      throw;
    } catch (const std::exception& exception) {
      const HttpError error = convert_exception(exception);
      if (exchange.has_begun_response()) throw;  // The client sees a truncated response.
      handler_.send_error(exchange, error);
    }
    connections_.record_activity(handle, kIdle);
    return exchange.finish_response();
  }

  HttpError convert_exception(const std::exception& exception) {
    if (const auto* error = dynamic_cast<const HttpError*>(&exception)) return *error;
    if (dynamic_cast<const InputError*>(&exception)) {
      return {400, "invalid_request", exception.what()};
    }
    const HttpError error(500, "internal_error",
                          dynamic_cast<const std::bad_alloc*>(&exception)
                              ? "the node lacks the memory for this request; raise its limit"
                              : exception.what());
    log_exception(LogSeverity::kError, "API request failed", error);
    return error;
  }

  void log_exception(LogSeverity severity, const char* message, const std::exception& exception) {
    try {
      logger_.write_limited_log(severity, message, {{"reason", exception.what()}});
    } catch (const std::bad_alloc&) {
      return;  // Losing the line is better than ending the process.
    }
  }

  HttpHandler& handler_;
  Logger& logger_;
  ConnectionTable connections_{compute_max_authenticated_count()};
  boost::asio::io_context io_context_;
  std::list<Acceptor> acceptors_;
  std::mutex thread_mutex_;
  std::thread finished_thread_;
  std::thread accept_thread_;
};

HttpServer::HttpServer(std::span<const UniqueDescriptor* const> listeners, HttpHandler& handler,
                       Logger& logger)
    : state_(std::make_unique<State>(listeners, handler, logger)) {}

HttpServer::~HttpServer() = default;

}  // namespace blockrelay
