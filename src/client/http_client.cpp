#include "client/http_client.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/basic_stream.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <future>
#include <map>
#include <mutex>
#include <sstream>

#include "base/check.h"
#include "base/input_error.h"

namespace blockrelay {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using ServerAddress = asio::generic::stream_protocol::endpoint;
using ClientStream = boost::beast::basic_stream<asio::generic::stream_protocol>;
using ClientSocket = asio::generic::stream_protocol::socket;

/// Far below any server's idle timeout, so a reused connection is never closed under a request.
constexpr Duration kMaxIdleTime = 1s;
/// Beast reads no more than its buffer's capacity at a time.
constexpr std::size_t kReadBufferBytes = 64 << 10;

asio::ip::tcp::endpoint get_tcp_address(const ApiEndpoint& endpoint) {
  return {asio::ip::make_address(endpoint.ip_address), endpoint.port};
}

ServerAddress get_server_address(const ApiEndpoint& endpoint) {
  if (endpoint.socket_path.empty()) return get_tcp_address(endpoint);
  return asio::local::stream_protocol::endpoint(endpoint.socket_path);
}

std::string serialize_request_header(const HttpRequest& request, std::size_t body_bytes) {
  if (request.last_event_id.find_first_of("\r\n") != std::string::npos) {
    throw InputError("last_event_id=" + quote_text(request.last_event_id) + " has a line break");
  }
  http::request<http::empty_body> header;
  header.method_string(request.method);
  header.target(request.target);
  const ApiEndpoint& endpoint = request.endpoint;
  header.set(http::field::host, endpoint.socket_path.empty()
                                    ? (std::ostringstream() << get_tcp_address(endpoint)).str()
                                    : "localhost");
  header.set(http::field::authorization, endpoint.token_scheme + " " + endpoint.token);
  if (!endpoint.directory_id.empty()) header.set("Blockrelay-Directory-Id", endpoint.directory_id);
  if (!request.last_event_id.empty()) header.set("Last-Event-ID", request.last_event_id);
  if (request.build_body) {
    header.set(http::field::content_type, "application/octet-stream");
    header.content_length(body_bytes);
  }
  return (std::ostringstream() << header.base()).str();
}

/// Applies the request's timeout to the next operation of stream.
ClientStream& restart_timeout(ClientStream& stream, const HttpRequest& request) {
  if (request.timeout) stream.expires_after(*request.timeout);
  return stream;
}

/// A completion condition. Asio's default limits each system call to 64 KiB.
std::size_t get_max_write_bytes(const boost::system::error_code& error, std::size_t) {
  return error ? 0 : SIZE_MAX;
}

/// Closes stream unless it can be reused.
asio::awaitable<HttpResponse> read_response(ClientStream& stream, const HttpRequest& request) {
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
    ClientSocket socket;
    TimePoint expiry_time;
  };

  explicit State(std::size_t thread_count)
      : is_single_threaded(thread_count == 1), threads(thread_count) {}

  /// Returns a closed socket if address has no idle connection.
  ClientSocket take_connection(const ServerAddress& address) {
    const std::lock_guard lock(mutex);
    const auto entry = idle_connections.extract(address);
    if (!entry || entry.mapped().expiry_time < std::chrono::steady_clock::now()) {
      return ClientSocket(threads);
    }
    return std::move(entry.mapped().socket);
  }

  void return_connection(const ServerAddress& address, ClientSocket socket) {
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
      const ServerAddress address = get_server_address(request.endpoint);
      const std::string header = serialize_request_header(request, body.bytes.size());
      ClientStream stream(take_connection(address));
      if (!stream.socket().is_open()) {
        co_await restart_timeout(stream, request).async_connect(address, asio::use_awaitable);
        if (request.endpoint.socket_path.empty()) {
          stream.socket().set_option(asio::ip::tcp::no_delay(true));
        }
      }
      const std::array<asio::const_buffer, 2> buffers{
          asio::buffer(header), asio::buffer(body.bytes.data(), body.bytes.size())};
      // A server may refuse a request, and close the connection, before the upload has ended.
      boost::system::error_code write_error;
      co_await asio::async_write(restart_timeout(stream, request), buffers, get_max_write_bytes,
                                 asio::redirect_error(asio::use_awaitable, write_error));
      if (write_error == boost::beast::error::timeout)
        throw boost::system::system_error(write_error);
      response = co_await read_response(stream, request);
      if (!write_error) return_connection(address, stream.release_socket());
    } catch (const boost::system::system_error& error) {
      response.body = error.code().message();
    } catch (const std::exception& error) {
      response.body = error.what();
    }
    handle_response(response);
  }

  const bool is_single_threaded;
  asio::thread_pool threads;
  std::mutex mutex;
  std::map<ServerAddress, IdleConnection> idle_connections;
};

HttpClient::HttpClient(std::size_t thread_count) : state_(std::make_unique<State>(thread_count)) {}

HttpClient::~HttpClient() {
  state_->threads.stop();
  state_->threads.join();
}

void HttpClient::send_request(HttpRequest request,
                              std::function<void(const HttpResponse&)> handle_response) {
  BLOCKRELAY_CHECK(!request.timeout || state_->is_single_threaded);
  asio::co_spawn(state_->threads,
                 state_->run_request(std::move(request), std::move(handle_response)),
                 asio::detached);
}

HttpResponse HttpClient::wait_for_response(HttpRequest request) {
  const auto result = std::make_shared<std::promise<HttpResponse>>();
  std::future<HttpResponse> future = result->get_future();
  send_request(std::move(request),
               [result](const HttpResponse& response) { result->set_value(response); });
  return future.get();
}

}  // namespace blockrelay
