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

/// Counts the closes during the second and third half hour of a network without faults.
void measure_link_churn(benchmark::State& state) {
  constexpr std::uint32_t kNodeCount = 300;
  for ([[maybe_unused]] const auto iteration : state) {
    DiscoveryMesh mesh({.node_count = kNodeCount,
                        .first_ip_address = 0x20000001,
                        .ip_address_step = 1 << 16,
                        .nat_nodes_per_ten = static_cast<std::uint32_t>(state.range(0)),
                        .sybil_service = SybilService::kNothing});
    mesh.advance_time(30min);
    const double close_count = mesh.get_close_count(), handshake_count = mesh.get_handshake_count();
    mesh.advance_time(1h);
    state.counters["closes_per_hour"] = (mesh.get_close_count() - close_count) / kNodeCount;
    state.counters["handshakes_per_hour"] =
        (mesh.get_handshake_count() - handshake_count) / kNodeCount;
    state.counters["min_peers"] = mesh.get_peer_counts().front();
  }
}
BENCHMARK(measure_link_churn)
    ->Iterations(1)
    ->ArgName("nat_nodes_per_ten")
    ->ArgsProduct({{0, 2, 3, 5}});

/// state.range(3) is the party's SybilService. With abusive:2, it also dials over TCP, and with
/// abusive:3 it instead advertises no address.
void resist_many_identities(benchmark::State& state) {
  const auto node_count = static_cast<std::uint32_t>(state.range(0));
  for ([[maybe_unused]] const auto iteration : state) {
    DiscoveryMesh mesh({.seed = static_cast<std::uint64_t>(state.range(4)),
                        .node_count = node_count,
                        .first_ip_address = 0x20000001,
                        .ip_address_step = 1 << 16,
                        .nat_nodes_per_ten = static_cast<std::uint32_t>(state.range(6)),
                        .symmetric_nat_percent = 16,
                        .sybil_subnet_count = static_cast<std::uint32_t>(state.range(1)),
                        .uses_one_sybil_per_subnet = state.range(2) == 1,
                        .are_sybils_abusive = state.range(5) >= 1,
                        .do_sybils_use_tcp = state.range(5) == 2,
                        .do_sybils_hide_identities = state.range(5) == 3,
                        .sybil_service = static_cast<SybilService>(state.range(3))});
    mesh.advance_time(90s);
    for (std::uint32_t minute = 1; minute <= 6; ++minute) {
      mesh.restart_nodes(minute);
      state.counters["share_" + std::to_string(minute)] = mesh.get_correct_majority_share();
      state.counters["unreachable"] +=
          std::ranges::count(mesh.compute_path_delays(0), Duration::max());
    }
    const double correct_count = mesh.get_peer_counts().size();
    for (std::uint32_t index = 0; index < node_count; ++index) {
      if (mesh.is_sybil(index)) continue;
      state.counters["correct_peers"] +=
          mesh.count_running_peers(index, /*are_sybils=*/false) / correct_count;
      state.counters["sybil_peers"] +=
          mesh.count_running_peers(index, /*are_sybils=*/true) / correct_count;
    }
  }
}
BENCHMARK(resist_many_identities)
    ->Iterations(1)
    ->ArgNames({"nodes", "subnets", "one_per_subnet", "service", "seed", "abusive",
                "nat_nodes_per_ten"})
    ->ArgsProduct(
        {{110, 300, 1'000, 8'000}, {16}, {0, 1}, {0, 1, 2}, {101, 102, 103}, {0, 1, 2, 3}, {0, 8}})
    ->ArgsProduct({{300}, {45}, {0, 1}, {0, 1, 2}, {101, 102, 103}, {0, 1, 2, 3}, {0, 8}})
    ->ArgsProduct({{110}, {16}, {1}, {2}, benchmark::CreateDenseRange(1, 30, 1), {0, 1, 2}, {0}});

}  // namespace
}  // namespace blockrelay
