#include "testnet/simulator/identity.h"

#include <bit>

namespace blockrelay::testnet {
namespace {

using NodeIdWords = std::array<std::uint64_t, 4>;

constexpr std::uint32_t kFirstSimulatedAddress = 0x0a000001;  // 10.0.0.1
constexpr std::uint16_t kSimulatedPort = 9'000;

}  // namespace

// The first word makes the order of node IDs independent of the order of indexes.
NodeId make_simulated_node_id(NodeIndex node) {
  return std::bit_cast<NodeId>(NodeIdWords{mix_bits(node + 1), node, 0, 0});
}

NodeIndex get_simulated_node_index(const NodeId& node_id) {
  return static_cast<NodeIndex>(std::bit_cast<NodeIdWords>(node_id)[1]);
}

PeerInfo make_simulated_peer_info(NodeIndex node, bool is_outbound) {
  return {.node_id = make_simulated_node_id(node),
          .ip_address = make_ipv4_address(kFirstSimulatedAddress + node),
          .port = kSimulatedPort,
          .is_outbound = is_outbound};
}

PeerAddress make_simulated_address(NodeIndex node) {
  const PeerInfo peer = make_simulated_peer_info(node, /*is_outbound=*/true);
  return {.node_id = peer.node_id, .host = format_ip_address(peer.ip_address), .port = peer.port};
}

SigningKey make_simulated_key(NodeIndex node) { return SigningKey(make_simulated_node_id(node)); }

}  // namespace blockrelay::testnet
