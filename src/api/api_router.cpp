#include "api/api_router.h"

#include <fmt/core.h>
#include <sodium/utils.h>

#include "api/handlers.h"
#include "pool/handle_list.h"
#include "runtime/relay.h"

namespace blockrelay {
namespace {

struct ApiRoute {
  std::string_view method;
  /// An asterisk matches one path segment.
  std::string_view pattern;
  void (*handler)(ApiRequest&);
  std::vector<std::string_view> parameter_names;
};

const ApiRoute kApiRoutes[] = {
    {"POST", "/v1/transactions", handle_add_transactions, {"format", "pool_epoch"}},
    {"POST", "/v1/transactions/remove", handle_remove_transactions, {"format", "pool_epoch"}},
    {"POST",
     "/v1/blocks",
     handle_publish_block,
     {"parent", "extra", "producer_key", "header", "signature", "draft", "prefix_count", "format",
      "pool_epoch"}},
    {"POST", "/v1/drafts", handle_create_draft, {"height", "producer_key", "signature"}},
    {"POST",
     "/v1/drafts/*/transactions",
     handle_append_to_draft,
     {"first_index", "format", "pool_epoch"}},
    {"GET",
     "/v1/drafts/*/transactions",
     handle_get_draft_transactions,
     {"first_index", "count", "format"}},
    {"DELETE", "/v1/drafts/*", handle_delete_draft},
    {"GET", "/v1/blocks", handle_list_blocks, {"height", "extra", "after"}},
    {"GET", "/v1/blocks/*", handle_get_block, {"wait_s"}},
    {"GET",
     "/v1/blocks/*/transactions",
     handle_get_block_transactions,
     {"wait_s", "first_index", "count", "format"}},
    {"GET", "/v1/events", handle_stream_events, {"from_height"}},
    {"GET", "/v1/hints", handle_stream_hints},
    {"GET", "/v1/pending-blocks", handle_list_pending_blocks, {"height"}},
    {"GET", "/v1/side-blocks", handle_list_side_blocks, {"after"}},
    {"PUT", "/v1/head", handle_set_head},
    {"POST", "/v1/blocks/*/reject", handle_reject_block},
    {"DELETE", "/v1/blocks/*/reject", handle_undo_rejection},
    {"POST", "/v1/prune", handle_prune_blocks},
    {"POST", "/v1/prune/undo", handle_undo_prune},
    {"GET", "/v1/status", handle_get_status},
    {"GET", "/v1/diagnostics", handle_get_diagnostics},
    {"GET", "/v1/peers", handle_list_peers},
    {"POST", "/v1/peers", handle_add_peer},
    {"DELETE", "/v1/peers/*", handle_remove_peer},
    {"GET", "/v1/producers", handle_get_producers, {"after"}},
    {"PUT", "/v1/producers", handle_set_producers},
    {"PATCH", "/v1/producers", handle_change_producers},
    {"GET", "/livez", handle_get_liveness},
    {"GET", "/readyz", handle_get_readiness},
    {"GET", "/metrics", handle_get_metrics},
};

/// Returns the segment that matches the wildcard, which is empty if pattern has none.
std::optional<std::string_view> match_route_pattern(std::string_view pattern,
                                                    std::string_view path) {
  const std::size_t wildcard_index = pattern.find('*');
  if (path.substr(0, wildcard_index) != pattern.substr(0, wildcard_index)) return std::nullopt;
  if (wildcard_index == pattern.npos) return "";
  path.remove_prefix(wildcard_index);
  const std::string_view segment = path.substr(0, path.find('/'));
  if (path.substr(segment.size()) != pattern.substr(wildcard_index + 1)) return std::nullopt;
  return segment;
}

HttpError make_unavailable_error(const BlockUnavailableError& error) {
  using enum BlockUnavailableError::Reason;
  if (error.reason == kPending) return {503, "not_held", error.what()};
  if (error.reason == kCatchingUp) return {503, "catching_up", error.what()};
  if (error.reason == kPruned) return {410, "block_pruned", error.what()};
  if (error.reason == kRejected) return {410, "block_rejected", error.what()};
  if (error.reason == kDamaged) return {503, "block_damaged", error.what()};
  return {404, "block_not_found", error.what()};
}

}  // namespace

void ApiRouter::handle_request(HttpExchange& exchange, AccessLevel level) {
  check_directory_id(exchange);
  if (exchange.get_head().target.starts_with("/v1")) check_access(exchange, level);
  try {
    route_request(exchange);
  } catch (const UnknownHandleError& error) {
    send_json_error(exchange, {409, "unknown_handle", error.what()},
                    {{"handles", JsonArray(error.handles.begin(), error.handles.end())}});
  } catch (const ConflictError& error) {
    throw HttpError(409, "conflict", error.what());
  } catch (const UnknownDraftError& error) {
    throw HttpError(404, "draft_not_found", error.what());
  } catch (const BlockUnavailableError& error) {
    throw make_unavailable_error(error);
  } catch (const OverloadError& error) {
    throw HttpError(503, "overloaded", error.what());
  } catch (const StorageError& error) {
    throw HttpError(503, "storage_failure", error.what());
  }
}

void ApiRouter::send_error(HttpExchange& exchange, const HttpError& error) {
  if (error.status == 503) exchange.add_response_header("Retry-After", "1");
  send_json_error(exchange, error);
}

AccessLevel ApiRouter::authenticate_request(const HttpExchange& exchange) const {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view field = exchange.get_header("Authorization");
  if (!equals_ignoring_case(field.substr(0, kScheme.size()), kScheme)) return AccessLevel::kNone;
  const std::string_view token =
      field.substr(std::min(field.size(), field.find_first_not_of(' ', kScheme.size())));
  const auto matches_token = [&](std::string_view expected) {
    return token.size() == expected.size() &&
           sodium_memcmp(token.data(), expected.data(), token.size()) == 0;
  };
  if (matches_token(credentials_.token)) return AccessLevel::kFull;
  const std::optional<std::string>& other_token = credentials_.read_only_token;
  return other_token && matches_token(*other_token) ? AccessLevel::kReadOnly : AccessLevel::kNone;
}

void ApiRouter::check_directory_id(const HttpExchange& exchange) const {
  const std::string_view directory_id = exchange.get_header("Blockrelay-Directory-Id");
  if (!directory_id.empty() && directory_id != credentials_.directory_id) {
    throw HttpError(421, "wrong_node",
                    "the node at this address runs in another data directory; the addresses.json "
                    "that names it is a copy, or was left by a crash");
  }
}

void ApiRouter::check_access(HttpExchange& exchange, AccessLevel level) const {
  if (level == AccessLevel::kNone) {
    exchange.add_response_header("WWW-Authenticate", "Bearer");
    throw HttpError(401, "unauthorized",
                    "the Authorization header must be `Bearer` and the contents of api.token");
  }
  const std::string& method = exchange.get_head().method;
  if (level == AccessLevel::kReadOnly && method != "GET" && method != "HEAD") {
    throw HttpError(
        403, "read_only_token",
        fmt::format("method={} needs api.token; this token is read-only", quote_text(method)));
  }
}

void ApiRouter::route_request(HttpExchange& exchange) {
  const std::string_view method = exchange.get_head().method;
  const std::string_view target = exchange.get_head().target;
  const std::string_view path = target.substr(0, target.find('?'));
  const std::string_view query = target.substr(std::min(target.size(), path.size() + 1));
  std::string allowed_methods;
  for (const ApiRoute& route : kApiRoutes) {
    const auto path_parameter = match_route_pattern(route.pattern, path);
    if (!path_parameter) continue;
    if (route.method == (method == "HEAD" ? "GET" : method)) {
      ApiRequest request{relay_,
                         format_metrics_,
                         large_read_mutex_,
                         draft_seals_,
                         exchange,
                         *path_parameter,
                         parse_query(query, route.parameter_names)};
      return route.handler(request);
    }
    allowed_methods.append(allowed_methods.empty() ? "" : ", ").append(route.method);
    if (route.method == "GET") allowed_methods += ", HEAD";
  }
  if (allowed_methods.empty()) {
    throw HttpError(404, "unknown_path", fmt::format("path={} does not exist", quote_text(path)));
  }
  exchange.add_response_header("Allow", allowed_methods);
  throw HttpError(405, "method_not_allowed",
                  fmt::format("method={} is not one of {}", quote_text(method), allowed_methods));
}

}  // namespace blockrelay
