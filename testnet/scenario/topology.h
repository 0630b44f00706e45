// The peer graph and the link properties that a scenario's seed selects.
#pragma once

#include "testnet/scenario/scenario.h"

namespace blockrelay::testnet {

/// A symmetric graph. Each list is sorted.
using PeerGraph = std::vector<std::vector<NodeIndex>>;

struct Topology {
  /// Connected, or with discovery without any link.
  PeerGraph peers;
  /// Unscaled.
  std::vector<double> uplink_mbps;
  /// Scaled. get_path is symmetric and thread-safe, and is defined for nodes that are not peers
  /// too.
  NetworkConfig network;

  std::size_t get_node_count() const { return peers.size(); }
};

Topology generate_topology(const Scenario& scenario);

/// Returns the one-way delay of the shortest path through the peer graph from source to each node.
std::vector<Duration> compute_shortest_delays(const Topology& topology, NodeIndex source);

}  // namespace blockrelay::testnet
