// Whole simulated nodes against one party with many identities. The results are the counters.
#include <benchmark/benchmark.h>

#include <algorithm>
#include <numeric>

#include "tests/peers_support/sybil_simulation.h"

namespace blockrelay::testnet {
namespace {

void relay_despite_many_identities(benchmark::State& state, SybilBehavior behavior) {
  for ([[maybe_unused]] const auto iteration : state) {
    const SybilSimulationResult result =
        run_sybil_simulation({.seed = static_cast<std::uint64_t>(state.range(3)),
                              .node_count = static_cast<std::size_t>(state.range(0)),
                              .sybil_subnet_count = static_cast<std::size_t>(state.range(1)),
                              .behavior = behavior,
                              .uses_one_sybil_per_subnet = state.range(2) == 1});
    for (std::size_t index = 0; index < result.majority_shares.size(); ++index) {
      state.counters["share_" + std::to_string(index)] = result.majority_shares[index];
    }
    state.counters["isolated"] = result.isolated_count;
    state.counters["missing_blocks"] = result.missing_block_count;
    state.counters["bans"] = result.correct_peer_ban_count;
    state.counters["violations"] = result.violation_count;
    state.counters["closes_per_hour"] = result.close_rate;
    state.counters["mean_t95_ms"] =
        std::reduce(result.t95_ms.begin(), result.t95_ms.end()) / result.t95_ms.size();
    state.counters["worst_t95_ms"] = std::ranges::max(result.t95_ms);
  }
}

void add_networks(benchmark::internal::Benchmark* benchmark) {
  const std::vector<std::int64_t> seeds{101, 102, 103};
  benchmark->Iterations(1)
      ->ArgNames({"nodes", "subnets", "one_per_subnet", "seed"})
      ->ArgsProduct({{110, 300, 1'000}, {16}, {0, 1}, seeds})
      ->ArgsProduct({{300}, {45}, {0, 1}, seeds});
}

BENCHMARK_CAPTURE(relay_despite_many_identities, absent, SybilBehavior::kAbsent)
    ->Apply(add_networks);
BENCHMARK_CAPTURE(relay_despite_many_identities, silent, SybilBehavior::kSilent)
    ->Apply(add_networks);
BENCHMARK_CAPTURE(relay_despite_many_identities, withholding, SybilBehavior::kWithholding)
    ->Apply(add_networks);
BENCHMARK_CAPTURE(relay_despite_many_identities, later_withholding,
                  SybilBehavior::kLaterWithholding)
    ->Apply(add_networks);

}  // namespace
}  // namespace blockrelay::testnet
