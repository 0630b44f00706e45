#include "bridge/rpc_client.h"

#include <fmt/core.h>
#include <sodium/utils.h>

#include <boost/algorithm/string/trim.hpp>

#include "base/whole_file.h"
#include "bridge/conditions.h"
#include "crypto/sha256.h"
#include "net/socket_address.h"

namespace blockrelay {

using nlohmann::json;

std::vector<json> RpcClient::call_batch(std::string_view method,
                                        std::span<const std::string> parameters) {
  json calls = json::array();
  for (const std::string& parameter : parameters)
    calls.push_back({{"method", method}, {"params", json::array({parameter})}});
  std::vector<json> results;
  for (json& reply : send_request(calls)) results.push_back(std::move(reply.at("result")));
  check_range("reply_count", results.size(), parameters.size(), parameters.size());
  return results;
}

json RpcClient::find_header(const std::string& native_id) {
  if (native_id.size() != 2 * sizeof(Hash)) return nullptr;
  return call_optional(RpcError::kNotFound, "getblockheader", json::array({native_id}));
}

bool RpcClient::has_block(const std::string& native_id) {
  const json header = find_header(native_id);
  return !header.is_null() && header.at("nTx") > 0;
}

json RpcClient::find_block_summary(const std::string& native_id) {
  return call_optional(RpcError::kUnavailable, "getblock", json::array({native_id, 1}));
}

Bytes RpcClient::read_block(const std::string& native_id) {
  return parse_hex("block", call_method("getblock", native_id, 0).get_ref<const std::string&>());
}

json RpcClient::call_with_array(std::string_view method, json parameters) {
  json reply = send_request({{"method", method}, {"params", std::move(parameters)}});
  if (const json& error = reply.at("error"); !error.is_null()) {
    throw RpcError(error.at("code").is_number() ? error.at("code").get<int>() : RpcError::kNoAnswer,
                   fmt::format("{}: {}", method, error.value("message", "")));
  }
  return std::move(reply.at("result"));
}

json RpcClient::call_optional(int absent_code, std::string_view method, json parameters) {
  try {
    return call_with_array(method, std::move(parameters));
  } catch (const RpcError& error) {
    if (error.code != absent_code) throw;
    return nullptr;
  }
}

std::string RpcClient::read_credentials() const {
  constexpr int kVariant = sodium_base64_VARIANT_ORIGINAL;
  const std::string credentials = boost::algorithm::trim_copy(read_text_file(options_.cookie_path));
  std::vector<char> encoded(sodium_base64_encoded_len(credentials.size(), kVariant));
  return sodium_bin2base64(encoded.data(), encoded.size(), to_byte_span(credentials).data(),
                           credentials.size(), kVariant);
}

json RpcClient::send_request(const json& request) {
  // Validating a large block can take minutes.
  constexpr Duration kRpcTimeout = 600s;
  if (!endpoint_) {
    const SocketAddress address = resolve_host(options_.address).front();
    endpoint_ = {.ip_address = format_ip_address(address.ip_address),
                 .port = address.port,
                 .token_scheme = "Basic"};
  }
  endpoint_->token = read_credentials();
  const std::string body = request.dump();
  const HttpResponse response = client_.wait_for_response(
      {.endpoint = *endpoint_,
       .method = "POST",
       .target = "/",
       .timeout = kRpcTimeout,
       .build_body = [&] { return SharedBytes{.bytes = to_byte_span(body)}; }});
  if (response.status == 401 && endpoint_->token == read_credentials())
    throw CredentialsError("the node refuses the credentials in " + options_.cookie_path);
  if (response.status == RpcError::kRequestTooLarge) {
    throw RpcError(RpcError::kRequestTooLarge,
                   fmt::format("the node refuses a request of {} bytes", body.size()));
  }
  json reply = json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  if (response.status != 0 && reply.type() == request.type()) return reply;
  endpoint_.reset();
  throw RpcError(RpcError::kNoAnswer, fmt::format("the node did not answer: status={} body={}",
                                                  response.status, quote_text(response.body)));
}

}  // namespace blockrelay
