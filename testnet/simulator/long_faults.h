// A simulated ledger whose nodes have small limits, and whose faults last for minutes.
#pragma once

#include "testnet/simulator/simulation.h"

namespace blockrelay::testnet {

/// On a few nodes with the scenario's links, runs in a random order: a partition in which both
/// sides build a branch, a flood and an equivocation by a faulty producer, a branch that one node
/// rejects and the others extend, a block that is rejected before it can spread, and a catch-up
/// from mostly pruned peers. Throws std::runtime_error if a node misses a valid block, holds a
/// rejected one or keeps a block's memory. The other parameters are as in simulate_life_cycle.
void simulate_long_faults(Scenario scenario, const SimulationOptions& options,
                          const std::string& output_directory);

}  // namespace blockrelay::testnet
