#include "testnet/runner/http_client.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <map>
#include <mutex>
#include <optional>
#include <sstream>

#include "base/clock.h"

namespace blockrelay::testnet {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using TcpSocket = asio::ip::tcp::socket;

/// Far below any server's idle timeout, so a reused connection is never closed under a request.
constexpr Duration kMaxIdleTime = 1s;
/// Beast reads no more than its buffer's capacity at a time.
constexpr std::size_t kReadBufferBytes = 64 << 10;

std::string serialize_request_header(const HttpRequest& request, std::size_t body_bytes) {
  http::request<http::empty_body> header;
  header.method(request.build_body ? http::verb::post : http::verb::get);
  header.target(request.target);
  header.set(http::field::host, "127.0.0.1:" + std::to_string(request.port));
  for (const auto& [name, value] : request.headers) header.set(name, value);
  if (request.build_body) {
    header.set(http::field::content_type, "application/octet-stream");
    header.content_length(body_bytes);
  }
  std::ostringstream text;
  text << header.base();
  return text.str();
}

/// Closes socket unless it can be reused.
asio::awaitable<HttpResponse> read_response(TcpSocket& socket, const HttpRequest& request) {
  boost::beast::flat_buffer buffer;
  buffer.reserve(kReadBufferBytes);
  http::response_parser<http::string_body> parser;
  parser.body_limit(UINT32_MAX);
  co_await http::async_read_header(socket, buffer, parser, asio::use_awaitable);
  auto& message = parser.get();
  const bool is_streaming = request.handle_data && message.result() == http::status::ok;
  while (true) {
    if (is_streaming) request.handle_data(std::exchange(message.body(), {}));
    if (parser.is_done()) break;
    co_await http::async_read_some(socket, buffer, parser, asio::use_awaitable);
  }
  if (!parser.keep_alive()) socket.close();
  co_return HttpResponse{message.result_int(), std::move(message.body())};
}

}  // namespace

struct HttpClient::State {
  struct IdleConnection {
    TcpSocket socket;
    TimePoint expiry_time;
  };

  explicit State(std::size_t thread_count) : threads(thread_count) {}

  /// Returns a closed socket if port has no idle connection.
  TcpSocket take_connection(std::uint16_t port) {
    const std::lock_guard lock(mutex);
    const auto entry = idle_connections.extract(port);
    if (!entry || entry.mapped().expiry_time < std::chrono::steady_clock::now()) {
      return TcpSocket(threads);
    }
    return std::move(entry.mapped().socket);
  }

  void return_connection(std::uint16_t port, TcpSocket socket) {
    const std::lock_guard lock(mutex);
    idle_connections.insert_or_assign(
        port, IdleConnection{std::move(socket), std::chrono::steady_clock::now() + kMaxIdleTime});
  }

  asio::awaitable<void> run_request(HttpRequest request,
                                    std::function<void(const HttpResponse&)> handle_response) {
    HttpResponse response;
    try {
      SharedBytes body;
      if (request.build_body) body = request.build_body();
      TcpSocket socket = take_connection(request.port);
      if (!socket.is_open()) {
        const asio::ip::tcp::endpoint endpoint(asio::ip::address_v4::loopback(), request.port);
        co_await socket.async_connect(endpoint, asio::use_awaitable);
        socket.set_option(asio::ip::tcp::no_delay(true));
      }
      const std::string header = serialize_request_header(request, body.bytes.size());
      const std::array<asio::const_buffer, 2> buffers{
          asio::buffer(header), asio::buffer(body.bytes.data(), body.bytes.size())};
      co_await asio::async_write(socket, buffers, asio::use_awaitable);
      response = co_await read_response(socket, request);
      return_connection(request.port, std::move(socket));
    } catch (const boost::system::system_error& error) {
      response.body = error.code().message();
    } catch (const std::exception& error) {
      response.body = error.what();
    }
    handle_response(response);
  }

  asio::thread_pool threads;
  std::mutex mutex;
  std::map<std::uint16_t, IdleConnection> idle_connections;
};

HttpClient::HttpClient(std::size_t thread_count) : state_(std::make_unique<State>(thread_count)) {}

HttpClient::~HttpClient() {
  state_->threads.stop();
  state_->threads.join();
}

void HttpClient::send_request(HttpRequest request,
                              std::function<void(const HttpResponse&)> handle_response) {
  asio::co_spawn(state_->threads,
                 state_->run_request(std::move(request), std::move(handle_response)),
                 asio::detached);
}

}  // namespace blockrelay::testnet
