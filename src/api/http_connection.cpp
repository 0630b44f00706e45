#include "api/http_connection.h"

#include <fmt/core.h>
#include <sys/socket.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/beast/core/buffers_range.hpp>
#include <boost/beast/core/flat_static_buffer.hpp>
#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>
#include <boost/container/small_vector.hpp>

#include "base/check.h"

namespace blockrelay {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;

/// A SyncStream for Beast that reports every failure as an HttpConnectionError. Asio's own sockets
/// ignore SO_RCVTIMEO and SO_SNDTIMEO, and wake their reactor for each packet (journal/api.md).
class BlockingStream {
 public:
  BlockingStream(int descriptor, std::size_t max_receive_bytes, Duration send_timeout)
      : descriptor_(descriptor),
        max_receive_bytes_(max_receive_bytes),
        send_timeout_(send_timeout) {}

  std::size_t read_some(const auto& buffers, auto&... error) {
    (error.clear(), ...);
    const asio::mutable_buffer output = beast::buffers_front(buffers);
    const std::size_t max_bytes = std::min(output.size(), max_receive_bytes_);
    return transfer_bytes([&] { return recv(descriptor_, output.data(), max_bytes, 0); });
  }

  std::size_t write_some(const auto& buffers, auto&... error) {
    (error.clear(), ...);
    boost::container::small_vector<iovec, 16> vectors;
    for (const asio::const_buffer buffer : beast::buffers_range_ref(buffers)) {
      if (buffer.size() > 0) vectors.push_back({const_cast<void*>(buffer.data()), buffer.size()});
    }
    if (vectors.empty()) return 0;
    const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    return transfer_bytes([&] { return sendmsg(descriptor_, &message, MSG_NOSIGNAL); },
                          std::chrono::steady_clock::now() + send_timeout_);
  }

 private:
  /// Returns the positive result of a socket call, which it repeats after a signal, and after a
  /// timeout before retry_deadline.
  static std::size_t transfer_bytes(const auto& call_socket,
                                    TimePoint retry_deadline = kDistantPast) {
    while (true) {
      const ssize_t byte_count = call_socket();
      if (byte_count > 0) return byte_count;
      if (byte_count == 0) throw HttpConnectionError("the connection was closed");
      if (errno == EAGAIN && std::chrono::steady_clock::now() < retry_deadline) continue;
      if (errno == EAGAIN) throw HttpConnectionError("the connection timed out");
      if (errno != EINTR) throw HttpConnectionError(std::generic_category().message(errno));
    }
  }

  int descriptor_;
  std::size_t max_receive_bytes_;
  Duration send_timeout_;
};

/// A server must also accept a target with a scheme and a host (RFC 9112, section 3.2.2).
std::string_view to_origin_form(std::string_view target) {
  for (const std::string_view scheme : {"http://", "https://"}) {
    if (!equals_ignoring_case(target.substr(0, scheme.size()), scheme)) continue;
    const std::size_t path_offset = target.find_first_of("/?", scheme.size());
    return path_offset == target.npos ? "/" : target.substr(path_offset);
  }
  return target;
}

void check_parser_result(const beast::error_code& error) {
  if (!error || error == http::error::need_buffer) return;
  if (error == http::error::header_limit) {
    throw HttpError(431, "headers_too_large",
                    fmt::format("the HTTP headers exceed {} bytes", HttpConnection::kMaxHeadBytes));
  }
  throw HttpError(400, "malformed_http", "malformed HTTP message: " + error.message());
}

/// Refuses the requests that a proxy may interpret differently (RFC 9112, sections 3.2 and 6).
void check_request_fields(const http::request_header<>& header) {
  using enum http::field;
  for (const http::field name : {host, transfer_encoding, authorization}) {
    if (header.count(name) <= 1) continue;
    throw HttpError(400, "malformed_http", std::string(http::to_string(name)) + " is repeated");
  }
  if (header.count(transfer_encoding) == 0) return;
  if (header.version() == 10) {
    throw HttpError(400, "malformed_http", "Transfer-Encoding requires HTTP/1.1");
  }
  if (!equals_ignoring_case(header[transfer_encoding], "chunked")) {
    throw HttpError(400, "malformed_http", "Transfer-Encoding must be chunked or absent");
  }
}

class BeastConnection final : public HttpConnection {
 public:
  BeastConnection(const UniqueDescriptor& socket, std::size_t max_receive_bytes,
                  Duration send_timeout)
      : HttpConnection(socket), stream_(socket.get(), max_receive_bytes, send_timeout) {}

