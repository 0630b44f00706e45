// The simulator's random mode, in which one seed selects a whole scenario.
#pragma once

#include "testnet/simulator/random_scenario.h"
#include "testnet/simulator/simulation.h"

namespace blockrelay::testnet {

/// Simulates the seed's scenario with real fidelity and audits, and returns a description of each
/// failure. Promise 5 is not checked, and a fault need not take effect. An even seed then runs
/// simulate_life_cycle on the same network.
std::vector<std::string> run_random_seed(std::uint64_t seed, RunOptions options = {});

struct RandomRunOptions {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 100;
  /// If set, each seed prints its progress and writes its files to the subdirectory seed-N.
  std::string output_directory;
};

/// Prints the outcome of each seed. Any failure counts as a violated promise.
ExitCode run_random_seeds(const RandomRunOptions& options);

}  // namespace blockrelay::testnet
