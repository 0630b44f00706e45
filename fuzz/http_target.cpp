// The framing of HTTP requests.
#include <fmt/core.h>

#include "api/http_exchange.h"
#include "fuzz/socket_pair.h"

namespace blockrelay {
namespace {

/// Returns a description of each request before the first malformed or truncated one.
std::vector<std::string> read_requests(ByteSpan input, std::size_t max_receive_bytes) {
  constexpr std::size_t kMaxBodyBytes = 24;  // Small, so that mutations reach it.
  const SocketPair sockets = create_socket_pair(input);
  const auto connection = create_server_connection(sockets.input_socket, max_receive_bytes);
  std::vector<std::string> requests;
  try {
    while (true) {
      HttpExchange exchange(*connection);
      exchange.read_head();
      const HttpHead& head = exchange.get_head();
      const SharedBytes body = exchange.read_whole_body(kMaxBodyBytes);
      const std::size_t body_bytes = body.bytes.size();
      check_property(body_bytes <= kMaxBodyBytes && connection->is_body_complete(),
                     "an accepted body is complete and within max_bytes");
      check_property(head.body_bytes.value_or(body_bytes) == body_bytes,
                     "the body has the announced size");
      requests.push_back(fmt::format("{} {} {} {} {}", head.method, head.target, head.is_http_1_0,
                                     head.is_keep_alive, to_hex(body.bytes)));
    }
  } catch (const HttpError&) {
    return requests;
  } catch (const HttpConnectionError&) {
    return requests;
  }
}

void check_http_input(ByteSpan input) {
  const std::vector<std::string> requests = read_requests(input, SIZE_MAX);
  for (const std::size_t max_receive_bytes : {std::size_t{1}, 2 + input.size() % 31}) {
    check_property(read_requests(input, max_receive_bytes) == requests,
                   "the requests are the same however the input is split");
  }
  if (requests.empty()) throw InputError("the input has no complete HTTP request");
}

std::vector<Bytes> make_http_seeds() {
  const std::string sized_request =
      "POST /a?b=c HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 5\r\n\r\nhello";
  const std::string chunked_head = "POST /a HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  return make_text_seeds(
      {"GET Http:// HTTP/1.1\r\n\r\n",
       "GET http://localhost/a HTTP/1.0\r\nConnection: keep-alive\r\n\r\n", sized_request,
       chunked_head + "2;name=value\r\nab\r\n10\r\n0123456789abcdef\r\n0\r\nName: value\r\n\r\n" +
           sized_request,
       chunked_head + "0\r\n\r\nHEAD / HTTP/1.1\r\n\r\n"});
}

}  // namespace

std::vector<FuzzTarget> get_http_targets() {
  return {{"http_request", check_http_input, make_http_seeds}};
}

}  // namespace blockrelay
