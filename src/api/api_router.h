// Authenticates API requests and selects their handlers.
#pragma once

#include "api/http_server.h"

namespace blockrelay {

class Node;

class ApiRouter final : public HttpHandler {
 public:
  /// node must outlive this object.
  ApiRouter(Node& node, std::string token) : node_(node), token_(std::move(token)) {}

  void handle_request(HttpExchange& exchange) override;
  void send_error(HttpExchange& exchange, const HttpError& error) override;

 private:
  void check_token(HttpExchange& exchange) const;
  void route_request(HttpExchange& exchange);

  Node& node_;
  std::string token_;
};

}  // namespace blockrelay
