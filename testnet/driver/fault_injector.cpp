#include "testnet/driver/fault_injector.h"

#include <fmt/core.h>

#include <algorithm>

namespace blockrelay::testnet {
namespace {

/// If several of these faults are active on one node, the last applies.
constexpr std::array kBehaviorsByFaultKind{
    std::pair(FaultKind::kWithhold, NodeBehavior::kWithhold),
    std::pair(FaultKind::kFalseClaims, NodeBehavior::kClaimEverything),
    std::pair(FaultKind::kFlood, NodeBehavior::kFlood),
    std::pair(FaultKind::kCorruptSymbols, NodeBehavior::kCorruptSymbols)};

/// Two behaviors for each ClaimStrategy after kMixed. Consecutive liars collude as such a pair.
constexpr std::array kLiarBehaviors{
    std::array{NodeBehavior::kClaimEverything, NodeBehavior::kClaimEverything},
    std::array{NodeBehavior::kAttractLowStripes, NodeBehavior::kAttractHighStripes},
    std::array{NodeBehavior::kUnderstateLatency, NodeBehavior::kUnderstateLatency},
    std::array{NodeBehavior::kTrickleSymbols, NodeBehavior::kTrickleSymbols}};
static_assert(kLiarBehaviors.size() + 1 == kClaimStrategyNames.size());

/// Precondition: node belongs to the false_claims fault with this index.
NodeBehavior select_liar_behavior(const Plan& plan, std::size_t index, NodeIndex node) {
  const std::vector<NodeIndex>& nodes = plan.faults[index].nodes;
  const std::size_t rank = std::ranges::lower_bound(nodes, node) - nodes.begin();
  const ClaimStrategy strategy = plan.scenario.faults[index].strategy;
  const std::size_t pair_index = strategy == ClaimStrategy::kMixed
                                     ? (plan.scenario.seed + rank / 2) % kLiarBehaviors.size()
                                     : static_cast<std::size_t>(strategy) - 1;
  return kLiarBehaviors[pair_index][rank % 2];
}

}  // namespace

FaultInjector::FaultInjector(RunContext& context, Listener listener)
    : context_(context),
      listener_(std::move(listener)),
      nodes_(context.plan.get_node_count()),
      partition_ids_(context.plan.faults.size()),
      initial_action_counts_(context.plan.faults.size()) {}

void FaultInjector::start_nodes() {
  const auto& discovery = context_.plan.scenario.network.discovery;
  for (const NodeIndex node : context_.local_nodes) {
    if (discovery) {
      context_.cluster.schedule_task(context_.cluster.get_time() + discovery->get_start_delay(node),
                                     [this, node] { start_node(node); });
    } else {
      start_node(node);
    }
  }
}

Duration FaultInjector::get_lead_time(std::size_t round) const {
  Duration lead_time{};
  for (const PlannedFault& fault : context_.plan.faults) {
    if (fault.round_index == round) lead_time = std::max(lead_time, -fault.offset);
  }
  return lead_time;
}

void FaultInjector::schedule_early_faults(std::size_t round, TimePoint planned_publish_time) {
  for (std::size_t index = 0; index < context_.plan.faults.size(); ++index) {
    const PlannedFault& fault = context_.plan.faults[index];
    if (fault.round_index == round && fault.offset < 0s)
      schedule_fault(index, planned_publish_time);
  }
}

void FaultInjector::schedule_late_faults(std::size_t round, TimePoint publish_time) {
  for (std::size_t index = 0; index < context_.plan.faults.size(); ++index) {
    const PlannedFault& fault = context_.plan.faults[index];
    if (fault.round_index == round && fault.offset >= 0s) schedule_fault(index, publish_time);
  }
}

bool FaultInjector::is_finished() const {
  const std::vector<TimeInterval>& intervals = context_.record.fault_intervals;
  return !context_.has_temporary_fault() &&
         std::none_of(intervals.begin(), intervals.end(),
                      [](const TimeInterval& interval) { return interval.start == kNoDeadline; });
}

void FaultInjector::check_open_faults() {
  for (std::size_t index = 0; index < context_.plan.faults.size(); ++index) {
    if (context_.record.fault_intervals[index].is_open()) check_faulty_actions(index);
  }
}

void FaultInjector::schedule_fault(std::size_t index, TimePoint publish_time) {
  context_.cluster.schedule_task(publish_time + context_.plan.faults[index].offset,
                                 [this, index] { start_fault(index); });
}

void FaultInjector::start_fault(std::size_t index) {
  const PlannedFault& fault = context_.plan.faults[index];
  const auto is_affected = [&](NodeIndex node) {
    return fault.kind == FaultKind::kWipe || context_.processes[node].state != NodeState::kStopped;
  };
  context_.record.fault_effects[index].has_running_node =
      std::ranges::any_of(fault.nodes, is_affected);
  const TimePoint now = context_.cluster.get_time();
  context_.last_change_time = context_.record.fault_intervals[index].start = now;
  context_.history.write_fault(now, "fault_start", index, fault);
  initial_action_counts_[index] = count_faulty_actions(index);
  if (fault.kind == FaultKind::kPartition) {
    partition_ids_[index] =
        context_.cluster.get_network().add_partition(fault.nodes, fault.direction);
  }
  for (const NodeIndex node : fault.nodes) reconcile_node(node);
  if (fault.kind == FaultKind::kWipe) {
    for (const NodeIndex node : fault.nodes) nodes_[node].wipe_time = now;
  }
  if (fault.duration) {
    context_.cluster.schedule_task(now + *fault.duration, [this, index] { end_fault(index); });
  }
  if (fault.is_churn) return;
  context_.print_progress(fmt::format("fault {} started: {} of {} node(s)", index,
                                      get_fault_name(fault.kind), fault.nodes.size()));
}

void FaultInjector::end_fault(std::size_t index) {
  const PlannedFault& fault = context_.plan.faults[index];
  check_faulty_actions(index);
  const TimePoint now = context_.cluster.get_time();
  context_.last_change_time = context_.record.fault_intervals[index].end = now;
  context_.history.write_fault(now, "fault_end", index, fault);
  if (fault.kind == FaultKind::kPartition) {
    context_.cluster.get_network().remove_partition(partition_ids_[index]);
  }
  if (fault.is_churn && fault.kind == FaultKind::kWipe) {
    context_.cluster.replace_node_key(fault.nodes.front());
    context_.cluster.get_network().get_nat_model()->rebind_node(fault.nodes.front());
  }
  for (const NodeIndex node : fault.nodes) reconcile_node(node);
  if (!fault.is_churn) context_.print_progress(fmt::format("fault {} ended", index));
}

std::uint64_t FaultInjector::count_faulty_actions(std::size_t index) {
  const PlannedFault& fault = context_.plan.faults[index];
  if (!is_misbehavior(fault.kind)) return 0;
  std::uint64_t count = 0;
  for (const NodeIndex node : fault.nodes) {
    if (context_.is_local(node)) count += context_.cluster.get_faulty_action_count(node);
  }
  return count;
}

void FaultInjector::check_faulty_actions(std::size_t index) {
  context_.record.fault_effects[index].has_faulty_action =
      count_faulty_actions(index) > initial_action_counts_[index];
}

void FaultInjector::record_ineffective_faults() {
  for (std::size_t index = 0; index < context_.plan.faults.size(); ++index) {
    const PlannedFault& fault = context_.plan.faults[index];
    const FaultKind kind = fault.kind;
    const FaultEffect& effect = context_.record.fault_effects[index];
    if (!effect.has_running_node) record_ineffective_fault(index, "it selected no running node");
    if ((kind == FaultKind::kPartition || kind == FaultKind::kPause) &&
        fault.duration == Duration::zero()) {
      record_ineffective_fault(index, "its duration_s is 0");
    }
    if (kind == FaultKind::kPartition && fault.nodes.size() == nodes_.size()) {
      record_ineffective_fault(index, "it selected every node");
    }
    if (!is_misbehavior(kind) || effect.has_faulty_action) continue;
    record_ineffective_fault(index,
                             kind == FaultKind::kFlood
                                 ? "its nodes had no link while it was active"
                                 : "its nodes had no block data to send while it was active");
  }
}

void FaultInjector::record_ineffective_fault(std::size_t index, std::string_view reason) {
  context_.record.failures.push_back(fmt::format("fault {} ({}) did not take effect: {}", index,
                                                 get_fault_name(context_.plan.faults[index].kind),
                                                 reason));
}

void FaultInjector::reconcile_node(NodeIndex node) {
  if (!context_.is_local(node)) return;
  NodeProcess& process = context_.processes[node];
  if (context_.has_active_fault(node, FaultKind::kKill) ||
      context_.has_active_fault(node, FaultKind::kWipe)) {
    if (process.state == NodeState::kStopped) return;
    process = {.state = NodeState::kStopped, .kill_count = process.kill_count + 1};
    context_.cluster.kill_node(node);
    context_.history.write_node_stop(node);
  } else if (process.state == NodeState::kStopped) {
    start_node(node);
  } else if (process.state != NodeState::kStarting) {
    reconcile_started_node(node);
  }
}

void FaultInjector::reconcile_started_node(NodeIndex node) {
  NodeBehavior behavior = NodeBehavior::kCorrect;
  for (const auto& [kind, kind_behavior] : kBehaviorsByFaultKind) {
    const std::optional<std::size_t> index = context_.find_active_fault(node, kind);
    if (!index) continue;
    behavior = makes_false_claims(kind_behavior) ? select_liar_behavior(context_.plan, *index, node)
                                                 : kind_behavior;
  }
  if (std::exchange(nodes_[node].behavior, behavior) != behavior) {
    context_.cluster.set_behavior(node, behavior);
  }

  const bool is_paused = context_.has_active_fault(node, FaultKind::kPause);
  const NodeState state = is_paused ? NodeState::kPaused : NodeState::kRunning;
  const NodeState previous_state = std::exchange(context_.processes[node].state, state);
  if (previous_state == state) return;
  if (is_paused) return context_.cluster.pause_node(node);
  if (previous_state == NodeState::kPaused) context_.cluster.resume_node(node);
  listener_.handle_running(node);
}

void FaultInjector::start_node(NodeIndex node) {
  if (nodes_[node].wipe_time) context_.cluster.wipe_node(node);
  context_.processes[node].state = NodeState::kStarting;
  context_.cluster.start_node(node, [this, node] {
    context_.last_change_time = context_.cluster.get_time();
    context_.record.nodes[node].last_start_time = context_.last_change_time;
    listener_.handle_start(node, std::exchange(nodes_[node], {}).wipe_time);
    reconcile_started_node(node);
  });
}

}  // namespace blockrelay::testnet
