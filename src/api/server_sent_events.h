// The response of an endpoint that sends server-sent events.
#pragma once

#include "api/http_exchange.h"

namespace blockrelay {

class ServerSentEvents {
 public:
  /// Begins the response. exchange must outlive this object.
  ServerSentEvents(HttpExchange& exchange, HttpExchange::StalledReader policy);

  void send_text(std::string_view text);
  /// Sends comments until descriptor is readable. Returns false if the stream must end, because the
  /// client has disconnected or the server is stopping.
  bool wait_until_readable(int descriptor);

 private:
  static constexpr Duration kCommentInterval = 15s;

  HttpExchange& exchange_;
  TimePoint comment_time_ = std::chrono::steady_clock::now() + kCommentInterval;
};

}  // namespace blockrelay
