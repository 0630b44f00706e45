// The server's end of an HTTP/1.1 connection: Beast's parser and serializer on a blocking socket.
#pragma once

#include <optional>
#include <stdexcept>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/file_descriptor.h"

namespace blockrelay {

/// The connection has ended or timed out.
class HttpConnectionError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// A failure that the server reports in its response. code is a string literal.
class HttpError : public std::runtime_error {
 public:
  HttpError(int status, const char* code, const std::string& message)
      : std::runtime_error(message), status(status), code(code) {}

  int status;
  const char* code;
};

/// The start line and the framing of a request.
struct HttpHead {
  std::string method;
  std::string target;
  bool is_http_1_0 = false;
  bool is_keep_alive = false;
  /// Absent if the body is chunked.
  std::optional<std::uint64_t> body_bytes;
};

bool equals_ignoring_case(std::string_view left, std::string_view right);

/// Reads throw HttpError for a malformed request. Reads and writes throw HttpConnectionError.
class HttpConnection {
 public:
  /// Includes the target, which can contain a block header in hex.
  static constexpr std::size_t kMaxHeadBytes = 16 << 10;

  explicit HttpConnection(const UniqueDescriptor& socket) : socket_(socket) {}
  virtual ~HttpConnection() = default;

  /// Starts the next exchange. The previous request's body must be complete.
  virtual HttpHead read_head() = 0;
  /// Returns a field of the current request, or an empty view.
  virtual std::string_view get_header(std::string_view name) const = 0;
  /// Returns the number of bytes written to output, which must not be empty, or 0 at the body's
  /// end. A body of known size goes from the socket to output without a copy.
  virtual std::size_t read_body(MutableByteSpan output) = 0;
  virtual bool is_body_complete() const = 0;

  /// Writes the interim response of status 100.
  virtual void write_continue() = 0;
  /// Content-Length and Transfer-Encoding select the response's framing.
  virtual void set_response_header(std::string_view name, std::string_view value) = 0;
  virtual void set_response_status(int status) = 0;
  virtual void write_response_head() = 0;
  /// Also writes the head, in the same system call, unless it has been written.
  virtual void write_response_body(ByteSpan bytes, bool is_last) = 0;

  const UniqueDescriptor& get_socket() const { return socket_; }

 private:
  const UniqueDescriptor& socket_;
};

/// socket must outlive the result. max_receive_bytes limits each socket read, so that a test can
/// split the input. A write that the socket's own timeout interrupts is repeated until it has made
/// no progress for send_timeout.
std::unique_ptr<HttpConnection> create_server_connection(const UniqueDescriptor& socket,
                                                         std::size_t max_receive_bytes = SIZE_MAX,
                                                         Duration send_timeout = {});

}  // namespace blockrelay
