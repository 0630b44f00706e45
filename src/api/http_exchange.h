// One request and its response, as a handler sees them.
#pragma once

#include <functional>

#include "api/connection_table.h"
#include "api/http_connection.h"
#include "base/clock.h"

namespace blockrelay {

class HttpExchange {
 public:
  enum class WaitResult { kReadable, kTimeout, kDisconnected };
  /// Whether a response ends after a minute of blocked output.
  enum class StalledReader { kDisconnect, kKeep };

  using Activity = ConnectionTable::Activity;

  /// report_activity gets kStream when a stream begins, and after each write of its body.
  explicit HttpExchange(
      HttpConnection& connection, std::function<void(Activity)> report_activity = [](Activity) {})
      : connection_(connection), report_activity_(std::move(report_activity)) {}

  void read_head() { head_ = connection_.read_head(); }
  const HttpHead& get_head() const { return head_; }
  std::string_view get_header(std::string_view name) const { return connection_.get_header(name); }

  std::optional<std::uint64_t> get_content_length() const { return head_.body_bytes; }
  /// Precedes read_body, and answers `Expect: 100-continue`. Returns an upper bound of the body's
  /// size. Either function throws HttpError 413 as soon as the body is known to exceed max_bytes.
  std::size_t accept_body(std::size_t max_bytes);
  /// Returns the number of bytes read, or 0 at the end. output may be empty only when the result of
  /// accept_body has been read in total.
  std::size_t read_body(MutableByteSpan output);
  /// Follows accept_body. Returns the next max_bytes, or fewer at the end, aligned for any integer.
  SharedBytes read_body_part(std::size_t max_bytes);
  /// Replaces the functions above.
  SharedBytes read_whole_body(std::size_t max_bytes);

  void add_response_header(std::string_view name, std::string_view value);
  void send_response(int status, std::string_view content_type, ByteSpan body);
  /// Starts a response of status 200 whose body follows through write_body. Without body_bytes, it
  /// is a stream.
  void begin_response(std::string_view content_type, std::optional<std::size_t> body_bytes,
                      StalledReader policy = StalledReader::kDisconnect);
  void write_body(ByteSpan bytes);
  /// Lets a stream wait for descriptor. kDisconnected also means that the server is stopping.
  WaitResult wait_until_readable(int descriptor, Duration timeout) const;
  bool is_disconnected() const { return wait_until_readable(-1, 0s) == WaitResult::kDisconnected; }

  /// Between these two calls a new connection may replace this one, which then is_disconnected.
  /// end_wait throws HttpError 503 in that case.
  void begin_wait() { report_activity_(Activity::kWait); }
  void end_wait() { report_activity_(Activity::kRequest); }

  bool has_begun_response() const { return has_begun_response_; }
  /// Ends the response. Returns whether the connection can carry another request.
  bool finish_response();

 private:
  void prepare_response(int status, std::string_view content_type,
                        std::optional<std::size_t> body_bytes);
  void check_body_size(std::uint64_t body_bytes) const;

  HttpConnection& connection_;
  std::function<void(Activity)> report_activity_;
  HttpHead head_;
  std::size_t max_body_bytes_ = 0;
  std::size_t received_body_bytes_ = 0;
  std::string response_headers_;
  bool has_begun_response_ = false;
  bool is_stream_ = false;
  bool is_response_chunked_ = false;
  bool is_keep_alive_ = false;
};

}  // namespace blockrelay
