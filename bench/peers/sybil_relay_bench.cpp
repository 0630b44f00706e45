// Blocks over a discovered, churning mesh of whole simulated nodes, 30% of which are one party in
// 16 subnets. The party withholds block data and dials correct nodes. The results are the counters.
#include <benchmark/benchmark.h>

#include <map>
#include <random>

#include <nlohmann/json.hpp>

#include "testnet/simulator/identity.h"
#include "testnet/simulator/simulated_cluster.h"

namespace blockrelay::testnet {
namespace {

constexpr std::size_t kSybilSubnetCount = 16;
/// The nodes ignore the scenario's graph, so peer_count only determines when block 0 is published.
constexpr std::string_view kSybilScenario = R"(
[network]
scale = 16
peer_count = [4, 6]
[workload]
block_count = 5
block_interval_s = 60
[[fault]]
kind = "withhold"
node_percent = 30
block = 0
offset_ms = 0
)";

/// Before each later block, wipes 5% of the correct nodes for 15 s. Returns a node that stays up.
NodeIndex add_churn(Plan& plan) {
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = 0; node < plan.get_node_count(); ++node) {
    if (!plan.faults[0].has_node(node) && !plan.is_producer(node)) nodes.push_back(node);
  }
  const std::size_t count = nodes.size() / 20;
  for (std::size_t round = 0; round + 1 < plan.rounds.size(); ++round) {
    plan.faults.push_back({.kind = FaultKind::kWipe,
                           .nodes = {&nodes[round * count], &nodes[(round + 1) * count]},
                           .round_index = round,
                           .offset = 5s,
                           .duration = 15s});
  }
  return nodes.back();
}

class SybilDialer {
 public:
  SybilDialer(const Plan& plan, SimulatedCluster& cluster, bool uses_one_per_subnet)
      : party_(plan.faults[0]),
        node_count_(plan.get_node_count()),
        cluster_(cluster),
        random_(plan.scenario.seed) {
    const std::size_t count_per_subnet = party_.nodes.size() / kSybilSubnetCount;
    for (std::size_t number = 0; number < party_.nodes.size(); ++number) {
      std::vector<NodeIndex> targets;
      for (NodeIndex node = 0; node < node_count_; ++node) {
        const bool is_selected =
            !uses_one_per_subnet || node % count_per_subnet == number / kSybilSubnetCount;
        if (is_selected && !party_.has_node(node)) targets.push_back(node);
      }
      std::ranges::shuffle(targets, random_);
      targets.resize(std::min<std::size_t>(targets.size(), 60));  // Each becomes a configured peer.
      if (!targets.empty()) schedule_dial(party_.nodes[number], targets, 60s);
    }
    cluster.set_ip_addresses([this](NodeIndex node) {
      const std::size_t number =
          std::ranges::lower_bound(party_.nodes, node) - party_.nodes.begin();
      const std::uint32_t subnet =
          party_.has_node(node) ? node_count_ + number % kSybilSubnetCount : node;
      return make_ipv4_address(0x20000001 + (subnet << 16));
    });
  }

 private:
  void schedule_dial(NodeIndex sybil, const std::vector<NodeIndex>& targets, Duration delay) {
    cluster_.schedule_task(cluster_.get_time() + delay, [=, this] {
      const PeerAddress target = make_simulated_address(targets[random_() % targets.size()]);
      const auto add_peer = [target](TimePoint now, SimulatedNode& node, const Responder<Reply>&) {
        node.get_process().get_engine().add_peer(now, target);
      };
      cluster_.send_request<Reply>(sybil, add_peer, [](const Reply&) {});
      schedule_dial(sybil, targets, 500ms);
    });
  }

  const PlannedFault& party_;
  std::size_t node_count_;
  SimulatedCluster& cluster_;
  std::mt19937_64 random_;
};

/// Counts, at the end of the run, the correct nodes with a majority of correct links, and the
/// blocks that a correct node lacks although a correct peer of over 10 s holds them.
void inspect_final_links(benchmark::State& state, const Plan& plan, SimulatedCluster& cluster,
                         const nlohmann::json& blocks) {
  const PlannedFault& party = plan.faults[0];
  std::map<NodeIndex, std::vector<PeerStatus>> peers;
  for (NodeIndex node = 0; node < plan.get_node_count(); ++node) {
    const auto read_peers = [&peers, node](TimePoint, SimulatedNode& server,
                                           const Responder<Reply>&) {
      peers[node] = server.get_process().get_engine().get_connected_peers();
    };
    if (!party.has_node(node)) cluster.send_request<Reply>(node, read_peers, [](const Reply&) {});
  }
  cluster.advance_time(100ms);
  for (const auto& [node, statuses] : peers) {
    std::size_t correct_count = 0;
    for (const PeerStatus& status : statuses) {
      const NodeIndex peer = get_simulated_node_index(status.info.node_id);
      if (party.has_node(peer)) continue;
      ++correct_count;
      for (const nlohmann::json& block : blocks) {
        const nlohmann::json& held = block.at("held_ms");
        state.counters["missing_beside_holder"] += held.at(node).is_null() &&
                                                   !held.at(peer).is_null() &&
                                                   cluster.get_time() - status.connect_time > 10s;
      }
    }
    state.counters["isolated_nodes"] += correct_count == 0;
    state.counters["majority_share"] +=
        (2 * correct_count > statuses.size() ? 1.0 : 0.0) / peers.size();
  }
}

void relay_despite_many_identities(benchmark::State& state) {
  Plan plan = create_plan(parse_scenario(kSybilScenario, "kSybilScenario",
                                         {"network.node_count=" + std::to_string(state.range(0)),
                                          "seed=" + std::to_string(state.range(2))}));
  const NodeIndex seed_node = add_churn(plan);
  const Workload workload(plan);
  const RunOptions options{.mode = "simulation", .fidelity = "modelled"};
  for ([[maybe_unused]] const auto iteration : state) {
    SimulatedCluster cluster(plan, workload, options, {.fidelity = Fidelity::kModelled});
    cluster.set_config_override([&](NodeIndex node, EngineConfig& config) {
      config.peers.configured_peers = {make_simulated_address(seed_node)};
      config.peers.is_discovery_enabled = true;
      if (plan.faults[0].has_node(node)) config.peers.max_inbound_peer_count = kMaxInboundPeerLimit;
    });
    SybilDialer dialer(plan, cluster, /*uses_one_per_subnet=*/state.range(1) == 1);
    const RunResult result = run_scenario(plan, workload, cluster, options);
    if (result.report_json.empty()) return state.SkipWithError(result.summary.c_str());
    const nlohmann::json report = nlohmann::json::parse(result.report_json);
    inspect_final_links(state, plan, cluster, report.at("blocks"));
    state.counters["exit_code"] = static_cast<int>(result.exit_code);
    state.counters["violations"] = report.at("violations").size();
    for (const nlohmann::json& block : report.at("blocks")) {
      const nlohmann::json& t95 = block.at("t95_ms");
      state.counters["t95_ms_" + block.at("index").dump()] =
          t95.is_null() ? INFINITY : t95.get<double>();
      for (NodeIndex node = 0; node < plan.get_node_count(); ++node) {
        state.counters["never_held"] +=
            !plan.faults[0].has_node(node) && block.at("held_ms").at(node).is_null();
      }
    }
  }
}
BENCHMARK(relay_despite_many_identities)
    ->Iterations(1)
    ->ArgNames({"nodes", "one_per_subnet", "seed"})
    ->ArgsProduct({{110, 300, 1'000}, {0, 1}, {2, 3}});

}  // namespace
}  // namespace blockrelay::testnet
