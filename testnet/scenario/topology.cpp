#include "testnet/scenario/topology.h"

#include <algorithm>
#include <numeric>
#include <queue>

#include "testnet/scenario/geography.h"
#include "testnet/scenario/links_file.h"
#include "testnet/scenario/open_network.h"

namespace blockrelay::testnet {
namespace {

/// Builds a connected random graph. Every degree is within peer_count, except that one node has a
/// peer less if the range allows only an odd total.
class GraphBuilder {
 public:
  GraphBuilder(const NetworkSettings& settings, std::uint64_t seed)
      : random_(seed),
        min_degree_(std::min(settings.peer_count.minimum, settings.node_count - 1)),
        max_degree_(std::min(settings.peer_count.maximum, settings.node_count - 1)),
        order_(settings.node_count),
        peers_(settings.node_count) {}

  std::vector<std::vector<NodeIndex>> build_graph() && {
    std::iota(order_.begin(), order_.end(), 0);
    random_.shuffle_values(order_);
    for (std::size_t index = 1; index < order_.size(); ++index) {
      add_link(order_[index - 1], order_[index]);
    }
    add_random_links();
    for (const NodeIndex node : order_) {
      while (peers_[node].size() < min_degree_ && raise_degree(node)) continue;
    }
    for (auto& peers : peers_) std::sort(peers.begin(), peers.end());
    return std::move(peers_);
  }

 private:
  bool can_link(NodeIndex first, NodeIndex second) const {
    return first != second && std::count(peers_[first].begin(), peers_[first].end(), second) == 0;
  }

  void add_link(NodeIndex first, NodeIndex second) {
    peers_[first].push_back(second);
    peers_[second].push_back(first);
  }

  /// The configuration model: pairs the free slots of all nodes at random.
  void add_random_links() {
    std::vector<NodeIndex> slots;
    for (const NodeIndex node : order_) {
      const std::size_t degree = min_degree_ + random_.draw_index(max_degree_ - min_degree_ + 1);
      for (std::size_t slot = peers_[node].size(); slot < degree; ++slot) slots.push_back(node);
    }
    random_.shuffle_values(slots);
    for (std::size_t index = 1; index < slots.size(); index += 2) {
      if (can_link(slots[index - 1], slots[index])) add_link(slots[index - 1], slots[index]);
    }
  }

  bool raise_degree(NodeIndex node) {
    const std::size_t start = random_.draw_index(order_.size());
    for (std::size_t step = 0; step < order_.size(); ++step) {
      const NodeIndex other = order_[(start + step) % order_.size()];
      if (peers_[other].size() + (other == node) >= max_degree_) continue;
      if (can_link(node, other)) {
        add_link(node, other);
        return true;
      }
      if (split_link(node, other)) return true;
    }
    return false;
  }

  /// Replaces some link a-b by a-first and second-b. The graph stays connected, because first and
  /// second are equal or linked.
  bool split_link(NodeIndex first, NodeIndex second) {
    for (const NodeIndex left : order_) {
      if (!can_link(first, left)) continue;
      for (const NodeIndex right : peers_[left]) {
        if (!can_link(second, right)) continue;
        std::erase(peers_[left], right);
        std::erase(peers_[right], left);
        add_link(first, left);
        add_link(second, right);
        return true;
      }
    }
    return false;
  }

