#include "tests/peers_support/sybil_simulation.h"

#include <fmt/core.h>

#include <map>
#include <random>
#include <set>

#include <nlohmann/json.hpp>

#include "testnet/simulator/identity.h"
#include "testnet/simulator/simulated_cluster.h"

namespace blockrelay::testnet {
namespace {

/// The nodes ignore the scenario's graph, so peer_count only determines when block 0 is published.
Plan create_sybil_plan(const SybilSimulationOptions& options) {
  std::string scenario = fmt::format(
      "seed = {}\n"
      "[network]\nnode_count = {}\nscale = {}\npeer_count = [4, 6]\n"
      "[workload]\nblock_count = {}\nblock_interval_s = 60\n",
      options.seed, options.node_count, options.scale, options.block_count);
  if (options.behavior != SybilBehavior::kAbsent) {
    scenario += fmt::format(
        "[[fault]]\nkind = \"withhold\"\nnode_percent = 30\nblock = {}\noffset_ms = 0\n",
        options.behavior == SybilBehavior::kLaterWithholding ? options.block_count / 2 : 0);
  }
  return create_plan(parse_scenario(scenario, "sybil scenario", {}));
}

std::vector<NodeIndex> get_party(const Plan& plan) {
  return plan.faults.empty() ? std::vector<NodeIndex>() : plan.faults[0].nodes;
}

/// Returns a correct node that stays up.
NodeIndex add_churn(Plan& plan) {
  if (plan.faults.empty()) return 0;
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = 0; node < plan.get_node_count(); ++node) {
    if (!plan.faults[0].has_node(node) && !plan.is_producer(node)) nodes.push_back(node);
  }
  const std::size_t count = nodes.size() / 20;
  for (std::size_t round = 0; round + 1 < plan.rounds.size(); ++round) {
    plan.faults.push_back({.kind = FaultKind::kWipe,
                           .nodes = {&nodes.at(round * count), &nodes.at((round + 1) * count)},
                           .round_index = round,
                           .offset = 5s,
                           .duration = 15s});
  }
  return nodes.back();
}

class SybilSimulation {
 public:
  explicit SybilSimulation(const SybilSimulationOptions& options) : options_(options) {
    cluster_.set_config_override(std::bind_front(&SybilSimulation::configure_node, this));
    cluster_.set_ip_addresses(std::bind_front(&SybilSimulation::get_ip_address, this));
    for (std::size_t number = 0; number < party_.size(); ++number) {
      schedule_dial(party_[number], choose_targets(number), 60s);
    }
    schedule_sample();
  }

  SybilSimulationResult run_blocks() {
    const RunResult run = run_scenario(plan_, workload_, cluster_, run_options_);
    if (run.report_json.empty()) throw std::runtime_error(run.summary);
    const nlohmann::json report = nlohmann::json::parse(run.report_json);
    result_.violation_count = report.at("violations").size();
    result_.correct_peer_ban_count = report.at("summary").at("correct_peer_bans").size();
    for (const nlohmann::json& block : report.at("blocks")) {
      // The report's own t95 covers only the nodes that the scenario's graph connects.
      std::vector<double> times_ms;
      for (NodeIndex node = 0; node < options_.node_count; ++node) {
        const nlohmann::json& held_ms = block.at("held_ms").at(node);
        if (!is_sybil(node))
          times_ms.push_back(held_ms.is_null() ? INFINITY : held_ms.get<double>());
      }
      std::ranges::sort(times_ms);
      result_.t95_ms.push_back(times_ms[divide_rounding_up(times_ms.size() * 95, 100) - 1]);
      result_.missing_block_count += std::ranges::count(times_ms, INFINITY);
    }
    return result_;
  }

 private:
  using LinkKey = std::tuple<NodeIndex, NodeIndex, TimePoint>;

  bool is_sybil(NodeIndex node) const { return std::ranges::binary_search(party_, node); }

  void configure_node(NodeIndex node, EngineConfig& config) {
    config.peers.configured_peers = {make_simulated_address(seed_node_)};
    config.peers.is_discovery_enabled = true;
    config.peers.waits_for_start = true;
    if (!is_sybil(node)) return;
    config.peers.max_inbound_peer_count = kMaxInboundPeerLimit;
    if (options_.behavior == SybilBehavior::kSilent) config.producers.clear();
  }

  IpAddress get_ip_address(NodeIndex node) const {
    const std::size_t number = std::ranges::lower_bound(party_, node) - party_.begin();
    const std::uint32_t subnet =
        is_sybil(node) ? options_.node_count + number % options_.sybil_subnet_count : node;
    return make_ipv4_address(0x20000001 + (subnet << 16));
  }

  std::vector<NodeIndex> choose_targets(std::size_t sybil_number) {
    const std::size_t count_per_subnet = party_.size() / options_.sybil_subnet_count;
    std::vector<NodeIndex> targets;
    for (NodeIndex node = 0; node < options_.node_count; ++node) {
      const bool is_selected =
          !options_.uses_one_sybil_per_subnet ||
          node % count_per_subnet == sybil_number / options_.sybil_subnet_count;
      if (is_selected && !is_sybil(node)) targets.push_back(node);
    }
    std::ranges::shuffle(targets, random_);
    return targets;
  }

