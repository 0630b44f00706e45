// The framing of HTTP requests and responses.
#include <fmt/core.h>

#include "api/http_exchange.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/socket_pair.h"

namespace blockrelay {
namespace {

/// Small, so that mutations reach it.
constexpr std::size_t kMaxEchoBytes = 24;

/// A description of each complete message of a connection.
using HttpTranscript = std::vector<std::string>;

std::string describe_http_message(const HttpHead& head, ByteSpan body) {
  check_property(head.body_bytes.value_or(body.size()) == body.size(),
                 "the body has the announced size");
  return fmt::format("{} {} {} {} {} {}", head.method, head.target, head.status, head.is_http_1_0,
                     head.is_keep_alive, to_hex(body));
}

Bytes read_response_body(HttpConnection& connection) {
  Bytes body, buffer(5);
  while (const std::size_t byte_count = connection.read_body(buffer)) {
    WireWriter(body).write_bytes(ByteSpan(buffer).first(byte_count));
  }
  return body;
}

/// Answers with the request's body. Returns whether the connection can carry another request.
bool echo_request(HttpExchange& exchange, ByteSpan body, HttpConnection& client) try {
  exchange.begin_response("text/plain", exchange.get_head().target == "/stream"
                                            ? std::nullopt
                                            : std::optional(body.size()));
  exchange.write_body(body);
  const bool is_keep_alive = exchange.finish_response();

  HttpHead head = client.read_head();
  if (head.status == 100) head = client.read_head();
  check_property(head.status == 200 && head.is_keep_alive == is_keep_alive,
                 "both ends agree on the status and on reusing the connection");
  // The client reads neither a response to HEAD nor a body that ends with the connection.
  if (exchange.get_head().method == "HEAD" || exchange.get_head().is_http_1_0) return false;
  check_equal_bytes(read_response_body(client), body, "a round trip preserves the body");
  return is_keep_alive;
} catch (const std::runtime_error& error) {
  throw std::logic_error(std::string("the response is unreadable: ") + error.what());
}

void read_requests(const SocketPair& sockets, std::size_t max_receive_bytes,
                   HttpTranscript& transcript) {
  const auto server = create_server_connection(sockets.input_socket, max_receive_bytes);
  const auto client = create_client_connection(sockets.output_socket);
  while (true) {
    HttpExchange exchange(*server);
    exchange.read_head();
    const SharedBytes body = exchange.read_whole_body(kMaxEchoBytes);
    check_property(body.bytes.size() <= kMaxEchoBytes && server->is_body_complete(),
                   "an accepted body is complete and within max_bytes");
    transcript.push_back(describe_http_message(exchange.get_head(), body.bytes));
    if (!echo_request(exchange, body.bytes, *client)) return;
  }
}

void read_responses(const SocketPair& sockets, std::size_t max_receive_bytes,
                    HttpTranscript& transcript) {
  const auto client = create_client_connection(sockets.input_socket, max_receive_bytes);
  while (true) {
    const HttpHead head = client->read_head();
    transcript.push_back(describe_http_message(head, read_response_body(*client)));
  }
}

template <auto kReadMessages>
void check_http_input(ByteSpan input) {
  const auto read_transcript = [&](std::size_t max_receive_bytes) {
    HttpTranscript transcript;
    try {
      kReadMessages(create_socket_pair(input), max_receive_bytes, transcript);
    } catch (const HttpError&) {
      // The next message is malformed.
    } catch (const HttpConnectionError&) {
      // The input has ended.
    }
    return transcript;
  };
  const HttpTranscript transcript = read_transcript(SIZE_MAX);
  for (const std::size_t max_receive_bytes : {std::size_t{1}, 2 + input.size() % 31}) {
    check_property(read_transcript(max_receive_bytes) == transcript,
                   "the messages are the same however the input is split");
  }
  if (transcript.empty()) throw InputError("the input has no complete HTTP message");
}

const std::string kSizedMessageEnd = "Content-Length: 5\r\n\r\nhello";
const std::string kChunkedMessageEnd =
    "Transfer-Encoding: chunked\r\n\r\n"
    "2;name=value\r\nab\r\n10\r\n0123456789abcdef\r\n0\r\nName: value\r\n\r\n";
const std::string kEmptyChunkedMessageEnd = "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n";

std::vector<Bytes> make_http_request_seeds() {
  const std::string start_line = "POST /a?b=c HTTP/1.1\r\n";
  return make_text_seeds({"GET http://localhost/a HTTP/1.0\r\nConnection: keep-alive\r\n\r\n",
                          "POST /stream HTTP/1.1\r\nExpect: 100-continue\r\n" + kSizedMessageEnd,
                          start_line + kChunkedMessageEnd + start_line + kSizedMessageEnd,
                          start_line + kEmptyChunkedMessageEnd + "HEAD / HTTP/1.1\r\n\r\n"});
}

std::vector<Bytes> make_http_response_seeds() {
  const std::string start_line = "HTTP/1.1 200 OK\r\n";
  return make_text_seeds({start_line + kSizedMessageEnd + start_line + kEmptyChunkedMessageEnd,
                          start_line + kChunkedMessageEnd});
}

}  // namespace

std::vector<FuzzTarget> get_http_targets() {
  return {{"http_request", check_http_input<read_requests>, make_http_request_seeds},
          {"http_response", check_http_input<read_responses>, make_http_response_seeds}};
}

}  // namespace blockrelay
