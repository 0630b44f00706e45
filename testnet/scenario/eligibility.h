// Which nodes can be expected to hold a block, decided from the fault schedule alone.
#pragma once

#include "testnet/scenario/plan.h"

namespace blockrelay::testnet {

/// kNoDeadline stands for a start or an end that has not happened.
struct TimeInterval {
  TimePoint start = kNoDeadline;
  TimePoint end = kNoDeadline;

  /// Returns whether the interval has started and not ended.
  bool is_open() const { return start != kNoDeadline && end == kNoDeadline; }
  /// Excludes this interval's end, at which a fault is no longer active.
  bool overlaps(const TimeInterval& other) const { return start <= other.end && end > other.start; }
};

/// The label of a node that is faulty, killed or paused.
constexpr NodeIndex kNoComponent = UINT32_MAX;

/// Returns a label for each node. Nodes have the same label if they are correct, running and
/// connected through such nodes throughout period. fault_intervals parallels plan.faults.
std::vector<NodeIndex> label_components(const Plan& plan,
                                        std::span<const TimeInterval> fault_intervals,
                                        const TimeInterval& period, const PeerGraph& peers);
inline std::vector<NodeIndex> label_components(const Plan& plan,
                                               std::span<const TimeInterval> fault_intervals,
                                               const TimeInterval& period) {
  return label_components(plan, fault_intervals, period, plan.topology.peers);
}

/// Returns for each node whether it is in the producer's component during the measured period, or
/// in the largest component if the producer fails. The producer is not eligible.
/// With discovery, only a partition separates nodes, whether or not they have links, but a node
/// must have been running for 60 s, or for formation_s if that is shorter.
std::vector<bool> compute_eligibility(const Plan& plan,
                                      std::span<const TimeInterval> fault_intervals,
                                      NodeIndex producer, TimePoint publish_time);

}  // namespace blockrelay::testnet
