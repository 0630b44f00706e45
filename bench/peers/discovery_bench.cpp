// The graphs that discovery forms in virtual time. The results are the counters, not the timings.
#include <benchmark/benchmark.h>

#include <numeric>

#include "tests/peers_support/discovery_mesh.h"

namespace blockrelay {
namespace {

void form_mesh(benchmark::State& state) {
  constexpr std::uint32_t kSourceCount = 50;
  const MeshOptions options{.node_count = static_cast<std::uint32_t>(state.range(0)),
                            .nat_nodes_per_ten = static_cast<std::uint32_t>(state.range(2)),
                            .low_latency_slot_count = static_cast<std::size_t>(state.range(1))};
  for ([[maybe_unused]] const auto iteration : state) {
    DiscoveryMesh mesh(options);
    const TimePoint start_time = mesh.get_time();
    const TimePoint end_time = start_time + 10min;
    do {
      mesh.advance_time(500ms);
    } while (mesh.get_peer_counts()[options.node_count / 20] < 8 && mesh.get_time() < end_time);
    state.counters["formation_s"] = to_seconds(mesh.get_time() - start_time);
    mesh.advance_time(end_time - mesh.get_time());

    for (std::uint32_t source = 1; source <= kSourceCount; ++source) {
      const Duration delay = mesh.compute_path_delays(source)[options.node_count * 95 / 100];
      state.counters["path_p95_ms"] += to_milliseconds(delay) / kSourceCount;
    }
    const std::vector<std::size_t> peer_counts = mesh.get_peer_counts();
    state.counters["min_peers"] = peer_counts.front();
    state.counters["mean_peers"] =
        std::accumulate(peer_counts.begin(), peer_counts.end(), 0.0) / options.node_count;
    state.counters["handshakes_per_node"] = 1.0 * mesh.get_handshake_count() / options.node_count;
  }
}
BENCHMARK(form_mesh)
    ->Iterations(1)
    ->ArgNames({"nodes", "low_latency_slots", "nat_nodes_per_ten"})
    ->ArgsProduct({{100, 1'000}, {0, 1, 2, 3}, {0}})
    ->ArgsProduct({{100}, {2}, {3, 5, 7}});

void resist_many_identities(benchmark::State& state) {
  for ([[maybe_unused]] const auto iteration : state) {
    DiscoveryMesh mesh({.seed = static_cast<std::uint64_t>(state.range(2)),
                        .node_count = static_cast<std::uint32_t>(state.range(0)),
                        .first_ip_address = 0x20000001,
                        .ip_address_step = 1 << 16,
                        .sybil_subnet_count = 16,
                        .uses_one_sybil_per_subnet = state.range(1) == 1});
    mesh.advance_time(90s);
    double min_share = 1;
    for (std::uint32_t minute = 1; minute <= 6; ++minute) {
      mesh.restart_nodes(minute);
      min_share = std::min(min_share, mesh.get_correct_majority_share());
      state.counters["share_" + std::to_string(minute)] = mesh.get_correct_majority_share();
      state.counters["unreachable_" + std::to_string(minute)] =
          std::ranges::count(mesh.compute_path_delays(0), Duration::max());
    }
    state.counters["min_majority_share"] = min_share;
  }
}
BENCHMARK(resist_many_identities)
    ->Iterations(1)
    ->ArgNames({"nodes", "one_per_subnet", "seed"})
    ->ArgsProduct({{1'000, 8'000}, {0, 1}, {2, 3}});

}  // namespace
}  // namespace blockrelay
