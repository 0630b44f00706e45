#include "testnet/runner/api_responses.h"

#include <charconv>
#include <nlohmann/json.hpp>

namespace blockrelay::testnet {
namespace {

BlockId read_block_id(const nlohmann::json& object, const char* key) {
  return parse_hex_array<sizeof(BlockId)>(key, object.at(key).get<std::string>());
}

/// The JSON library would convert a negative or fractional number without an error.
std::uint64_t read_unsigned(const nlohmann::json& object, const std::string& key) {
  const auto& value = object.at(key);
  if (!value.is_number_unsigned()) {
    throw InputError(key + "=" + quote_text(value.dump()) + " is not an unsigned integer");
  }
  return value;
}

/// Returns the value times factor. The sum of two results cannot overflow.
Duration read_milliseconds(const nlohmann::json& object, const std::string& key,
                           double factor = 1) {
  constexpr double kMaxSeconds = 4e9;
  const double seconds = object.at(key).get<double>() / 1e3 * factor;
  if (std::abs(seconds) > kMaxSeconds) {
    throw InputError(quote_text(key) + "=" + object.at(key).dump() + " overflows a duration");
  }
  return from_seconds(seconds);
}

/// The node's monotonic clock is the harness's, since they share a host.
BlockTrace read_block_trace(const nlohmann::json& block) {
  BlockTrace trace{.block_id = read_block_id(block, "block_id"),
                   .fetched_transaction_count = read_unsigned(block, "fetched_transaction_count")};
  const TimePoint start_time(read_milliseconds(block, "started_at_monotonic_ms"));
  trace.stage_times["header"] = start_time;
  const auto& stages = block.at("stage_ms");
  for (const auto& [name, offset] : stages.items()) {
    if (offset.is_number()) trace.stage_times[name] = start_time + read_milliseconds(stages, name);
  }
  return trace;
}

}  // namespace

std::uint16_t parse_bound_port(std::string_view json, const std::string& key) {
  const std::string address = nlohmann::json::parse(json).at(key);
  const char* const end = address.data() + address.size();
  std::uint16_t port = 0;
  const auto result = std::from_chars(address.data() + (address.rfind(':') + 1), end, port);
  if (result.ec != std::errc() || result.ptr != end) {
    throw InputError(key + "=" + quote_text(address) + " does not end with a port");
  }
  return port;
}

std::size_t parse_peer_count(std::string_view json) {
  return read_unsigned(nlohmann::json::parse(json), "peer_count");
}

std::string parse_pool_epoch(std::string_view json) {
  return nlohmann::json::parse(json).at("pool_epoch");
}

std::vector<NodeIndex> parse_peer_list(std::string_view json, const NodeIndexById& node_indexes) {
  const auto object = nlohmann::json::parse(json);
  std::vector<NodeIndex> peers;
  for (const auto& peer : object.at("peers"))
    peers.push_back(node_indexes.at(peer.at("node_id").get<std::string>()));
  return peers;
}

DraftReply parse_draft_reply(const Reply& reply, std::string_view json) {
  if (!reply.is_success()) return {reply};
  const auto object = nlohmann::json::parse(json);
  return {reply, object.value("draft_id", ""),
          object.contains("transaction_count") ? read_unsigned(object, "transaction_count") : 0};
}

SignedHeader parse_block_object(std::string_view json) {
  const auto object = nlohmann::json::parse(json);
  SignedHeader header = parse_signed_header(
      parse_hex("header", object.at("header").get<std::string>()),
      parse_hex_array<sizeof(Signature)>("signature", object.at("signature").get<std::string>()));
  if (header.block_id != read_block_id(object, "block_id")) {
    throw InputError("block_id=" + object.at("block_id").dump() + " is not the hash of header");
  }
  return header;
}

NodeStatistics parse_diagnostics(std::string_view json, const NodeIndexById& node_indexes) {
  const auto object = nlohmann::json::parse(json);
  NodeStatistics statistics{
      .simd_kernel = object.at("simd_kernel"),
      .sent_symbol_count = read_unsigned(object.at("counters"), "sent_symbol_count"),
      .estimated_uplink_rate = from_mbps(object.at("uplink_mbps"))};
  if (statistics.sent_symbol_count > 0) {
    statistics.uplink_queue_time =
        read_milliseconds(object, "mean_uplink_queue_ms", statistics.sent_symbol_count);
  }
  for (const auto& block : object.at("blocks"))
    statistics.blocks.push_back(read_block_trace(block));
  for (const auto& bucket : object.at("hop_delay").at("buckets")) {
    statistics.hop_delays[read_milliseconds(bucket, "upper_bound_ms")] =
        read_unsigned(bucket, "count");
  }
  for (const auto& node_id : object.at("bans")) {
    const auto entry = node_indexes.find(node_id.get<std::string>());
    if (entry == node_indexes.end())
      throw InputError("bans has the unknown node " + node_id.dump());
    statistics.banned_peers.push_back(entry->second);
  }
  for (const auto& [name, value] : object.at("counters").items()) {
    if (value.is_number()) statistics.counters[name] = value;
  }
  return statistics;
}

std::vector<NodeEvent> EventStreamParser::parse_data(std::string_view data) {
  std::vector<NodeEvent> events;
  for (const ServerSentEvent& event : parser_.parse_part(data)) {
    const auto object = nlohmann::json::parse(std::string_view(event.data));
    events.push_back(
        {.type = event.type,
         .id = event.id,
         .block_id = read_block_id(object, "block_id"),
         .parent_id = read_block_id(object, "parent_id"),
         .height = read_unsigned(object, event.type == "pruned" ? "below_height" : "height")});
  }
  return events;
}

}  // namespace blockrelay::testnet
