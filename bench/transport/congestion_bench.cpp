// Congestion control in virtual time. The results are the counters, not the timings.
#include <benchmark/benchmark.h>

#include <algorithm>

#include "tests/transport_support/star_network.h"

namespace blockrelay {
namespace {

using Measurements = std::map<std::string, double>;
using Experiment = Measurements (*)(StarNetwork& network, double uplink_mbps);

StarOptions draw_mixed_options(const StarOptions& base) {
  testnet::Random random(testnet::derive_seed(base.seed, "mix", base.uplink_mbps));
  StarOptions options{.seed = base.seed, .uplink_mbps = base.uplink_mbps};
  const auto draw_optional = [&](double probability, double maximum) {
    return random.draw_boolean(probability) ? random.draw_uniform(0, maximum) : 0;
  };
  options.queue_capacity = from_seconds(random.draw_uniform(0.02, 0.2));
  options.loss_rate = draw_optional(0.5, 0.02);
  options.jitter = from_seconds(draw_optional(0.5, 0.1));
  options.jitter_reorders = random.draw_boolean(0.5);
  options.burst_bytes = draw_optional(0.5, 0.04) * testnet::from_mbps(base.uplink_mbps);
  options.has_fair_queueing = random.draw_boolean(0.3);
  options.peer_wakeup_delay = from_seconds(draw_optional(0.2, 0.02));
  for (int index = 0; index < 5; ++index) {
    options.downlink_mbps.push_back(random.draw_uniform(0.25, 1) * base.uplink_mbps);
  }
  return options;
}

/// Options without rtts select a random mix of conditions for each seed. Their burst_bytes apply to
/// 50 Mbit/s. Reports the mean of each measurement over several seeds, and the worst
/// rates and loss.
void run_experiment(benchmark::State& state, Experiment experiment, StarOptions options,
                    std::uint64_t seed_count) {
  options.uplink_mbps = state.range(0);
  options.burst_bytes *= std::min(options.uplink_mbps / 50, 1.0);
  Measurements minima;
  Measurements maxima;
  for ([[maybe_unused]] const auto iteration : state) {
    for (options.seed = 1; options.seed <= seed_count; ++options.seed) {
      StarNetwork network(options.rtts.empty() ? draw_mixed_options(options) : options);
      network.advance_time(4s);
      const Measurements measurements = experiment(network, options.uplink_mbps);
      for (const auto& [name, value] : measurements) {
        state.counters[name] += value / seed_count;
        minima[name] = options.seed == 1 ? value : std::min(minima[name], value);
        maxima[name] = std::max(maxima[name], value);
      }
    }
  }
  state.counters["rate_min"] = minima["rate_percent"];
  state.counters["competitor_min"] = minima["competitor_percent"];
  state.counters["loss_max"] = maxima["loss_percent"];
}

Measurements describe_transfer(const TransferResult& result, double uplink_mbps) {
  return {{"rate_percent", 100 * result.delivered_mbps / uplink_mbps},
          {"competitor_percent", 100 * result.competitor_mbps / uplink_mbps},
          {"queue_ms", result.queue_delay_ms},
          {"loss_percent", 100 * result.lost_share}};
}

Measurements measure_probe(StarNetwork& network, double uplink_mbps) {
  return {{"rate_percent", 100 * network.get_estimated_mbps() / uplink_mbps},
          {"error_percent", std::abs(100 * network.get_estimated_mbps() / uplink_mbps - 100)},
          {"within_25_percent", std::abs(network.get_estimated_mbps() / uplink_mbps - 1) <= 0.25},
          {"sent_bytes", network.get_model().get_node_counters(0).sent_bytes}};
}

/// Measures the fifth burst, so that any drift of the estimate is included.
Measurements measure_burst(StarNetwork& network, double uplink_mbps) {
  constexpr int kBurstCount = 5;
  const double initial_bytes = network.get_model().get_node_counters(0).sent_bytes;
  TransferResult result;
  for (int index = 0; index < kBurstCount; ++index) {
    result = network.send_burst(network.get_all_links(), 200ms);
    network.advance_time(4s);
  }
  Measurements measurements = describe_transfer(result, uplink_mbps);
  measurements["estimate_percent"] = 100 * network.get_estimated_mbps() / uplink_mbps;
  measurements["bytes_ratio"] =
      (network.get_model().get_node_counters(0).sent_bytes - initial_bytes) /
      (kBurstCount * 0.2 * testnet::from_mbps(uplink_mbps));
  return measurements;
}

Measurements measure_bulk(StarNetwork& network, double uplink_mbps) {
  network.send_continuously(network.get_all_links(), 2s);
  return describe_transfer(network.send_continuously(network.get_all_links(), 20s), uplink_mbps);
}

Measurements measure_rate_change(StarNetwork& network, double uplink_mbps) {
  network.send_continuously(network.get_all_links(), 1s);
  const auto change_rate = [&](double mbps) {
    const TimePoint start_time = network.get_time();
    network.get_model().set_uplink_rate(0, testnet::from_mbps(mbps));
    network.run_until([&] { return std::abs(network.get_estimated_mbps() / mbps - 1) < 0.1; }, 20s);
    return to_seconds(network.get_time() - start_time);
  };
  const double halving_s = change_rate(uplink_mbps / 2);
  Measurements measurements =
      describe_transfer(network.send_continuously(network.get_all_links(), 5s), uplink_mbps / 2);
  measurements["halving_s"] = halving_s;
  measurements["doubling_s"] = change_rate(uplink_mbps);
  return measurements;
}

template <bool kIsAdaptive>
Measurements measure_competition(StarNetwork& network, double uplink_mbps) {
  network.start_competing_flow({0.3 * uplink_mbps, kIsAdaptive});
  return describe_transfer(network.send_continuously(network.get_all_links(), 60s), uplink_mbps);
}

Measurements measure_tcp_share(StarNetwork& network, double uplink_mbps) {
  // The seed selects the phase of CUBIC's cycle, and the number of links.
  const std::uint64_t seed = network.get_options().seed;
  network.advance_time(30s + seed * 1'300ms);
  const LinkSet links = seed % 2 == 0 ? network.get_all_links() : LinkSet(0b1);
  return describe_transfer(network.send_continuously(links, 60s), uplink_mbps);
}

bool register_experiments() {
  const auto add_experiment = [](const std::string& name, Experiment experiment,
                                 const StarOptions& options, std::uint64_t seed_count) {
    return benchmark::RegisterBenchmark(name.c_str(), run_experiment, experiment, options,
                                        seed_count)
        ->Iterations(1)
        ->Arg(3)
        ->Arg(50);
  };
  const std::pair<std::string, StarOptions> conditions[] = {
      {"ideal", {}},
      {"one_link", {.rtts = {250ms}}},
      {"batches", {.batch_interval = 1ms}},
      {"jitter", {.jitter = 10ms}},
      {"stalls", {.batch_interval = 500us, .stall_duration = 40ms}},
      {"late_timers", {.timer_lateness = 5ms}},
      {"burst_loss", {.loss_rate = 0.03, .loss_burst_length = 5}},
      {"heavy_loss", {.loss_rate = 0.3}},
      {"short_queue", {.queue_capacity = 8ms}},
      {"slow_downlinks", {.downlink_mbps = {1, 2, 1, 2}}},
      {"jitter_100", {.jitter = 100ms}},
      {"ordered_20", {.jitter = 20ms, .jitter_reorders = false}},
      {"ordered_20_loss", {.loss_rate = 0.01, .jitter = 20ms, .jitter_reorders = false}},
      {"ordered_100", {.jitter = 100ms, .jitter_reorders = false}},
      {"symmetric", {.downlink_mbps = {60, 100, 50, 80, 140, 70, 200, 90, 110, 55}}},
      {"token_bucket", {.queue_capacity = 50ms, .burst_bytes = 256e3}},
      {"policer", {.burst_bytes = 256e3, .has_policer = true}},
      {"late_wakeups", {.peer_wakeup_delay = 20ms}},
      {"fair_queueing", {.has_fair_queueing = true}},
      {"tcp", {.tcp_flow_count = 1}},
      {"tcp_short_queue", {.queue_capacity = 5ms, .tcp_flow_count = 1}},
      {"tcp_jitter", {.queue_capacity = 20ms, .jitter = 40ms, .tcp_flow_count = 1}},
      {"short_queue_jitter", {.queue_capacity = 4ms, .jitter = 40ms}},
      {"tcp_fair_queueing", {.tcp_flow_count = 1, .has_fair_queueing = true}},
      {"mixed", {.rtts = {}}}};
  for (const auto& [name, options] : conditions) {
    add_experiment("probe/" + name, measure_probe, options, 20)->Arg(12)->Arg(200);
    add_experiment("burst/" + name, measure_burst, options, 10)->Arg(12)->Arg(200);
    add_experiment("bulk/" + name, measure_bulk, options, 8)->Arg(12);
  }
  add_experiment("bulk/no_queue", measure_bulk, {.queue_capacity = 2ms}, 1);
  add_experiment("change/ten_links", measure_rate_change, {.timer_lateness = 1ms}, 5);
  add_experiment("change/one_link", measure_rate_change, {.rtts = {100ms}}, 1);
  add_experiment("competition/constant", measure_competition<false>, {}, 1);
  add_experiment("competition/aimd", measure_competition<true>, {}, 1);
  for (const int queue_ms : {2, 5, 20, 50, 100, 200}) {
    for (const int rtt_ms : {2, 40}) {
      add_experiment(
          "cubic/queue_" + std::to_string(queue_ms) + "/rtt_" + std::to_string(rtt_ms),
          measure_tcp_share,
          {.queue_capacity = queue_ms * 1ms, .tcp_flow_count = 1, .tcp_rtt = rtt_ms * 1ms}, 8)
          ->Arg(20)
          ->Arg(200);
    }
  }
  return true;
}

[[maybe_unused]] const bool kAreExperimentsRegistered = register_experiments();

}  // namespace
}  // namespace blockrelay
