#include "testnet/runner/api_responses.h"

#include <nlohmann/json.hpp>

namespace blockrelay::testnet {
namespace {

BlockId read_block_id(const nlohmann::json& object, const char* key) {
  return parse_hex_array<sizeof(BlockId)>(key, object.at(key).get<std::string>());
}

Duration read_milliseconds(const nlohmann::json& number) {
  return from_seconds(number.get<double>() / 1e3);
}

/// The node's monotonic clock is the harness's, since they share a host.
BlockTrace read_block_trace(const nlohmann::json& block) {
  BlockTrace trace{.block_id = read_block_id(block, "block_id"),
                   .fetched_transaction_count = block.at("fetched_transaction_count")};
  const TimePoint start_time(read_milliseconds(block.at("started_at_monotonic_ms")));
  for (const auto& [name, offset] : block.at("stage_ms").items()) {
    if (offset.is_number()) trace.stage_times[name] = start_time + read_milliseconds(offset);
  }
  return trace;
}

}  // namespace

std::uint16_t parse_api_port(std::string_view json) {
  const std::string address = nlohmann::json::parse(json).at("api_listen");
  return std::stoul(address.substr(address.rfind(':') + 1));
}

std::size_t parse_peer_count(std::string_view json) {
  return nlohmann::json::parse(json).at("peer_count");
}

SignedHeader parse_block_object(std::string_view json) {
  const auto object = nlohmann::json::parse(json);
  const Bytes bytes = parse_hex(
      "header", object.at("header").get<std::string>() + object.at("signature").get<std::string>());
  WireReader reader(bytes);
  SignedHeader header = read_signed_header(reader);
  reader.expect_end();
  if (header.block_id != read_block_id(object, "block_id")) {
    throw InputError("block_id=" + object.at("block_id").dump() + " is not the hash of header");
  }
  return header;
}

NodeStatistics parse_diagnostics(std::string_view json, const NodeIndexById& node_indexes) {
  const auto object = nlohmann::json::parse(json);
  NodeStatistics statistics{.simd_kernel = object.at("simd_kernel"),
                            .sent_symbol_count = object.at("counters").at("sent_symbol_count"),
                            .estimated_uplink_rate = from_mbps(object.at("uplink_mbps"))};
  if (statistics.sent_symbol_count > 0) {
    statistics.uplink_queue_time =
        read_milliseconds(object.at("mean_uplink_queue_ms")) * statistics.sent_symbol_count;
  }
  for (const auto& block : object.at("blocks"))
    statistics.blocks.push_back(read_block_trace(block));
  for (const auto& bucket : object.at("hop_delay").at("buckets")) {
    statistics.hop_delays[read_milliseconds(bucket.at("upper_bound_ms"))] = bucket.at("count");
  }
  for (const auto& node_id : object.at("bans")) {
    statistics.banned_peers.push_back(node_indexes.at(node_id));
  }
  for (const auto& [name, value] : object.at("counters").items()) {
    if (value.is_number()) statistics.counters[name] = value;
  }
  return statistics;
}

std::vector<NodeEvent> EventStreamParser::parse_data(std::string_view data) {
  std::vector<NodeEvent> events;
  for (const char character : data) {
    if (character == '\n') {
      parse_line(partial_line_, events);
      partial_line_.clear();
    } else if (character != '\r') {
      partial_line_ += character;
    }
  }
  return events;
}

void EventStreamParser::parse_line(std::string_view line, std::vector<NodeEvent>& events) {
  if (line.empty() && !event_data_.empty()) {
    const auto object = nlohmann::json::parse(std::string_view(event_data_));
    event_.block_id = read_block_id(object, "block_id");
    event_.parent_id = read_block_id(object, "parent_id");
    event_.height = object.at("height");
    events.push_back(std::exchange(event_, {}));
    event_data_.clear();
  }
  const std::string_view name = line.substr(0, line.find(':'));
  std::string_view value = line.substr(std::min(name.size() + 1, line.size()));
  if (value.starts_with(' ')) value.remove_prefix(1);
  if (name == "event") event_.type = value;
  if (name == "id") event_.id = value;
  if (name == "data") event_data_.append(value).append("\n");
}

}  // namespace blockrelay::testnet