  HttpHead read_head() override {
    BLOCKRELAY_CHECK(is_body_complete());
    response_.clear();
    serializer_.emplace(response_);
    parser_.emplace();
    parser_->header_limit(kMaxHeadBytes);
    parser_->body_limit(UINT64_MAX);
    skip_empty_lines();
    beast::error_code error;
    http::read_header(stream_, input_, *parser_, error);
    check_parser_result(error);
    const auto& message = parser_->get();
    check_request_fields(message);
    remaining_bytes_.reset();
    if (!parser_->chunked()) remaining_bytes_ = parser_->content_length().value_or(0);
    return {.method = message.method_string(),
            .target = std::string(to_origin_form(message.target())),
            .is_http_1_0 = message.version() == 10,
            .is_keep_alive = parser_->keep_alive(),
            .body_bytes = remaining_bytes_};
  }

  std::string_view get_header(std::string_view name) const override { return parser_->get()[name]; }

  std::size_t read_body(MutableByteSpan output) override {
    BLOCKRELAY_CHECK(!output.empty());
    if (is_body_complete()) return 0;
    if (!remaining_bytes_) return read_chunked_body(output);
    output = output.first(std::min<std::uint64_t>(output.size(), *remaining_bytes_));
    const asio::mutable_buffer destination(output.data(), output.size());
    std::size_t byte_count = asio::buffer_copy(destination, input_.data());
    input_.consume(byte_count);
    if (byte_count == 0) byte_count = stream_.read_some(destination);
    *remaining_bytes_ -= byte_count;
    return byte_count;
  }

  bool is_body_complete() const override {
    return remaining_bytes_ ? *remaining_bytes_ == 0 : parser_->is_done();
  }

  void write_continue() override {
    http::response<http::buffer_body> response(http::status::continue_, 11);
    response.body().more = false;
    http::response_serializer<http::buffer_body> serializer(response);
    beast::error_code error;
    http::write_header(stream_, serializer, error);
  }

  void set_response_header(std::string_view name, std::string_view value) override {
    response_.set(name, value);
  }

  void set_response_status(int status) override { response_.result(status); }

  void write_response_head() override {
    beast::error_code error;
    http::write_header(stream_, *serializer_, error);
  }

  void write_response_body(ByteSpan bytes, bool is_last) override {
    auto& body = response_.body();
    body.data = bytes.empty() ? nullptr : const_cast<std::uint8_t*>(bytes.data());
    body.size = bytes.size();
    body.more = !is_last;
    beast::error_code error;
    http::write(stream_, *serializer_, error);
    BLOCKRELAY_CHECK(!error || error == http::error::need_buffer);
  }

 private:
  /// Some clients end a body with an additional CRLF (RFC 9112, section 2.2).
  void skip_empty_lines() {
    for (;; input_.consume(1)) {
      if (input_.size() == 0) input_.commit(stream_.read_some(input_.prepare(input_.capacity())));
      const char character = *static_cast<const char*>(input_.data().data());
      if (character != '\r' && character != '\n') return;
    }
  }

  std::size_t read_chunked_body(MutableByteSpan output) {
    auto& body = parser_->get().body();
    body.data = output.data();
    body.size = output.size();
    while (body.size == output.size() && !parser_->is_done()) {
      beast::error_code error;
      http::read_some(stream_, input_, *parser_, error);
      check_parser_result(error);
    }
    return output.size() - body.size;
  }

  BlockingStream stream_;
  std::optional<http::request_parser<http::buffer_body>> parser_;
  /// Set for a body of known size, which bypasses the parser.
  std::optional<std::uint64_t> remaining_bytes_ = 0;
  http::response<http::buffer_body> response_;
  std::optional<http::response_serializer<http::buffer_body>> serializer_;
  beast::flat_static_buffer<64 << 10> input_;
};

}  // namespace

bool equals_ignoring_case(std::string_view left, std::string_view right) {
  // In Beast 1.81, iequals reads one byte beyond strings that differ only in case.
  return left.size() == right.size() &&
         (left == right || boost::algorithm::iequals(left, right, std::locale::classic()));
}

std::unique_ptr<HttpConnection> create_server_connection(const UniqueDescriptor& socket,
                                                         std::size_t max_receive_bytes,
                                                         Duration send_timeout) {
  return std::make_unique<BeastConnection>(socket, max_receive_bytes, send_timeout);
}

}  // namespace blockrelay
