// The addresses and keys of simulated nodes.
#pragma once

#include "crypto/signature.h"
#include "peers/connector.h"
#include "testnet/network/network_model.h"

namespace blockrelay::testnet {

NodeId make_simulated_node_id(NodeIndex node);
/// The inverse of make_simulated_node_id.
NodeIndex get_simulated_node_index(const NodeId& node_id);

PeerInfo make_simulated_peer_info(NodeIndex node, bool is_outbound);
PeerAddress make_simulated_address(NodeIndex node);

/// Returns the node's producer key, which is also its stream key.
SigningKey make_simulated_key(NodeIndex node);

}  // namespace blockrelay::testnet
