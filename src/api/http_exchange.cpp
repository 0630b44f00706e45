#include "api/http_exchange.h"

#include <fmt/core.h>
#include <poll.h>

#include <ctime>

#include "base/page_buffer.h"
#include "net/socket.h"

namespace blockrelay {
namespace {

constexpr std::uint64_t kMinBufferedBodyBytes = 1 << 20, kMaxBufferedBodyBytes = 16 << 20;

/// With a small buffer, the client and this thread alternate, and each turn waits for a busy core.
/// Linux keeps the buffer that it has enlarged for a low-water mark. SO_RCVBUF has a much lower
/// limit, and would end the automatic sizing.
void grow_receive_buffer(const UniqueDescriptor& socket, std::uint64_t body_bytes) {
  if (try_set_socket_option(socket, SOL_SOCKET, SO_RCVLOWAT,
                            static_cast<int>(std::min(body_bytes, kMaxBufferedBodyBytes))))
    set_socket_option(socket, SOL_SOCKET, SO_RCVLOWAT, 1);
}

std::string format_current_http_date() {
  const std::time_t now = std::time(nullptr);
  std::tm fields;
  char text[32];
  return {text, std::strftime(text, sizeof text, "%a, %d %b %Y %T GMT", gmtime_r(&now, &fields))};
}

}  // namespace

void HttpExchange::check_body_size(std::uint64_t body_bytes) const {
  if (body_bytes <= max_body_bytes_) return;
  throw HttpError(
      413, "body_too_large",
      fmt::format("body_bytes={} exceeds the limit of {}", body_bytes, max_body_bytes_));
}

std::size_t HttpExchange::accept_body(std::size_t max_bytes) {
  max_body_bytes_ = max_bytes;
  check_body_size(head_.body_bytes.value_or(0));
  if (head_.body_bytes > kMinBufferedBodyBytes)
    grow_receive_buffer(connection_.get_socket(), *head_.body_bytes);
  if (!head_.is_http_1_0 && equals_ignoring_case(get_header("Expect"), "100-continue")) {
    connection_.write_continue();
  }
  return head_.body_bytes.value_or(max_bytes);
}

std::size_t HttpExchange::read_body(MutableByteSpan output) {
  std::array<std::uint8_t, 1> excess;
  const std::size_t byte_count = connection_.read_body(output.empty() ? excess : output);
  check_body_size(received_body_bytes_ += byte_count);
  return byte_count;
}

SharedBytes HttpExchange::read_body_part(std::size_t max_bytes) {
  // A mapping costs two system calls, but becomes resident only as the body arrives.
  constexpr std::size_t kMaxHeapBytes = 128 << 10;
  const auto read_bytes = [this](MutableByteSpan output) {
    return output.empty() ? 0 : read_body(output);
  };
  if (max_bytes > kMaxHeapBytes) return read_into_pages(max_bytes, read_bytes);
  Bytes part(max_bytes);
  std::size_t part_bytes = 0;
  while (const std::size_t byte_count = read_bytes(MutableByteSpan(part).subspan(part_bytes)))
    part_bytes += byte_count;
  part.resize(part_bytes);
  return share_bytes(std::move(part));
}

SharedBytes HttpExchange::read_whole_body(std::size_t max_bytes) {
  SharedBytes body = read_body_part(accept_body(max_bytes));
  read_body({});  // Reads the end of a chunked body, or throws if more follows.
  return body;
}

void HttpExchange::add_response_header(std::string_view name, std::string_view value) {
  connection_.set_response_header(name, value);
}

void HttpExchange::prepare_response(int status, std::string_view content_type,
                                    std::optional<std::size_t> body_bytes) {
  has_begun_response_ = true;
  is_keep_alive_ = head_.is_keep_alive && body_bytes && connection_.is_body_complete();
  is_response_chunked_ = !body_bytes && !head_.is_http_1_0 && head_.method != "HEAD";
  connection_.set_response_status(status);
  add_response_header("Date", format_current_http_date());
  add_response_header("Content-Type", content_type);
  if (body_bytes) add_response_header("Content-Length", std::to_string(*body_bytes));
  if (is_response_chunked_) add_response_header("Transfer-Encoding", "chunked");
  add_response_header("Connection", is_keep_alive_ ? "keep-alive" : "close");
}

void HttpExchange::send_response(int status, std::string_view content_type, ByteSpan body) {
  prepare_response(status, content_type, body.size());
  if (head_.method == "HEAD") return connection_.write_response_head();
  connection_.write_response_body(body, /*is_last=*/true);
}

void HttpExchange::begin_response(std::string_view content_type,
                                  std::optional<std::size_t> body_bytes, StalledReader policy) {
  if (policy == StalledReader::kKeep)
    set_socket_option(connection_.get_socket(), SOL_SOCKET, SO_SNDTIMEO, timeval{});
  is_stream_ = !body_bytes;
  if (is_stream_) report_activity_(Activity::kStream);
  prepare_response(200, content_type, body_bytes);
  connection_.write_response_head();
}

void HttpExchange::write_body(ByteSpan bytes) {
  if (bytes.empty() || head_.method == "HEAD") return;
  connection_.write_response_body(bytes, /*is_last=*/false);
  if (is_stream_) report_activity_(Activity::kStream);
}

HttpExchange::WaitResult HttpExchange::wait_until_readable(int descriptor, Duration timeout) const {
  pollfd requests[] = {{connection_.get_socket().get(), POLLRDHUP}, {descriptor, POLLIN}};
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(timeout);
  poll(requests, std::size(requests), std::max(timeout_ms, 0ms).count());
  if (requests[0].revents != 0) return WaitResult::kDisconnected;
  return requests[1].revents != 0 ? WaitResult::kReadable : WaitResult::kTimeout;
}

bool HttpExchange::finish_response() {
  if (is_response_chunked_) connection_.write_response_body({}, /*is_last=*/true);
  return is_keep_alive_;
}

}  // namespace blockrelay
