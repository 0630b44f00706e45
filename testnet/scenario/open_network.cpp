#include "testnet/scenario/open_network.h"

#include <algorithm>
#include <map>

#include "testnet/scenario/table_reader.h"

namespace blockrelay::testnet {
namespace {

constexpr Range<double> kShareLimits{0, 100};
constexpr Range<double> kSecondLimits{0, 86'400};

/// Subnet i is chosen in proportion to 1 / (i + 1), as hosting providers are.
std::uint16_t draw_subnet(const Scenario& scenario, NodeIndex node) {
  const std::optional<std::size_t> count = scenario.network.discovery->subnet_count;
  if (!count || *count >= scenario.network.node_count) return node % kPublicSubnetCount;
  Random random(derive_seed(scenario.seed, "subnet", node));
  return std::min<std::size_t>(std::pow(*count + 1, random.draw_fraction()) - 1, *count - 1);
}

/// Returns the times of a Poisson process within the blocks' period, each with a random node.
std::vector<std::pair<Duration, NodeIndex>> draw_events(const Plan& plan, Random& random,
                                                        const std::vector<NodeIndex>& nodes,
                                                        double events_per_minute) {
  Duration period = kMeasuredPeriod;
  for (const PlannedRound& round : plan.rounds) period += round.interval;
  std::vector<std::pair<Duration, NodeIndex>> events;
  for (double time_s = 0; events_per_minute > 0 && !nodes.empty();) {
    time_s -= std::log1p(-random.draw_fraction()) * 60 / events_per_minute;
    if (time_s >= to_seconds(period)) break;
    events.emplace_back(from_seconds(time_s), nodes[random.draw_index(nodes.size())]);
  }
  return events;
}

}  // namespace

void read_discovery_keys(TableReader& reader, NetworkSettings& network) {
  bool is_enabled = false;
  reader.read_enum("topology", is_enabled, {"random", "discovery"});
  DiscoverySettings settings;
  const auto read_key = [&](std::string_view key, auto& output, auto limits) {
    if (!is_enabled && reader.has_key(key))
      reader.reject_key(key, "requires topology = \"discovery\"");
    if constexpr (requires { output.minimum; }) {
      reader.read_range(key, output, limits);
    } else if constexpr (requires { output.has_value(); }) {
      reader.read_optional_number(key, output, limits);
    } else {
      reader.read_number(key, output, limits);
    }
  };
  read_key("seed_count", settings.seed_count, Range<std::size_t>{1, network.node_count});
  read_key("start_interval_ms", settings.start_interval_ms, Range<double>{0, 60'000});
  read_key("formation_s", settings.formation_s, kSecondLimits);
  read_key("unreachable_percent", settings.unreachable_percent, kShareLimits);
  read_key("symmetric_nat_percent", settings.symmetric_nat_percent, kShareLimits);
  read_key("unfiltered_nat_percent", settings.unfiltered_nat_percent, kShareLimits);
  read_key("port_mapping_percent", settings.port_mapping_percent, kShareLimits);
  read_key("udp_blocked_percent", settings.udp_blocked_percent, kShareLimits);
  read_key("nat_timeout_s", settings.nat_timeout_s, Range<double>{0.1, 86'400});
  read_key("subnet_count", settings.subnet_count, Range<std::size_t>{1, kPublicSubnetCount});
  reader.read_string("links_file", network.links_file);
  if (reader.has_key("links_file") && (is_enabled || reader.has_key("peer_count")))
    reader.reject_key("links_file", "excludes peer_count and topology = \"discovery\"");
  if (!is_enabled) return;
  if (reader.has_key("peer_count"))
    reader.reject_key("peer_count", "does not apply to topology = \"discovery\"");
  if (settings.symmetric_nat_percent + settings.unfiltered_nat_percent > 100) {
    reader.reject_key("unfiltered_nat_percent", "and symmetric_nat_percent exceed 100 together");
  }
  network.discovery = settings;
}

void read_churn_keys(TableReader& reader, Scenario& scenario) {
  ChurnSettings& churn = scenario.churn;
  for (const char* key : {"percent_per_minute", "rebinding_percent_per_minute"}) {
    if (!scenario.network.discovery && reader.has_key(key))
      reader.reject_key(key, "requires network.topology = \"discovery\"");
  }
  reader.read_number("percent_per_minute", churn.percent_per_minute, {0, 1'000});
  reader.read_range("downtime_s", churn.downtime_s, kSecondLimits);
  reader.read_number("new_identity_percent", churn.new_identity_percent, kShareLimits);
  reader.read_number("rebinding_percent_per_minute", churn.rebinding_percent_per_minute,
                     {0, 10'000});
}

std::vector<NatSettings> draw_nats(const Scenario& scenario) {
  if (!scenario.network.discovery) return {};
  const DiscoverySettings& settings = *scenario.network.discovery;
  std::vector<NatSettings> nats;
  for (NodeIndex node = 0; node < scenario.network.node_count; ++node) {
    Random random(derive_seed(scenario.seed, "nat", node));
    const bool is_blocked = random.draw_boolean(settings.udp_blocked_percent / 100);
    const bool is_unreachable = random.draw_boolean(settings.unreachable_percent / 100);
    const double percent = random.draw_uniform(0, 100);
    NatKind kind = NatKind::kCone;
    if (percent >= 100 - settings.unfiltered_nat_percent) kind = NatKind::kUnfilteredCone;
    if (percent < settings.symmetric_nat_percent) kind = NatKind::kSymmetric;
    Random mapping_random(derive_seed(scenario.seed, "port mapping", node));
    const bool is_mapped = mapping_random.draw_boolean(settings.port_mapping_percent / 100);
    if (!is_unreachable || is_mapped) kind = NatKind::kPublic;
    if (is_blocked) kind = NatKind::kUdpBlocked;
    const auto [min_timeout_s, max_timeout_s] = settings.nat_timeout_s;
    nats.push_back({node < settings.seed_count ? NatKind::kPublic : kind,
                    from_seconds(random.draw_uniform(min_timeout_s, max_timeout_s)),
                    draw_subnet(scenario, node)});
  }
  return nats;
}

void plan_churn(Plan& plan) {
  if (!plan.scenario.network.discovery) return;
  const ChurnSettings& churn = plan.scenario.churn;
  std::vector<NodeIndex> stoppable_nodes, nat_nodes;
  for (NodeIndex node = plan.scenario.network.discovery->seed_count; node < plan.get_node_count();
       ++node) {
    const auto has_node = [&](const PlannedFault& fault) { return fault.has_node(node); };
    if (!plan.is_producer(node) && std::ranges::none_of(plan.faults, has_node))
      stoppable_nodes.push_back(node);
    if (plan.topology.network.nats[node].kind != NatKind::kPublic) nat_nodes.push_back(node);
  }
  Random random(derive_seed(plan.scenario.seed, "churn"));
  std::map<NodeIndex, Duration> restart_times;
  for (const auto& [time, node] : draw_events(
           plan, random, stoppable_nodes, churn.percent_per_minute / 100 * plan.get_node_count())) {
    if (restart_times.contains(node) && time <= restart_times[node]) continue;
    const Duration downtime =
        from_seconds(random.draw_uniform(churn.downtime_s.minimum, churn.downtime_s.maximum));
    restart_times[node] = time + downtime + 1s;
    const bool has_new_identity = random.draw_boolean(churn.new_identity_percent / 100);
    plan.faults.push_back({.kind = has_new_identity ? FaultKind::kWipe : FaultKind::kKill,
                           .nodes = {node},
                           .offset = time,
                           .duration = downtime,
                           .is_churn = true});
  }
  plan.rebindings = draw_events(plan, random, nat_nodes,
                                churn.rebinding_percent_per_minute / 100 * nat_nodes.size());
}

}  // namespace blockrelay::testnet
