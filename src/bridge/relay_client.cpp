#include "bridge/relay_client.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "bridge/conditions.h"

namespace blockrelay {
namespace {

using nlohmann::json;

RelayBlock parse_relay_block(const json& block) {
  return {block.at("block_id"),
          block.at("parent_id"),
          block.at("height"),
          block.at("extra"),
          block.at("delivered"),
          fmt::format("header={}&signature={}", block.value("header", ""),
                      block.value("signature", ""))};
}

}  // namespace

void RelayClient::stream_response(const ApiCall& call,
                                  const std::function<void(std::string_view)>& handle_part) const {
  try {
    NodeApiClient(location_).stream_response(call, handle_part);
  } catch (const ApiResponseError& error) {
    if (error.http_status == 401 || error.http_status == 403) throw CredentialsError(error.what());
    throw;
  }
}

std::string RelayClient::request_bytes(const ApiCall& call) const {
  std::string body;
  stream_response(call, [&](std::string_view part) { body += part; });
  return body;
}

json RelayClient::request_json(const ApiCall& call) const {
  return json::parse(request_bytes(call));
}

RelayStatus RelayClient::get_status() const {
  const json status = request_json({.target = "/v1/status"});
  const auto get_id = [&](const char* key) {
    return status.at(key).is_null() ? std::string() : status.at(key).get<std::string>();
  };
  const auto has_warning = [&](const char* kind) {
    return std::ranges::any_of(status.at("warnings"),
                               [&](const json& warning) { return warning.at("kind") == kind; });
  };
  return {get_id("chain_id"),
          status.at("pool_epoch"),
          get_id("tip_id"),
          get_id("head_id"),
          get_id("finalized_id"),
          status.at("tip_height"),
          status.at("head_height"),
          status.at("finalized_height"),
          status.at("prune_height"),
          status.at("held_block_count"),
          status.at("undelivered_block_count"),
          status.at("missing_block_count"),
          status.at("ready"),
          has_warning("excessive_prune"),
          has_warning("chain_gap")};
}

std::vector<RelayBlock> RelayClient::list_blocks(std::uint64_t height) const {
  std::vector<RelayBlock> blocks;
  try {
    const json list = request_json({.target = fmt::format("/v1/blocks?height={}", height)});
    for (const json& block : list.at("blocks")) blocks.push_back(parse_relay_block(block));
  } catch (const ApiResponseError& error) {
    if (error.code != "catching_up") throw;
  }
  return blocks;
}

std::vector<RelayBlock> RelayClient::list_delivered_blocks(std::uint64_t height) const {
  std::vector<RelayBlock> blocks = list_blocks(height);
  std::erase_if(blocks, [](const RelayBlock& block) { return !block.is_delivered; });
  return blocks;
}

std::vector<RelayBlock> RelayClient::list_pending_blocks(std::uint64_t height) const {
  std::vector<RelayBlock> blocks;
  const json list = request_json({.target = fmt::format("/v1/pending-blocks?height={}", height)});
  for (const json& block : list.at("blocks")) blocks.push_back(parse_relay_block(block));
  return blocks;
}

std::vector<RelayBlock> RelayClient::list_side_blocks() const {
  std::vector<RelayBlock> blocks;
  for (json cursor = "0"; !cursor.is_null();) {
    const json page =
        request_json({.target = "/v1/side-blocks?after=" + cursor.get<std::string>()});
    for (const json& block : page.at("blocks")) blocks.push_back(parse_relay_block(block));
    cursor = page.at("next_cursor");
  }
  return blocks;
}

std::optional<RelayBlock> RelayClient::find_block(const std::string& block_id,
                                                  std::uint64_t height) const {
  for (RelayBlock& block : list_blocks(height)) {
    if (block.block_id == block_id) return std::move(block);
  }
  return std::nullopt;
}

std::string RelayClient::find_read_error(const std::string& block_id) const {
  try {
    request_bytes({.target = "/v1/blocks/" + block_id});
    return {};
  } catch (const ApiResponseError& error) {
    return error.code;
  }
}

std::string RelayClient::read_transaction_list(const std::string& block_id,
                                               std::string_view query) const {
  return request_bytes({.target = fmt::format("/v1/blocks/{}/transactions{}", block_id, query)});
}

RelayBlock RelayClient::publish_block(const std::string& parent_id,
                                      const NativeBlock& block) const {
  const std::string target =
      fmt::format("/v1/blocks?parent={}&extra={}", parent_id, compute_native_id(block.header));
  // This process never reuses a handle, so in any epoch a handle is either correct or unknown.
  try {
    return parse_relay_block(
        request_json({"POST", target + "&format=handles&pool_epoch=" + get_status().pool_epoch,
                      block.build_handle_list()}));
  } catch (const ApiResponseError& error) {
    if (error.code != "unknown_handle" && error.code != "stale_pool_epoch") throw;
  }
  return parse_relay_block(request_json({"POST", target, block.build_transaction_list()}));
}

void RelayClient::import_block(const RelayBlock& block, const NativeBlock& contents) const {
  request_bytes({"POST", "/v1/blocks?" + block.import_query, contents.build_transaction_list()});
}

void RelayClient::reject_block(const std::string& block_id) const {
  request_bytes({"POST", "/v1/blocks/" + block_id + "/reject"});
}

bool RelayClient::try_set_head(const std::string& block_id) const {
  return try_decision("PUT", "/v1/head", {{"head_id", block_id}});
}

bool RelayClient::try_undo_rejection(const std::string& block_id) const {
  return try_decision("DELETE", "/v1/blocks/" + block_id + "/reject", nullptr);
}

bool RelayClient::try_prune(std::uint64_t below_height) const {
  return try_decision("POST", "/v1/prune", {{"below_height", below_height}});
}

bool RelayClient::try_undo_prune(std::uint64_t from_height) const {
  return try_decision("POST", "/v1/prune/undo", {{"from_height", from_height}});
}

bool RelayClient::try_decision(const std::string& method, const std::string& target,
                               const json& body) const {
  try {
    request_bytes({method, target, to_byte_span(body.is_null() ? "" : body.dump())});
    return true;
  } catch (const ApiResponseError& error) {
    if (error.code != "conflict") throw;
    return false;
  }
}

}  // namespace blockrelay