  Random random_;
  std::size_t min_degree_;
  std::size_t max_degree_;
  std::vector<NodeIndex> order_;
  std::vector<std::vector<NodeIndex>> peers_;
};

std::size_t compute_ring_distance(std::size_t region_count, NodeIndex first, NodeIndex second) {
  const std::size_t difference = (std::max(first, second) - std::min(first, second)) % region_count;
  return std::min(difference, region_count - difference);
}

/// Node n is in region n % region_count. Each ring distance has an equal share of the RTT range,
/// or with kSites a single RTT.
PathProperties compute_path(const NetworkSettings& settings, std::uint64_t seed, NodeIndex first,
                            NodeIndex second) {
  const std::uint64_t pair = std::min(first, second) * kMaxNodeCount + std::max(first, second);
  Random random(derive_seed(seed, "path", pair));
  double position = random.draw_fraction();
  if (settings.rtt_model == RttModel::kRegions) {
    const std::size_t distance_count = settings.region_count / 2 + 1;
    position += compute_ring_distance(settings.region_count, first, second);
    position /= distance_count;
  } else if (settings.rtt_model == RttModel::kSites) {
    position = 1.0 * compute_ring_distance(settings.region_count, first, second) /
               std::max<std::size_t>(1, settings.region_count / 2);
  }
  const auto [min_rtt_ms, max_rtt_ms] = settings.rtt_ms;
  const double rtt_ms =
      settings.rtt_model == RttModel::kCities
          ? std::clamp(compute_city_rtt_ms(seed, first, second), min_rtt_ms, max_rtt_ms)
          : min_rtt_ms + position * (max_rtt_ms - min_rtt_ms);
  const auto [min_loss_percent, max_loss_percent] = settings.loss_percent;
  return {.one_way_delay = from_seconds(rtt_ms / 1e3) / 2,
          .loss_rate = random.draw_uniform(min_loss_percent, max_loss_percent) / 100};
}

/// Each property has its own random sequence, so setting one key changes no other property.
AccessLink draw_access_link(const Scenario& scenario, NodeIndex node, double uplink_rate) {
  const NetworkSettings& settings = scenario.network;
  const auto draw_value = [&](std::string_view key, Range<double> range) {
    return Random(derive_seed(scenario.seed, key, node)).draw_uniform(range.minimum, range.maximum);
  };
  const auto is_selected = [&](std::string_view key, double percent) {
    return draw_value(key, {0, 100}) < percent;
  };
  const double downlink_factor = is_selected("symmetric", settings.symmetric_percent)
                                     ? 1
                                     : draw_value("downlink", settings.downlink_factor);
  return {.uplink_rate = uplink_rate,
          .downlink_rate = uplink_rate * downlink_factor,
          .jitter = from_seconds(draw_value("jitter", settings.jitter_ms) / 1e3),
          .jitter_reorders = settings.jitter_reorders,
          .burst_bytes = draw_value("burst", settings.burst_bytes) / settings.scale,
          .tcp_flow_count = is_selected("tcp flow", settings.tcp_flow_percent),
          .has_fair_queueing = is_selected("fair queueing", settings.fair_queueing_percent),
          .wakeup_delay = from_seconds(draw_value("wakeup", settings.wakeup_delay_ms) / 1e3),
          .queue_capacity = from_seconds(draw_value("queue", settings.queue_ms) / 1e3)};
}

}  // namespace

Topology generate_topology(const Scenario& scenario) {
  const NetworkSettings& settings = scenario.network;
  Topology topology;
  topology.peers = settings.discovery || !settings.links_file.empty()
                       ? PeerGraph(settings.node_count)
                       : GraphBuilder(settings, derive_seed(scenario.seed, "graph")).build_graph();
  topology.network = {
      .seed = scenario.seed,
      .get_path = std::bind_front(compute_path, settings, scenario.seed),
      .loss_burst_length = settings.loss_burst_length,
      .background_rate = from_mbps(settings.background_mbps) / settings.scale,
      .duplication_rate = settings.duplication_percent / 100,
      .nats = draw_nats(scenario),
  };
  if (!settings.links_file.empty()) load_links_file(settings, topology);
  Random random(derive_seed(scenario.seed, "uplinks"));
  for (std::size_t node = 0; node < settings.node_count; ++node) {
    const auto [min_mbps, max_mbps] = settings.uplink_mbps;
    double mbps = random.draw_uniform(min_mbps, max_mbps);
    if (const std::size_t step_count = settings.uplink_step_count; step_count > 0) {
      // Every region gets every rate.
      const std::size_t step =
          (node / settings.region_count + node % settings.region_count) % step_count;
      mbps = min_mbps + (max_mbps - min_mbps) * step / (step_count - 1);
    }
    topology.uplink_mbps.push_back(mbps);
    topology.network.nodes.push_back(
        draw_access_link(scenario, node, from_mbps(mbps) / settings.scale));
  }
  return topology;
}

std::vector<Duration> compute_shortest_delays(const Topology& topology, NodeIndex source) {
  using Entry = std::pair<Duration, NodeIndex>;
  std::vector<Duration> delays(topology.get_node_count(), Duration::max());
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> frontier;
  frontier.emplace(Duration{}, source);
  while (!frontier.empty()) {
    const auto [delay, node] = frontier.top();
    frontier.pop();
    if (delay >= delays[node]) continue;
    delays[node] = delay;
    for (const NodeIndex peer : topology.peers[node]) {
      frontier.emplace(delay + topology.network.get_path(node, peer).one_way_delay, peer);
    }
  }
  return delays;
}

}  // namespace blockrelay::testnet
