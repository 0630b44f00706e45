#include "testnet/simulator/random_run.h"

#include <fmt/core.h>

#include "testnet/simulator/life_cycle.h"
#include "testnet/simulator/long_faults.h"

namespace blockrelay::testnet {
namespace {

/// An open-loop burst can exceed what the links carry within the observation timeout. The relay
/// must be no slower than the slowest uplink if it sent every block whole to all its peers.
Duration get_max_backlog_duration(const Scenario& scenario) {
  const WorkloadSettings& workload = scenario.workload;
  if (!workload.open_loop) return 0s;
  const double bits =
      8.0 * workload.block_count * workload.block_bytes * scenario.network.peer_count.maximum;
  return from_seconds(bits / (scenario.network.uplink_mbps.minimum * 1e6));
}

}  // namespace

std::vector<std::string> run_random_seed(std::uint64_t seed, RunOptions options) {
  Random random(derive_seed(seed, "options"));
  random.draw_boolean(0.5);  // Discarded, so that recorded seeds keep their options.
  SimulationOptions simulation{.fidelity = Fidelity::kReal,
                               .max_job_delay = random.draw_boolean(0.5) ? 200ms : 0ms,
                               .audits_nodes = true};
  // The chains are short, so only a tiny working set causes lookups in the store.
  if (random.draw_boolean(0.75)) simulation.working_set_size = 1 + random.draw_index(4);
  // The blocks are too small for kAuto. The seeds that tests record as failing keep their options.
  if (seed % 13 < 5) simulation.pool_log_mode = PoolLogMode::kOn;
  try {
    const Scenario scenario = generate_random_scenario(seed);
    options.max_backlog_duration = get_max_backlog_duration(scenario);
    const RunResult result = simulate_scenario(scenario, options, simulation);
    const std::string& directory = options.output_directory;
    if (result.violations.empty() && seed % 2 == 0) {
      simulate_life_cycle(scenario, simulation, directory.empty() ? "" : directory + "/life-cycle");
    } else if (result.violations.empty()) {
      simulate_long_faults(scenario, simulation,
                           directory.empty() ? "" : directory + "/long-faults");
    }
    std::vector<std::string> failures;
    for (const Violation& violation : result.violations) {
      failures.push_back(fmt::format("promise {}, node {}, block {:.8}: {}", violation.promise,
                                     violation.node, to_hex(violation.block_id),
                                     violation.message));
    }
    return failures;
  } catch (const std::exception& error) {
    return {error.what()};
  }
}

ExitCode run_random_seeds(const RandomRunOptions& options) {
  std::uint64_t failed_count = 0;
  for (std::uint64_t index = 0; index < options.seed_count; ++index) {
    const std::uint64_t seed = options.first_seed + index;
    RunOptions run_options{.is_verbose = !options.output_directory.empty()};
    if (run_options.is_verbose) {
      run_options.output_directory = fmt::format("{}/seed-{}", options.output_directory, seed);
    }
    const std::vector<std::string> failures = run_random_seed(seed, run_options);
    failed_count += !failures.empty();
    if (failures.empty()) fmt::print("seed {} passed\n", seed);
    for (const std::string& failure : failures) fmt::print("seed {} FAILED: {}\n", seed, failure);
    std::fflush(stdout);  // After a crash, the output identifies the seed.
  }
  fmt::print("{} of {} seeds failed\n", failed_count, options.seed_count);
  return failed_count == 0 ? ExitCode::kSuccess : ExitCode::kPromiseViolated;
}

}  // namespace blockrelay::testnet
