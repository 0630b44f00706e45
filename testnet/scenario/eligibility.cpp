#include "testnet/scenario/eligibility.h"

#include <algorithm>
#include <map>

namespace blockrelay::testnet {
namespace {

NodeIndex find_largest_component(const std::vector<NodeIndex>& labels) {
  std::vector<std::size_t> node_counts(labels.size());
  for (const NodeIndex label : labels) {
    if (label != kNoComponent) ++node_counts[label];
  }
  return std::max_element(node_counts.begin(), node_counts.end()) - node_counts.begin();
}

/// Links the nodes that are on the same side of every partition, through those that do not fail.
PeerGraph link_all_nodes(const Plan& plan, std::span<const TimeInterval> fault_intervals,
                         const TimeInterval& period) {
  std::vector<std::vector<std::size_t>> faults_by_node(plan.get_node_count());
  for (std::size_t index = 0; index < plan.faults.size(); ++index) {
    if (!fault_intervals[index].overlaps(period)) continue;
    for (const NodeIndex node : plan.faults[index].nodes) faults_by_node[node].push_back(index);
  }
  PeerGraph graph(plan.get_node_count());
  std::map<std::vector<std::size_t>, NodeIndex> hubs;
  for (NodeIndex node = 0; node < graph.size(); ++node) {
    const auto [hub, is_new] = hubs.try_emplace(faults_by_node[node], node);
    if (is_new) continue;
    graph[hub->second].push_back(node);
    graph[node].push_back(hub->second);
  }
  return graph;
}

void exclude_new_nodes(const Plan& plan, std::span<const TimeInterval> fault_intervals,
                       TimePoint publish_time, std::vector<bool>& is_eligible) {
  const Duration min_age =
      from_seconds(std::min(60.0, plan.scenario.network.discovery->formation_s));
  for (std::size_t index = 0; index < plan.faults.size(); ++index) {
    const PlannedFault& fault = plan.faults[index];
    if ((fault.kind == FaultKind::kKill || fault.kind == FaultKind::kWipe) &&
        fault_intervals[index].overlaps({publish_time - min_age, publish_time})) {
      for (const NodeIndex node : fault.nodes) is_eligible[node] = false;
    }
  }
}

}  // namespace

std::vector<NodeIndex> label_components(const Plan& plan,
                                        std::span<const TimeInterval> fault_intervals,
                                        const TimeInterval& period, const PeerGraph& peers) {
  std::vector<bool> is_failed(plan.get_node_count());
  std::vector<const PlannedFault*> partitions;
  for (std::size_t index = 0; index < plan.faults.size(); ++index) {
    const PlannedFault& fault = plan.faults[index];
    if (!fault_intervals[index].overlaps(period)) continue;
    if (fault.kind == FaultKind::kPartition) {
      partitions.push_back(&fault);
    } else {
      for (const NodeIndex node : fault.nodes) is_failed[node] = true;
    }
  }

  std::vector<NodeIndex> labels(plan.get_node_count(), kNoComponent);
  for (NodeIndex root = 0; root < labels.size(); ++root) {
    for (std::vector<NodeIndex> stack{root}; !stack.empty();) {
      const NodeIndex node = stack.back();
      stack.pop_back();
      if (is_failed[node] || labels[node] != kNoComponent) continue;
      labels[node] = root;
      for (const NodeIndex peer : peers[node]) {
        const auto cuts_link = [&](const PlannedFault* partition) {
          return partition->has_node(node) != partition->has_node(peer);
        };
        if (std::none_of(partitions.begin(), partitions.end(), cuts_link)) stack.push_back(peer);
      }
    }
  }
  return labels;
}

std::vector<bool> compute_eligibility(const Plan& plan,
                                      std::span<const TimeInterval> fault_intervals,
                                      NodeIndex producer, TimePoint publish_time) {
  const TimeInterval period{publish_time, publish_time + kMeasuredPeriod};
  const bool has_discovery = plan.scenario.network.discovery.has_value();
  const std::vector<NodeIndex> labels =
      has_discovery ? label_components(plan, fault_intervals, period,
                                       link_all_nodes(plan, fault_intervals, period))
                    : label_components(plan, fault_intervals, period);
  const NodeIndex eligible_label =
      labels[producer] == kNoComponent ? find_largest_component(labels) : labels[producer];
  std::vector<bool> is_eligible(labels.size());
  for (NodeIndex node = 0; node < labels.size(); ++node) {
    is_eligible[node] = node != producer && labels[node] == eligible_label;
  }
  if (has_discovery) exclude_new_nodes(plan, fault_intervals, publish_time, is_eligible);
  return is_eligible;
}

}  // namespace blockrelay::testnet
