// Catch-up in virtual time over the real transport. The counters are the results.
#include <benchmark/benchmark.h>

#include "tests/fetch/harness/fetch_network.h"

namespace blockrelay {
namespace {

constexpr std::size_t kPeerCount = 10;
constexpr std::size_t kBlockCount = 12;
/// The blocks take this long at the bottleneck's rate.
constexpr double kIdealSeconds = 4;

void measure_catch_up(benchmark::State& state) {
  const double downlink_mbps = state.range(0), peer_uplink_mbps = state.range(1);
  const std::size_t withholder_count = state.range(3);
  const double bottleneck_rate = testnet::from_mbps(
      std::min(downlink_mbps, (kPeerCount - withholder_count) * peer_uplink_mbps));
  FetchNetwork network({.node_count = 1 + kPeerCount,
                        .rtt = 250ms,
                        .loss_rate = state.range(2) / 100.0,
                        .uplink_mbps = {downlink_mbps / 4, peer_uplink_mbps}});
  for (std::size_t index = 1; index <= withholder_count; ++index) {
    network.get_node(index).alter_data_message = [](Bytes& message) { message.clear(); };
  }
  TestRandom random(1);
  const auto transactions =
      make_random_transactions(random, kIdealSeconds * bottleneck_rate / kBlockCount / 213);
  FetchNode& client = network.get_node(0);
  double total_bytes = 0;
  for (std::size_t index = 0; index < kBlockCount; ++index) {
    const BlockPtr block = make_test_block(transactions, {.key_index = index});
    network.cache_at_peers(block);
    client.fetch_block(*block, FetchMode::kWhole);
    total_bytes += block->header.transaction_bytes;
  }
  for (auto _ : state) {
    const double seconds = to_seconds(network.run_until_complete());
    const FetchCounters& counters = client.fetcher.get_counters();
    state.counters["utilization"] = total_bytes / seconds / bottleneck_rate;
    state.counters["duplicate_share"] = counters.duplicate_bytes / total_bytes;
    state.counters["timeouts"] = counters.timeout_count;
  }
}

BENCHMARK(measure_catch_up)
    ->ArgNames({"downlink_mbps", "peer_uplink_mbps", "loss_percent", "withholders"})
    ->ArgsProduct({{800}, {50, 200}, {0, 1}, {0}})
    ->ArgsProduct({{12}, {1, 8, 200}, {0, 1}, {0}})
    ->Args({200, 100, 0, 0})
    ->Args({200, 100, 0, 3})
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace blockrelay
