#include "testnet/simulator/simulation.h"

#include "testnet/simulator/simulated_cluster.h"

namespace blockrelay::testnet {
namespace {

constexpr double kMaxRealFidelityBytes = 2e9;

Fidelity choose_fidelity(const Plan& plan, const Workload& workload) {
  // A node has each block on its disk, and about four more in its pool and its memory.
  const double copy_count = plan.blocks.size() + plan.scenario.workload.pool_extra_factor + 4;
  const double node_bytes = 1e6 + copy_count * workload.get_block(0)->list.size();
  return node_bytes * plan.get_node_count() <= kMaxRealFidelityBytes ? Fidelity::kReal
                                                                     : Fidelity::kModelled;
}

/// A modelled baseline reads no payload, so corruption would cost it nothing.
void check_modelled_baseline(const Plan& plan, const std::string& protocol) {
  if (parse_baseline(protocol) &&
      std::ranges::count(plan.faults, FaultKind::kCorruptSymbols, &PlannedFault::kind) > 0) {
    throw InputError("protocol=" + protocol + " with corrupt_symbols requires fidelity=real");
  }
}

}  // namespace

RunResult simulate_scenario(const Scenario& scenario, RunOptions run_options,
                            SimulationOptions options) {
  const Plan plan = create_plan(scenario);
  const Workload workload(plan);
  if (!options.fidelity) options.fidelity = choose_fidelity(plan, workload);
  if (options.fidelity == Fidelity::kModelled) check_modelled_baseline(plan, run_options.protocol);
  run_options.mode = "simulation";
  run_options.fidelity = options.fidelity == Fidelity::kReal ? "real" : "modelled";

  SimulatedCluster cluster(plan, workload, run_options, options);
  RunResult result = run_scenario(plan, workload, cluster, run_options);
  if (options.audits_nodes) {
    cluster.audit_resources([&] { cluster.run_nodes(1s); });
    cluster.audit_durability();
  }
  return result;
}

}  // namespace blockrelay::testnet
