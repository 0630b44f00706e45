#include "testnet/report/discovery_report.h"

#include <fmt/core.h>

#include "testnet/report/diagnostics_report.h"
#include "testnet/report/statistics.h"

namespace blockrelay::testnet {

Plan apply_graph(const Plan& plan, const PeerGraph& graph) {
  Plan result = plan;
  if (!graph.empty()) result.topology.peers = graph;
  return result;
}

Json report_block_graph(const Plan& plan, const RunRecord& record, BlockOrdinal block) {
  const BlockCoverage coverage = compute_coverage(plan, record, block);
  const std::vector<Duration> delays =
      compute_shortest_delays(plan.topology, plan.blocks[block].producer);
  std::size_t isolated_count = 0;
  std::map<NatKind, std::vector<double>> counts_by_kind;
  for (NodeIndex node = 0; node < plan.get_node_count(); ++node) {
    if (!coverage.is_eligible[node]) continue;
    isolated_count += delays[node] == Duration::max();
    counts_by_kind[plan.topology.network.nats[node].kind].push_back(
        plan.topology.peers[node].size());
  }
  Json peer_counts = Json::object();
  for (const auto& [kind, counts] : counts_by_kind) {
    peer_counts[std::string(kNatKindNames[static_cast<int>(kind)])] = {
        {"node_count", counts.size()},
        {"minimum", compute_percentile(counts, 0)},
        {"median", compute_percentile(counts, 50)},
        {"maximum", compute_percentile(counts, 100)}};
  }
  return {{"isolated_count", isolated_count},
          {"peer_counts", peer_counts},
          {"links", report_topology(plan, record).at("links")}};
}

Json report_discovery(const Plan& plan, const RunRecord& record) {
  const DiscoveryRecord& discovery = record.discovery;
  const TimeInterval& period = discovery.measured_period;
  std::vector<double> join_times_s, rejoin_times_s;
  for (const auto& [node, start_time, join_time] : discovery.joins) {
    (start_time < period.start ? join_times_s : rejoin_times_s)
        .push_back(get_elapsed_ms(start_time, join_time) / 1e3);
  }
  double handshake_count = 0;
  for (NodeIndex seed = 0; seed < plan.scenario.network.discovery->seed_count; ++seed) {
    const auto& statistics = record.nodes[seed].statistics;
    if (statistics && statistics->counters.contains("handshake_count"))
      handshake_count += statistics->counters.at("handshake_count");
  }
  const double node_hours = plan.get_node_count() * to_seconds(period.end - period.start) / 3'600;
  return {
      {"formation_s", discovery.formation_time ? to_seconds(*discovery.formation_time) : INFINITY},
      {"join_time_p95_s", compute_percentile(join_times_s, 95)},
      {"rejoin_time_p95_s", compute_percentile(rejoin_times_s, 95)},
      {"seed_handshakes_per_s",
       round_to_thousandths(handshake_count / to_seconds(period.end - record.start_time))},
      {"closes_per_node_hour", round_to_thousandths(discovery.close_count / node_hours)}};
}

std::string format_discovery(const Json& report) {
  const Json& summary = report.at("summary");
  if (!summary.contains("formation_s")) return "";
  std::size_t isolated_count = 0;
  for (const Json& block : report.at("blocks"))
    isolated_count = std::max(isolated_count, block.at("isolated_count").get<std::size_t>());
  const auto format_seconds = [&](const char* key) {
    return format_milliseconds(1e3 * summary.at(key).get<double>());
  };
  return fmt::format(
      "{:<10} up to {} nodes isolated; formation {}; join p95 {}, after a restart {}\n",
      "Discovery", isolated_count, format_seconds("formation_s"), format_seconds("join_time_p95_s"),
      format_seconds("rejoin_time_p95_s"));
}

}  // namespace blockrelay::testnet
