// A client of Bitcoin's JSON-RPC interface.
#pragma once

#include <nlohmann/json.hpp>

#include "client/http_client.h"
#include "peers/peer_address.h"

namespace blockrelay {

struct RpcOptions {
  HostPort address;
  /// Has USER:PASSWORD. It is read for each call, because the node rewrites it at each startup.
  std::string cookie_path;
};

class RpcError : public std::runtime_error {
 public:
  enum Code {
    kUnavailable = -1,  ///< getblock reports pruned data with this code.
    kNotFound = -5,
    kDecodeFailed = -22,
    kVerifyFailed = -25,
    kNoAnswer = 0,
    kRequestTooLarge = 413,
  };

  RpcError(int code, const std::string& message) : std::runtime_error(message), code(code) {}

  int code;
};

/// The functions throw RpcError and CredentialsError. Thread safety: one thread.
class RpcClient {
 public:
  explicit RpcClient(RpcOptions options) : options_(std::move(options)) {}

  template <typename... Parameters>
  nlohmann::json call_method(std::string_view method, const Parameters&... parameters) {
    nlohmann::json array = nlohmann::json::array();
    (array.push_back(parameters), ...);
    return call_with_array(method, std::move(array));
  }
  /// Calls method with each parameter. Returns the results in order, with null for each failure.
  std::vector<nlohmann::json> call_batch(std::string_view method,
                                         std::span<const std::string> parameters);

  std::string get_best_id() { return call_method("getbestblockhash"); }
  std::string get_block_id(std::uint64_t height) { return call_method("getblockhash", height); }
  /// Returns null if the node lacks the header. native_id may be any relay block's extra.
  nlohmann::json find_header(const std::string& native_id);
  /// Returns true if the node has received the block's transactions.
  bool has_block(const std::string& native_id);
  /// Returns the decoded fields of a received block, or null if the node has pruned it.
  nlohmann::json find_block_summary(const std::string& native_id);
  Bytes read_block(const std::string& native_id);

 private:
  nlohmann::json call_with_array(std::string_view method, nlohmann::json parameters);
  nlohmann::json call_optional(int absent_code, std::string_view method, nlohmann::json parameters);
  nlohmann::json send_request(const nlohmann::json& request);
  std::string read_credentials() const;

  RpcOptions options_;
  /// Resolved again after a failure.
  std::optional<ApiEndpoint> endpoint_;
  HttpClient client_{/*thread_count=*/1};
};

}  // namespace blockrelay
