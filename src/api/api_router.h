// Authenticates API requests and selects their handlers.
#pragma once

#include "api/api_request.h"
#include "api/draft_seals.h"
#include "api/http_server.h"

namespace blockrelay {

struct ApiCredentials {
  std::string token;
  /// Permits only GET and HEAD.
  std::optional<std::string> read_only_token;
  /// A request with a different Blockrelay-Directory-Id was meant for another node.
  std::string directory_id;
};

class ApiRouter final : public HttpHandler {
 public:
  /// relay must outlive this object.
  ApiRouter(Relay& relay, MetricsFormatter format_metrics, ApiCredentials credentials)
      : relay_(relay), format_metrics_(format_metrics), credentials_(std::move(credentials)) {}

  AccessLevel authenticate_request(const HttpExchange& exchange) const override;
  void handle_request(HttpExchange& exchange, AccessLevel level) override;
  void send_error(HttpExchange& exchange, const HttpError& error) override;

 private:
  void check_directory_id(const HttpExchange& exchange) const;
  void check_access(HttpExchange& exchange, AccessLevel level) const;
  void route_request(HttpExchange& exchange);

  Relay& relay_;
  MetricsFormatter format_metrics_;
  ApiCredentials credentials_;
  std::mutex large_read_mutex_;
  DraftSeals draft_seals_{relay_};
};

}  // namespace blockrelay
