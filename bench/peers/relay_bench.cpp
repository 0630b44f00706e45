// The simulated t95 of a network that discovery has formed. The results are the counters.
#include <benchmark/benchmark.h>

#include <nlohmann/json.hpp>

#include "testnet/simulator/identity.h"
#include "testnet/simulator/simulated_cluster.h"

namespace blockrelay::testnet {
namespace {

/// The nodes ignore the scenario's graph, so peer_count only determines when block 0 is published.
/// The later blocks are measured, after the peer selection has converged.
constexpr std::string_view kDiscoveryScenario = R"(
[network]
node_count = 200
scale = 16
peer_count = [4, 6]
rtt_model = "regions"
[workload]
block_count = 9
block_intervals_s = [180, 5, 5, 5, 5, 5, 5, 5]
producer_selection = "uniform"
)";

/// state.range(0) is the value of slot_count.
void measure_relay(benchmark::State& state, std::size_t PeerManagerConfig::*slot_count,
                   std::vector<std::string> settings) {
  settings.push_back("seed=" + std::to_string(state.range(1)));
  const Plan plan = create_plan(parse_scenario(kDiscoveryScenario, "kDiscoveryScenario", settings));
  const Workload workload(plan);
  const RunOptions options{.mode = "simulation", .fidelity = "modelled"};
  for ([[maybe_unused]] const auto iteration : state) {
    SimulatedCluster cluster(plan, workload, options, {.fidelity = Fidelity::kModelled});
    cluster.set_config_override([&](NodeIndex, EngineConfig& config) {
      config.peers.configured_peers = {make_simulated_address(0)};
      config.peers.is_discovery_enabled = true;
      config.peers.*slot_count = state.range(0);
    });
    const RunResult result = run_scenario(plan, workload, cluster, options);
    if (result.exit_code != ExitCode::kSuccess) return state.SkipWithError(result.summary.c_str());
    const nlohmann::json blocks = nlohmann::json::parse(result.report_json).at("blocks");
    for (const char* field_name : {"t50_ms", "t95_ms", "t100_ms"}) {
      for (std::size_t index = 1; index < blocks.size(); ++index) {
        state.counters[field_name] +=
            blocks[index].at(field_name).get<double>() / (blocks.size() - 1.0);
      }
    }
  }
}

void relay_from_one_producer(benchmark::State& state) {
  measure_relay(
      state, &PeerManagerConfig::producer_slot_count,
      {"network.node_count=300", "network.rtt_model=\"uniform\"", "workload.producer_count=1",
       "workload.block_intervals_s=[300,60,60,60,60,5,5,5]"});
}
BENCHMARK(relay_from_one_producer)
    ->Iterations(1)
    ->ArgNames({"producer_slots", "seed"})
    ->ArgsProduct({{0, 6}, {1, 2, 3, 4}});

void relay_blocks(benchmark::State& state) {
  measure_relay(state, &PeerManagerConfig::low_latency_slot_count, {});
}
BENCHMARK(relay_blocks)
    ->Iterations(1)
    ->ArgNames({"low_latency_slots", "seed"})
    ->ArgsProduct({{0, 1, 2, 3}, {1, 2}});

}  // namespace
}  // namespace blockrelay::testnet
