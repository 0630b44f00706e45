// The scenario that a seed selects in the random mode.
#pragma once

#include "testnet/scenario/scenario.h"

namespace blockrelay::testnet {

/// Draws a small network, pools, blocks, forks and faults. Every fault ends.
Scenario generate_random_scenario(std::uint64_t seed);

}  // namespace blockrelay::testnet
