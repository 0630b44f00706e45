// Peer managers that start at once behind NATs. The results are the counters, not the timings.
#include <benchmark/benchmark.h>

#include "tests/peers_support/discovery_mesh.h"

namespace blockrelay {
namespace {

/// Restarts 50 nodes with empty address books, and reports when they have 4 peers.
void measure_join_times(benchmark::State& state, DiscoveryMesh& mesh, std::uint32_t node_count) {
  std::vector<std::uint32_t> indexes;
  while (indexes.size() < 50) indexes.push_back(1 + indexes.size() * (node_count / 500 * 10 - 1));
  for (const std::uint32_t index : indexes) mesh.kill_node(index);
  mesh.advance_time(40s);
  std::vector<double> times_s;
  for (const std::uint32_t index : indexes) {
    mesh.start_node(index);
    const TimePoint start_time = mesh.get_time();
    const auto poll_peers = [=, &mesh, &times_s](const auto& poll_again) -> void {
      const Duration age = mesh.get_time() - start_time;
      if (mesh.count_peers(index, 1s) >= 4 || age >= 60s) return times_s.push_back(to_seconds(age));
      mesh.schedule_event(mesh.get_time() + 100ms, [=] { poll_again(poll_again); });
    };
    poll_peers(poll_peers);
    mesh.advance_time(500ms);
  }
  mesh.advance_time(61s);
  std::ranges::sort(times_s);
  state.counters["join_p50_s"] = times_s[24];
  state.counters["join_p95_s"] = times_s[47];
}

void form_mesh_behind_nats(benchmark::State& state) {
  const auto node_count = static_cast<std::uint32_t>(state.range(0));
  for ([[maybe_unused]] const auto iteration : state) {
    DiscoveryMesh mesh({.seed = static_cast<std::uint64_t>(state.range(3)),
                        .node_count = node_count,
                        .first_ip_address = 0x20000001,
                        .ip_address_step = 1 << 16,
                        .nat_nodes_per_ten = static_cast<std::uint32_t>(state.range(1)),
                        .symmetric_nat_percent = 16,
                        .other_nat_kind = state.range(2) == 1 ? testnet::NatKind::kUnfilteredCone
                                                              : testnet::NatKind::kCone,
                        .is_seed_configured_peer = false});
    mesh.advance_time(2min);
    state.counters["seed_total"] = mesh.get_seed_handshake_count();
    const double handshake_count = mesh.get_handshake_count(), close_count = mesh.get_close_count();
    mesh.advance_time(1min);
    state.counters["seed_per_s"] =
        (mesh.get_seed_handshake_count() - state.counters["seed_total"]) / 60;
    state.counters["handshakes_per_hour"] =
        60 * (mesh.get_handshake_count() - handshake_count) / node_count;
    state.counters["closes_per_hour"] = 60 * (mesh.get_close_count() - close_count) / node_count;
    const std::vector<std::size_t> counts = mesh.get_peer_counts();
    for (const int percent : {0, 5, 50, 95, 100}) {
      state.counters["peers_p" + std::to_string(percent)] =
          counts[(node_count - 1) * percent / 100];
    }
    const std::vector<Duration> delays = mesh.compute_path_delays(0);
    state.counters["isolated"] = std::ranges::count(delays, Duration::max());
    measure_join_times(state, mesh, node_count);
  }
}
BENCHMARK(form_mesh_behind_nats)
    ->Iterations(1)
    ->ArgNames({"nodes", "nat_nodes_per_ten", "unfiltered", "seed"})
    ->ArgsProduct({{1'000, 8'000}, {0, 7, 9}, {0, 1}, {1, 101, 102, 103}});

}  // namespace
}  // namespace blockrelay
