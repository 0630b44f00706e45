#include "client/http_client.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <map>
#include <mutex>
#include <sstream>

#include "base/input_error.h"

namespace blockrelay {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using TcpAddress = asio::ip::tcp::endpoint;
using TcpStream = boost::beast::tcp_stream;
using TcpSocket = asio::ip::tcp::socket;

/// Far below any server's idle timeout, so a reused connection is never closed under a request.
constexpr Duration kMaxIdleTime = 1s;
/// Beast reads no more than its buffer's capacity at a time.
constexpr std::size_t kReadBufferBytes = 64 << 10;

std::string serialize_request_header(const HttpRequest& request, const TcpAddress& address,
                                     std::size_t body_bytes) {
  if (request.last_event_id.find_first_of("\r\n") != std::string::npos) {
    throw InputError("last_event_id=" + quote_text(request.last_event_id) + " has a line break");
  }
  http::request<http::empty_body> header;
  header.method_string(request.method);
  header.target(request.target);
  header.set(http::field::host, (std::ostringstream() << address).str());
  header.set(http::field::authorization, "Bearer " + request.endpoint.token);
  if (!request.last_event_id.empty()) header.set("Last-Event-ID", request.last_event_id);
  if (request.build_body) {
    header.set(http::field::content_type, "application/octet-stream");
    header.content_length(body_bytes);
  }
  return (std::ostringstream() << header.base()).str();
}

/// Applies the request's timeout to the next operation of stream.
TcpStream& restart_timeout(TcpStream& stream, const HttpRequest& request) {
  if (request.timeout) stream.expires_after(*request.timeout);
  return stream;
}

/// Closes stream unless it can be reused.
asio::awaitable<HttpResponse> read_response(TcpStream& stream, const HttpRequest& request) {
  boost::beast::flat_buffer buffer;
  buffer.reserve(kReadBufferBytes);
  http::response_parser<http::string_body> parser;
  parser.body_limit(UINT64_MAX);
  co_await http::async_read_header(restart_timeout(stream, request), buffer, parser,
                                   asio::use_awaitable);
  auto& message = parser.get();
  const bool is_streaming = request.handle_data && message.result() == http::status::ok;
  while (true) {
    if (is_streaming) request.handle_data(std::exchange(message.body(), {}));
    if (parser.is_done()) break;
    co_await http::async_read_some(restart_timeout(stream, request), buffer, parser,
                                   asio::use_awaitable);
  }
  if (!parser.keep_alive()) stream.close();
  co_return HttpResponse{message.result_int(), std::move(message.body())};
}

}  // namespace

struct HttpClient::State {
  struct IdleConnection {
    TcpSocket socket;
    TimePoint expiry_time;
  };

  explicit State(std::size_t thread_count) : threads(thread_count) {}

  /// Returns a closed socket if address has no idle connection.
  TcpSocket take_connection(const TcpAddress& address) {
    const std::lock_guard lock(mutex);
    const auto entry = idle_connections.extract(address);
    if (!entry || entry.mapped().expiry_time < std::chrono::steady_clock::now()) {
      return TcpSocket(threads);
    }
    return std::move(entry.mapped().socket);
  }

  void return_connection(const TcpAddress& address, TcpSocket socket) {
    const std::lock_guard lock(mutex);
    idle_connections.insert_or_assign(
        address,
        IdleConnection{std::move(socket), std::chrono::steady_clock::now() + kMaxIdleTime});
  }

  asio::awaitable<void> run_request(HttpRequest request,
                                    std::function<void(const HttpResponse&)> handle_response) {
    HttpResponse response;
    try {
      SharedBytes body;
      if (request.build_body) body = request.build_body();
      const TcpAddress address(asio::ip::make_address(request.endpoint.ip_address),
                               request.endpoint.port);
      const std::string header = serialize_request_header(request, address, body.bytes.size());
      TcpStream stream(take_connection(address));
      if (!stream.socket().is_open()) {
        co_await restart_timeout(stream, request).async_connect(address, asio::use_awaitable);
        stream.socket().set_option(asio::ip::tcp::no_delay(true));
      }
      const std::array<asio::const_buffer, 2> buffers{
          asio::buffer(header), asio::buffer(body.bytes.data(), body.bytes.size())};
      co_await asio::async_write(restart_timeout(stream, request), buffers, asio::use_awaitable);
      response = co_await read_response(stream, request);
      return_connection(address, stream.release_socket());
    } catch (const boost::system::system_error& error) {
      response.body = error.code().message();
    } catch (const std::exception& error) {
      response.body = error.what();
    }
    handle_response(response);
  }

  asio::thread_pool threads;
  std::mutex mutex;
  std::map<TcpAddress, IdleConnection> idle_connections;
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

}  // namespace blockrelay
