#include "testnet/scenario/eligibility.h"

#include <algorithm>

namespace blockrelay::testnet {
namespace {

NodeIndex find_largest_component(const std::vector<NodeIndex>& labels) {
  std::vector<std::size_t> node_counts(labels.size());
  for (const NodeIndex label : labels) {
    if (label != kNoComponent) ++node_counts[label];
  }
  return std::max_element(node_counts.begin(), node_counts.end()) - node_counts.begin();
}

}  // namespace

std::vector<NodeIndex> label_components(const Plan& plan,
                                        std::span<const TimeInterval> fault_intervals,
                                        const TimeInterval& period) {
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
      for (const NodeIndex peer : plan.topology.peers[node]) {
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
  const std::vector<NodeIndex> labels =
      label_components(plan, fault_intervals, {publish_time, publish_time + kMeasuredPeriod});
  const NodeIndex eligible_label =
      labels[producer] == kNoComponent ? find_largest_component(labels) : labels[producer];
  std::vector<bool> is_eligible(labels.size());
  for (NodeIndex node = 0; node < labels.size(); ++node) {
    is_eligible[node] = node != producer && labels[node] == eligible_label;
  }
  return is_eligible;
}

}  // namespace blockrelay::testnet
