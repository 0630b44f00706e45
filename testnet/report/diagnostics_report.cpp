#include "testnet/report/diagnostics_report.h"

#include <cmath>

#include "testnet/scenario/fault_queries.h"

namespace blockrelay::testnet {
namespace {

constexpr std::size_t kMaxNodeCountWithLinks = 1'000;

/// Maps a stage name to each node's milliseconds since the publish call.
using StageSamples = std::map<std::string, std::vector<double>>;

Json report_stages(const StageSamples& samples) {
  std::multimap<double, std::string> names_by_median;
  for (const auto& [name, values] : samples) {
    names_by_median.emplace(compute_percentile(values, 50), name);
  }
  Json stages = Json::array();
  for (const auto& [median_ms, name] : names_by_median) {
    stages.push_back({{"name", name},
                      {"p50_ms", median_ms},
                      {"p95_ms", compute_percentile(samples.at(name), 95)}});
  }
  return stages;
}

}  // namespace

Json report_block_diagnostics(const Plan& plan, const RunRecord& record, BlockOrdinal block,
                              const BlockCoverage& coverage) {
  StageSamples producer_samples;
  StageSamples receiver_samples;
  std::size_t traced_count = 0;
  std::size_t stream_only_count = 0;
  for (NodeIndex node = 0; node < plan.get_node_count(); ++node) {
    const bool is_producer = node == plan.blocks[block].producer;
    const BlockTrace* trace = record.nodes[node].find_trace(record.blocks[block]);
    if (!trace || !(is_producer || coverage.is_eligible[node])) continue;
    StageSamples& samples = is_producer ? producer_samples : receiver_samples;
    for (const auto& [name, time] : trace->stage_times) {
      samples[name].push_back(get_elapsed_ms(record.blocks[block].publish_time, time));
    }
    samples["event_read"].push_back(coverage.held_ms[node]);
    if (is_producer) continue;
    ++traced_count;
    stream_only_count +=
        trace->fetched_transaction_count == 0 && std::isfinite(coverage.held_ms[node]);
  }
  return {{"traced_count", traced_count},
          {"stream_only_count", stream_only_count},
          {"producer_stages", report_stages(producer_samples)},
          {"receiver_stages", report_stages(receiver_samples)}};
}

Json report_topology(const Plan& plan, const RunRecord& record) {
  const NetworkConfig& network = plan.topology.network;
  const auto to_unscaled_mbps = [&](double rate) {
    return round_to_thousandths(rate / from_mbps(1) * plan.scenario.network.scale);
  };
  std::vector<double> uplinks, downlinks, estimates;
  Json links;
  for (NodeIndex node = 0; node < plan.get_node_count(); ++node) {
    const auto& statistics = record.nodes[node].statistics;
    uplinks.push_back(to_unscaled_mbps(network.nodes[node].uplink_rate));
    downlinks.push_back(to_unscaled_mbps(network.nodes[node].downlink_rate));
    estimates.push_back(statistics ? to_unscaled_mbps(statistics->estimated_uplink_rate) : NAN);
    for (const NodeIndex peer : plan.topology.peers[node]) {
      if (peer < node || plan.get_node_count() > kMaxNodeCountWithLinks) continue;
      const Duration rtt = 2 * network.get_path(node, peer).one_way_delay;
      links.push_back({node, peer, round_to_thousandths(to_milliseconds(rtt))});
    }
  }
  return {{"uplink_mbps", uplinks},
          {"downlink_mbps", downlinks},
          {"estimated_uplink_mbps", estimates},
          {"links", links}};
}

Json report_node_diagnostics(const Plan& plan, const RunRecord& record) {
  NodeStatistics total;
  std::vector<double> estimate_ratios;
  std::size_t ban_count = 0;
  Json correct_peer_bans = Json::array();
  for (NodeIndex node = 0; node < plan.get_node_count(); ++node) {
    if (!record.nodes[node].statistics) continue;
    const NodeStatistics& statistics = *record.nodes[node].statistics;
    total.simd_kernel = statistics.simd_kernel;
    total.uplink_queue_time += statistics.uplink_queue_time;
    total.sent_symbol_count += statistics.sent_symbol_count;
    for (const auto& [bound, count] : statistics.hop_delays) total.hop_delays[bound] += count;
    for (const auto& [name, value] : statistics.counters) total.counters[name] += value;
    estimate_ratios.push_back(round_to_thousandths(statistics.estimated_uplink_rate /
                                                   plan.topology.network.nodes[node].uplink_rate));
    ban_count += statistics.banned_peers.size();
    for (const NodeIndex peer : statistics.banned_peers) {
      if (!may_be_banned(plan, peer)) {
        correct_peer_bans.push_back({{"node", node}, {"peer", peer}});
      }
    }
  }
  return {{"hop_delay_p50_ms", compute_percentile_ms(total.hop_delays, 50)},
          {"hop_delay_p99_ms", compute_percentile_ms(total.hop_delays, 99)},
          {"simd_kernel", total.simd_kernel},
          {"mean_uplink_queue_ms", round_to_thousandths(to_milliseconds(total.uplink_queue_time) /
                                                        total.sent_symbol_count)},
          {"uplink_estimate_ratio",
           {{"p5", compute_percentile(estimate_ratios, 5)},
            {"p50", compute_percentile(estimate_ratios, 50)},
            {"p95", compute_percentile(estimate_ratios, 95)}}},
          {"ban_count", ban_count},
          {"correct_peer_bans", correct_peer_bans},
          {"node_counters", total.counters}};
}

}  // namespace blockrelay::testnet
