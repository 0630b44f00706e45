// The graph that network.links_file lists.
#pragma once

#include "testnet/scenario/topology.h"

namespace blockrelay::testnet {

/// Sets the peers of topology, and the delays of their paths. Throws an InputError that names the
/// line, or a node that the links do not connect.
void load_links_file(const NetworkSettings& settings, Topology& topology);

}  // namespace blockrelay::testnet
