// A simulated ledger that prunes, rotates its producers and joins at checkpoints.
#pragma once

#include "testnet/simulator/simulation.h"

namespace blockrelay::testnet {

/// Publishes a chain of ledger-signed blocks on the scenario's network, without its forks and
/// faults. Meanwhile, random nodes learn of a producer rotation, prune and lose power, and one node
/// is wiped and rejoins at checkpoints. simulate_decisions follows. Throws std::runtime_error if a
/// node skips or repeats a delivery, holds a block that it must refuse, forgets a confirmed
/// request, or misses a block. Writes a history to output_directory unless it is empty.
/// options.fidelity must be kReal.
void simulate_life_cycle(Scenario scenario, const SimulationOptions& options,
                         const std::string& output_directory);

}  // namespace blockrelay::testnet
