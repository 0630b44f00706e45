#include "api/http_connection.h"

#include <fmt/core.h>
#include <sys/socket.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/beast/core/flat_static_buffer.hpp>
#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/parser.hpp>

namespace blockrelay {
namespace {

namespace http = boost::beast::http;

/// Returns the positive result of a socket call, which it repeats after a signal.
std::size_t transfer_bytes(const auto& call_socket) {
  while (true) {
    const ssize_t byte_count = call_socket();
    if (byte_count > 0) return byte_count;
    if (byte_count == 0) throw HttpConnectionError("the connection was closed");
    if (errno == EAGAIN) throw HttpConnectionError("the connection timed out");
    if (errno != EINTR) throw HttpConnectionError(std::generic_category().message(errno));
  }
}

/// A server must also accept a target with a scheme and a host (RFC 9112, section 3.2.2).
std::string_view to_origin_form(std::string_view target) {
  constexpr std::string_view kScheme = "http://";
  if (!equals_ignoring_case(target.substr(0, kScheme.size()), kScheme)) return target;
  const std::size_t path_offset = target.find_first_of("/?", kScheme.size());
  return path_offset == target.npos ? "/" : target.substr(path_offset);
}

class BeastConnection final : public HttpConnection {
 public:
  BeastConnection(const UniqueDescriptor& socket, std::size_t max_receive_bytes)
      : HttpConnection(socket), max_receive_bytes_(max_receive_bytes) {}

  HttpHead read_head() override {
    parser_.emplace();
    parser_->header_limit(kMaxHeadBytes);
    parser_->body_limit(UINT64_MAX);
    while (!parser_->is_header_done()) advance_parser();
    const auto& message = parser_->get();
    HttpHead head{.method = message.method_string(),
                  .target = std::string(to_origin_form(message.target())),
                  .is_http_1_0 = message.version() == 10,
                  .is_keep_alive = parser_->keep_alive()};
    const std::string_view encoding = get_header("Transfer-Encoding");
    if (!encoding.empty() && !equals_ignoring_case(encoding, "chunked")) {
      throw HttpError(400, "malformed_http", "Transfer-Encoding must be chunked or absent");
    }
    if (parser_->content_length() || parser_->is_done()) {
      head.body_bytes = parser_->content_length().value_or(0);
    }
    remaining_bytes_ = head.body_bytes;
    return head;
  }

  std::string_view get_header(std::string_view name) const override { return parser_->get()[name]; }

  std::size_t read_body(MutableByteSpan output) override {
    if (is_body_complete()) return 0;
    if (!remaining_bytes_) return read_chunked_body(output);
    output = output.first(std::min<std::uint64_t>(output.size(), *remaining_bytes_));
    const auto destination = boost::asio::buffer(output.data(), output.size());
    std::size_t byte_count = boost::asio::buffer_copy(destination, input_.data());
    input_.consume(byte_count);
    if (byte_count == 0) byte_count = receive_bytes(destination);
    *remaining_bytes_ -= byte_count;
    return byte_count;
  }

  bool is_body_complete() const override {
    return remaining_bytes_ ? *remaining_bytes_ == 0 : parser_->is_done();
  }

 private:
  std::size_t receive_bytes(boost::asio::mutable_buffer output) {
    const std::size_t max_bytes = std::min(output.size(), max_receive_bytes_);
    return transfer_bytes([&] { return recv(get_socket().get(), output.data(), max_bytes, 0); });
  }

  std::size_t read_chunked_body(MutableByteSpan output) {
    auto& body = parser_->get().body();
    body.data = output.data();
    body.size = output.size();
    while (body.size == output.size() && !parser_->is_done()) advance_parser();
    return output.size() - body.size;
  }

  /// Parses one element of the buffered input, or receives more input.
  void advance_parser() {
    boost::beast::error_code error = http::error::need_more;
    if (input_.size() > 0) input_.consume(parser_->put(input_.data(), error));
    if (!error || error == http::error::need_buffer) return;
    if (error == http::error::header_limit) {
      throw HttpError(431, "headers_too_large",
                      fmt::format("the HTTP headers exceed {} bytes", kMaxHeadBytes));
    }
    if (error != http::error::need_more || input_.size() == input_.capacity()) {
      throw HttpError(400, "malformed_http", "malformed HTTP message: " + error.message());
    }
    input_.commit(receive_bytes(input_.prepare(input_.capacity() - input_.size())));
  }

  const std::size_t max_receive_bytes_;
  std::optional<http::request_parser<http::buffer_body>> parser_;
  /// Set for a body of known size, which bypasses the parser.
  std::optional<std::uint64_t> remaining_bytes_;
  boost::beast::flat_static_buffer<64 << 10> input_;
};

}  // namespace

std::string_view get_http_reason_phrase(int status) {
  return http::obsolete_reason(http::int_to_status(status));
}

bool equals_ignoring_case(std::string_view left, std::string_view right) {
  // In Beast 1.81, iequals reads one byte beyond strings that differ only in case.
  return boost::algorithm::iequals(left, right, std::locale::classic());
}

void HttpConnection::write_parts(std::initializer_list<ByteSpan> parts) {
  std::vector<iovec> vectors;
  for (const ByteSpan part : parts) {
    if (!part.empty()) vectors.push_back({const_cast<std::uint8_t*>(part.data()), part.size()});
  }
  while (!vectors.empty()) {
    const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    std::size_t sent_bytes =
        transfer_bytes([&] { return sendmsg(socket_.get(), &message, MSG_NOSIGNAL); });
    for (iovec& vector : vectors) {
      const std::size_t byte_count = std::min(sent_bytes, vector.iov_len);
      vector = {static_cast<std::uint8_t*>(vector.iov_base) + byte_count,
                vector.iov_len - byte_count};
      sent_bytes -= byte_count;
    }
    std::erase_if(vectors, [](const iovec& vector) { return vector.iov_len == 0; });
  }
}

std::unique_ptr<HttpConnection> create_server_connection(const UniqueDescriptor& socket,
                                                         std::size_t max_receive_bytes) {
  return std::make_unique<BeastConnection>(socket, max_receive_bytes);
}

}  // namespace blockrelay
