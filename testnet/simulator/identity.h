// The addresses and keys of simulated nodes.
#pragma once

#include "crypto/signature.h"
#include "peers/connector.h"
#include "testnet/network/network_model.h"

namespace blockrelay::testnet {

/// key_number counts the replacements of the node's key.
NodeId make_simulated_node_id(NodeIndex node, std::uint32_t key_number = 0);
/// The inverse of make_simulated_node_id.
NodeIndex get_simulated_node_index(const NodeId& node_id);

constexpr std::uint16_t kSimulatedPort = 9'000;

IpAddress make_private_ip_address(NodeIndex node);
PeerAddress make_simulated_address(NodeIndex node);

/// Returns the node's producer key, which is also its stream key.
SigningKey make_simulated_key(NodeIndex node);

}  // namespace blockrelay::testnet
