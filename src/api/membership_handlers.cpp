// /v1/peers.
#include <fmt/core.h>

#include "api/handlers.h"
#include "api/json_reader.h"
#include "runtime/relay.h"

namespace blockrelay {
namespace {

JsonObject make_peer_object(const PeerAddress& address) {
  return {{"node_id", to_hex(address.node_id)}, {"address", format_peer_address(address)}};
}

JsonObject make_connected_peer_object(const PeerStatus& peer, TimePoint now) {
  const PeerInfo& info = peer.info;
  JsonObject object =
      make_peer_object({info.node_id, format_ip_address(info.ip_address), info.port});
  object.insert({{"direction", info.is_outbound ? "outbound" : "inbound"},
                 {"wire_version", info.wire_version},
                 {"synchronised", peer.is_synchronised},
                 {"connected_s", to_seconds(now - peer.connect_time)},
                 {"silent_s", to_seconds(now - peer.link.last_receive_time)},
                 {"rtt_ms", to_milliseconds(peer.link.smoothed_rtt)},
                 {"min_rtt_ms", to_milliseconds(peer.link.min_rtt)},
                 {"loss_percent", 100 * peer.link.loss_rate},
                 {"sent_bytes", peer.link.sent_bytes},
                 {"received_bytes", peer.link.received_bytes}});
  return object;
}

}  // namespace

void handle_list_peers(ApiRequest& request) {
  const std::vector<PeerStatus> connected_peers = request.relay.get_connected_peers();
  std::vector<PeerAddress> configured_peers = request.relay.get_configured_peers();
  const TimePoint now = std::chrono::steady_clock::now();
  JsonArray peers, disconnected_peers;
  for (const PeerStatus& peer : connected_peers) {
    JsonObject object = make_connected_peer_object(peer, now);
    object["configured"] = std::erase_if(configured_peers, [&](const PeerAddress& address) {
                             return address.node_id == peer.info.node_id;
                           }) > 0;
    peers.emplace_back(object);
  }
  for (const PeerAddress& address : configured_peers) {
    disconnected_peers.emplace_back(make_peer_object(address));
  }
  send_json(request.exchange, {{"peers", peers}, {"disconnected_peers", disconnected_peers}});
}

void handle_add_peer(ApiRequest& request) {
  const PeerAddress address = parse_peer_address(
      "address", get_json_string("address", read_json_member(request.exchange, "address")));
  request.relay.add_peer(address);
  send_json(request.exchange, make_peer_object(address));
}

void handle_remove_peer(ApiRequest& request) {
  const NodeId node_id = parse_hex_array<32>("node_id", request.path_parameter);
  if (!request.relay.remove_peer(node_id)) {
    throw HttpError(404, "peer_not_found",
                    fmt::format("node_id={} is neither configured nor connected", to_hex(node_id)));
  }
  send_json(request.exchange, {{"node_id", to_hex(node_id)}});
}

}  // namespace blockrelay
