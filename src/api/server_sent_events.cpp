#include "api/server_sent_events.h"

namespace blockrelay {

ServerSentEvents::ServerSentEvents(HttpExchange& exchange, HttpExchange::StalledReader policy)
    : exchange_(exchange) {
  exchange.add_response_header("Cache-Control", "no-store");
  exchange.add_response_header("X-Accel-Buffering", "no");  // Or nginx delays the events.
  exchange.begin_response("text/event-stream", std::nullopt, policy);
}

void ServerSentEvents::send_text(std::string_view text) {
  if (text.empty()) return;
  exchange_.write_body(to_byte_span(text));
  comment_time_ = std::chrono::steady_clock::now() + kCommentInterval;
}

bool ServerSentEvents::wait_until_readable(int descriptor) {
  using enum HttpExchange::WaitResult;
  HttpExchange::WaitResult result = kTimeout;
  while (result == kTimeout) {
    const TimePoint now = std::chrono::steady_clock::now();
    if (now >= comment_time_) send_text(": keepalive\n\n");
    result = exchange_.wait_until_readable(descriptor, comment_time_ - now);
  }
  return result == kReadable;
}

}  // namespace blockrelay
