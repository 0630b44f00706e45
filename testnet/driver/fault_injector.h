// Starts the nodes, and keeps each in the state that the active faults demand.
#pragma once

#include "testnet/driver/run_context.h"

namespace blockrelay::testnet {

/// Faults may overlap on one node: it restarts, resumes or behaves correctly again only when the
/// last fault of that kind has ended.
class FaultInjector {
 public:
  struct Listener {
    /// The node answers requests. wipe_time is set if it was wiped since it last did.
    std::function<void(NodeIndex, std::optional<TimePoint> wipe_time)> handle_start;
    /// The node has started or resumed, and is not paused.
    std::function<void(NodeIndex)> handle_running;
  };

  FaultInjector(RunContext& context, Listener listener);

  void start_nodes();
  /// Returns how long before the round's publish call its earliest fault starts.
  Duration get_lead_time(std::size_t round) const;
  /// Schedules the round's faults that have a negative offset.
  void schedule_early_faults(std::size_t round, TimePoint planned_publish_time);
  /// Schedules the round's other faults.
  void schedule_late_faults(std::size_t round, TimePoint publish_time);
  /// Returns whether no fault remains to be started or ended.
  bool is_finished() const;
  /// Records whether the nodes of each fault without an end have misbehaved.
  void check_open_faults();
  /// Records a failure for each fault that had no effect on any host.
  void record_ineffective_faults();

 private:
  struct Node {
    NodeBehavior behavior = NodeBehavior::kCorrect;
    std::optional<TimePoint> wipe_time;
  };

  void schedule_fault(std::size_t index, TimePoint publish_time);
  void start_fault(std::size_t index);
  void end_fault(std::size_t index);
  std::uint64_t count_faulty_actions(std::size_t index);
  void check_faulty_actions(std::size_t index);
  void record_ineffective_fault(std::size_t index, std::string_view reason);

  void reconcile_node(NodeIndex node);
  void reconcile_started_node(NodeIndex node);
  void start_node(NodeIndex node);

  RunContext& context_;
  Listener listener_;
  std::vector<Node> nodes_;
  /// Both are indexed like Plan::faults.
  std::vector<PartitionId> partition_ids_;
  std::vector<std::uint64_t> initial_action_counts_;
};

}  // namespace blockrelay::testnet