  void call_engine(NodeIndex node, std::function<void(TimePoint, Engine&)> call) {
    cluster_.send_request<Reply>(
        node,
        [call = std::move(call)](TimePoint now, SimulatedNode& server, const Responder<Reply>&) {
          call(now, server.get_process().get_engine());
        },
        [](const Reply&) {});
  }

  /// Makes a random target a configured peer. Their number is limited, so an unconnected one goes.
  void dial_target(TimePoint now, Engine& engine, const std::vector<NodeIndex>& targets) {
    constexpr std::size_t kMaxTargetCount = 60;
    std::vector<PeerAddress> addresses = engine.get_configured_peers();
    if (addresses.size() == kMaxTargetCount) {
      for (const PeerStatus& peer : engine.get_connected_peers()) {
        std::erase(addresses, make_simulated_address(get_simulated_node_index(peer.info.node_id)));
      }
      if (addresses.empty()) return;
      engine.remove_peer(now, addresses[random_() % addresses.size()].node_id);
    }
    engine.add_peer(now, make_simulated_address(targets[random_() % targets.size()]));
  }

  void schedule_dial(NodeIndex sybil, const std::vector<NodeIndex>& targets, Duration delay) {
    if (targets.empty()) return;
    cluster_.schedule_task(cluster_.get_time() + delay, [=, this] {
      call_engine(sybil,
                  [=, this](TimePoint now, Engine& engine) { dial_target(now, engine, targets); });
      schedule_dial(sybil, targets, 500ms);
    });
  }

  /// Each second, evaluates the peer lists that were requested a second earlier.
  void schedule_sample() {
    cluster_.schedule_task(cluster_.get_time() + 1s, [this] {
      count_closed_links();
      if (cluster_.get_time() >= majority_time_) record_majorities();
      peers_.clear();
      for (NodeIndex node = 0; node < options_.node_count; ++node) {
        if (is_sybil(node) || !cluster_.is_running(node)) continue;
        call_engine(node, [=, this](TimePoint now, Engine& engine) {
          peers_[node] = engine.get_connected_peers();
          const std::uint64_t height = engine.get_block_index().get_tip().height;
          if (height > std::exchange(max_height_, std::max(max_height_, height)))
            majority_time_ = now + 54s;
        });
      }
      schedule_sample();
    });
  }

  void count_closed_links() {
    std::set<LinkKey> links;
    for (const auto& [node, statuses] : peers_) {
      for (const PeerStatus& status : statuses) {
        const NodeIndex peer = get_simulated_node_index(status.info.node_id);
        if (node < peer && !is_sybil(peer) && cluster_.get_time() - status.connect_time >= 6s) {
          links.emplace(node, peer, status.connect_time);
        }
      }
    }
    std::erase_if(lasting_links_, [&](const LinkKey& link) { return links.contains(link); });
    const std::size_t first_height = options_.block_count / 2;
    if (max_height_ >= first_height && max_height_ < options_.block_count) {
      result_.close_rate += 60.0 * lasting_links_.size() / (options_.block_count - first_height) /
                            (options_.node_count - party_.size());
    }
    lasting_links_ = std::move(links);
  }

  void record_majorities() {
    majority_time_ = kNoDeadline;
    double majority_count = 0;
    for (const auto& [node, statuses] : peers_) {
      const std::size_t sybil_count = std::ranges::count_if(statuses, [&](const PeerStatus& peer) {
        return is_sybil(get_simulated_node_index(peer.info.node_id));
      });
      majority_count += 2 * sybil_count < statuses.size();
      result_.isolated_count += sybil_count == statuses.size();
    }
    result_.majority_shares.push_back(majority_count / (options_.node_count - party_.size()));
  }

  const SybilSimulationOptions options_;
  const RunOptions run_options_{.mode = "simulation", .fidelity = "modelled"};
  Plan plan_ = create_sybil_plan(options_);
  /// Sorted.
  const std::vector<NodeIndex> party_ = get_party(plan_);
  const NodeIndex seed_node_ = add_churn(plan_);
  const Workload workload_{plan_};
  SimulatedCluster cluster_{plan_, workload_, run_options_, {.fidelity = Fidelity::kModelled}};
  std::mt19937_64 random_{options_.seed};
  std::map<NodeIndex, std::vector<PeerStatus>> peers_;
  std::set<LinkKey> lasting_links_;
  std::uint64_t max_height_ = 0;
  TimePoint majority_time_ = kNoDeadline;
  SybilSimulationResult result_;
};

}  // namespace

SybilSimulationResult run_sybil_simulation(const SybilSimulationOptions& options) {
  return SybilSimulation(options).run_blocks();
}

}  // namespace blockrelay::testnet
