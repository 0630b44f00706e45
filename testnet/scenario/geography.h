// The RTTs of rtt_model = "cities".
#pragma once

#include "testnet/network/network_model.h"

namespace blockrelay::testnet {

/// Nodes lie in 22 cities: 45% in Europe, 35% in North America, 14% in Asia and 6% elsewhere.
/// Returns the RTT of light in fibre along 1.5 great circles, or 1.9 between Europe and Asia, plus
/// 2 to 20 ms for each node's access network.
double compute_city_rtt_ms(std::uint64_t seed, NodeIndex first, NodeIndex second);

}  // namespace blockrelay::testnet
