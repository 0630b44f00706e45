// Parses the responses of a node's HTTP API. Every function throws if its input is malformed.
#pragma once

#include "base/server_sent_events.h"
#include "testnet/report/observations.h"

namespace blockrelay::testnet {

using NodeIndexById = std::map<std::string, NodeIndex>;

/// Parses the addresses.json of a node's data directory.
std::uint16_t parse_bound_port(std::string_view json, const std::string& key = "api_listen");
/// Parses the body of GET /v1/status.
std::size_t parse_peer_count(std::string_view json);
std::string parse_pool_epoch(std::string_view json);
/// Parses the reply to a draft's creation or to an append.
DraftReply parse_draft_reply(const Reply& reply, std::string_view json);
/// Parses a block object, and checks its block_id against its header.
SignedHeader parse_block_object(std::string_view json);
/// Parses the body of GET /v1/diagnostics.
NodeStatistics parse_diagnostics(std::string_view json, const NodeIndexById& node_indexes);
/// Parses GET /v1/peers.
std::vector<NodeIndex> parse_peer_list(std::string_view json, const NodeIndexById& node_indexes);

/// Parses server-sent events, however the stream is split.
class EventStreamParser {
 public:
  /// Returns the events that data completes.
  std::vector<NodeEvent> parse_data(std::string_view data);

 private:
  ServerSentEventParser parser_;
};

}  // namespace blockrelay::testnet
