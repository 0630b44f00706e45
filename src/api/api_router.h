// Authenticates API requests and selects their handlers.
#pragma once

#include "api/api_request.h"
#include "api/http_server.h"

namespace blockrelay {

class ApiRouter final : public HttpHandler {
 public:
  /// relay must outlive this object.
  ApiRouter(Relay& relay, MetricsFormatter format_metrics, std::string token)
      : relay_(relay), format_metrics_(format_metrics), token_(std::move(token)) {}

  void handle_request(HttpExchange& exchange) override;
  void send_error(HttpExchange& exchange, const HttpError& error) override;

 private:
  void check_token(HttpExchange& exchange) const;
  void route_request(HttpExchange& exchange);

  Relay& relay_;
  MetricsFormatter format_metrics_;
  std::string token_;
};

}  // namespace blockrelay
