// The CPU time that one emulator thread needs per datagram.
#include <benchmark/benchmark.h>

#include <deque>

#include "tests/testnet/udp_client.h"

namespace blockrelay::testnet {
namespace {

/// Each node sends two full datagrams per iteration, at a rate that keeps them out of one GSO
/// message. The argument is the node count, which sets how many datagrams share a wake-up.
void measure_forwarding(benchmark::State& state) {
  const NodeIndex node_count = state.range(0);
  const double rate = from_mbps(125.0 / 16);
  const auto get_path = [](NodeIndex source, NodeIndex) {
    return PathProperties{.one_way_delay = 10ms + mix_bits(source) % 1'000 * 1us};
  };
  LinkEmulator emulator({.nodes = {node_count, {rate, 4 * rate}}, .get_path = get_path}, {});
  std::deque<UdpClient> clients;
  for (NodeIndex node = 0; node < node_count; ++node) clients.emplace_back(emulator, node, node);
  const Bytes payload(1'232);
  for (auto iteration : state) {
    for (NodeIndex index = 0; index < 2 * node_count; ++index) {
      clients[index / 2].send_packet(payload);
    }
    for (NodeIndex index = 0; index < 2 * node_count; ++index) {
      benchmark::DoNotOptimize(clients[index / 2].receive_packet(10s).value());
    }
  }
  state.counters["emulator_us_per_datagram"] = 1e6 *
                                               to_seconds(emulator.get_statistics().cpu_time) /
                                               (2.0 * node_count * state.iterations());
}
BENCHMARK(measure_forwarding)->Arg(8)->Arg(64)->Arg(125)->Arg(500)->Iterations(100);

}  // namespace
}  // namespace blockrelay::testnet
