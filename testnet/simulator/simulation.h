// Runs a scenario on the real protocol code in virtual time. docs/simulator.md has the model.
#pragma once

#include "index/pool_log.h"
#include "testnet/driver/run_scenario.h"

namespace blockrelay::testnet {

enum class Fidelity {
  kReal,      ///< Real pools, decoding and storage.
  kModelled,  ///< Erasure counts from the workload's misses; all nodes share each block.
};

struct SimulationOptions {
  /// By default, kReal if the pools and blocks of all nodes fit in about 2 GB.
  std::optional<Fidelity> fidelity;
  /// The threads that run modelled nodes. No result depends on it.
  std::size_t thread_count = 1;
  /// Upper limit of a random extra delay of each job.
  Duration max_job_delay{};
  /// Checks the engines' invariants throughout, reads each block from the store when it is
  /// reported as held, requires the release of their memory, and repeats those reads after a final
  /// power loss on every node.
  bool audits_nodes = false;
  /// Replaces the default of EngineConfig::working_set_size.
  std::optional<std::size_t> working_set_size;
  PoolLogMode pool_log_mode = PoolLogMode::kAuto;
};

/// Equal arguments give equal results. Throws if the run itself or an audit fails.
RunResult simulate_scenario(const Scenario& scenario, RunOptions run_options,
                            SimulationOptions options = {});

}  // namespace blockrelay::testnet
