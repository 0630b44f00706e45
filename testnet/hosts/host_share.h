// Which nodes of a scenario one host runs.
#pragma once

#include "testnet/network/network_model.h"

namespace blockrelay::testnet {

using HostIndex = std::size_t;

/// Each host has a contiguous range of nodes. The ranges differ in length by at most one.
struct HostShare {
  HostIndex host_index = 0;
  std::size_t host_count = 1;

  HostIndex find_host(NodeIndex node, std::size_t node_count) const {
    return node * host_count / node_count;
  }

  std::vector<NodeIndex> list_nodes(std::size_t node_count) const {
    std::vector<NodeIndex> nodes;
    for (NodeIndex node = 0; node < node_count; ++node) {
      if (find_host(node, node_count) == host_index) nodes.push_back(node);
    }
    return nodes;
  }

  std::vector<HostIndex> list_other_hosts() const {
    std::vector<HostIndex> hosts;
    for (HostIndex host = 0; host < host_count; ++host) {
      if (host != host_index) hosts.push_back(host);
    }
    return hosts;
  }
};

}  // namespace blockrelay::testnet
