#include "testnet/simulator/identity.h"

#include <bit>

namespace blockrelay::testnet {
namespace {

using NodeIdWords = std::array<std::uint64_t, 4>;

constexpr std::uint32_t kFirstSimulatedAddress = 0x0a000001;  // 10.0.0.1

}  // namespace

// The first word makes the order of node IDs independent of the order of indexes.
NodeId make_simulated_node_id(NodeIndex node, std::uint32_t key_number) {
  return std::bit_cast<NodeId>(
      NodeIdWords{mix_bits(node + 1 + (std::uint64_t{key_number} << 32)), node, 0, 0});
}

NodeIndex get_simulated_node_index(const NodeId& node_id) {
  return static_cast<NodeIndex>(std::bit_cast<NodeIdWords>(node_id)[1]);
}

IpAddress make_private_ip_address(NodeIndex node) {
  return make_ipv4_address(kFirstSimulatedAddress + node);
}

PeerAddress make_simulated_address(NodeIndex node) {
  return to_peer_address(
      {make_simulated_node_id(node), make_private_ip_address(node), kSimulatedPort});
}

SigningKey make_simulated_key(NodeIndex node) { return SigningKey(make_simulated_node_id(node)); }

}  // namespace blockrelay::testnet
