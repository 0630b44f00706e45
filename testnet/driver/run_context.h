// The state that the parts of the scenario driver share.
#pragma once

#include "testnet/driver/result_channel.h"
#include "testnet/driver/run_scenario.h"
#include "testnet/report/history.h"
#include "testnet/report/promise_checker.h"

namespace blockrelay::testnet {

enum class NodeState { kStopped, kStarting, kRunning, kPaused };

struct NodeProcess {
  NodeState state = NodeState::kStopped;
  /// A reply belongs to a killed process if this count has changed since its request.
  std::size_t kill_count = 0;
};

struct RunContext {
  RunContext(const Plan& plan, const Workload& workload, Cluster& cluster,
             const RunOptions& options);

  bool has_other_hosts() const { return options.share.host_count > 1; }
  HostIndex find_host(NodeIndex node) const {
    return options.share.find_host(node, plan.get_node_count());
  }
  bool is_local(NodeIndex node) const { return find_host(node) == options.share.host_index; }
  /// Returns the path of this host's history, or an empty string if no file is written.
  std::string get_history_path() const;

  /// The nodes of other hosts count as stopped.
  bool is_running(NodeIndex node) const { return processes[node].state == NodeState::kRunning; }
  /// Returns whether a request that was made at kill_count got no answer because its node was
  /// killed. The run fails if it got no answer for any other reason.
  bool is_cancelled(NodeIndex node, std::size_t kill_count, const Reply& reply) const;
  /// Returns the index of the first fault of this kind that is active on node.
  std::optional<std::size_t> find_active_fault(NodeIndex node, FaultKind kind) const;
  bool has_active_fault(NodeIndex node, FaultKind kind) const {
    return find_active_fault(node, kind).has_value();
  }
  /// Returns whether any fault other than a partition is active on node.
  bool has_failed(NodeIndex node) const;
  /// Returns whether an active fault is scheduled to end.
  bool has_temporary_fault() const;
  /// Returns whether observation_timeout and its extension have passed since last_change_time, and
  /// no fault will end.
  bool has_observation_timed_out() const;

  /// Polls condition, and runs task once it is true. The run fails if timeout passes first;
  /// description completes "while waiting for".
  void wait_until(std::string description, Duration timeout, std::function<bool()> condition,
                  Cluster::Task task);
  void broadcast_result(const std::string& name, ByteSpan result);
  /// Broadcasts own_result, and runs callback once every host has done so, with the results in the
  /// order of the hosts. On a single host, callback runs inside this call.
  void gather_results(const std::string& name, Bytes own_result,
                      Cluster::Callback<std::vector<Bytes>> callback);
  void print_progress(std::string_view message) const;

  const Plan& plan;
  const Workload& workload;
  Cluster& cluster;
  const RunOptions& options;
  /// The nodes that this host runs, in ascending order.
  const std::vector<NodeIndex> local_nodes;
  RunRecord record;
  History history;
  PromiseChecker checker;
  std::vector<NodeProcess> processes;
  /// The latest publish call, restart, or start or end of a fault.
  TimePoint last_change_time;
  /// The latest held event of any local node.
  TimePoint last_held_time;
};

/// How often the driver evaluates conditions over all nodes. No measured time depends on it.
constexpr Duration kPollInterval = 20ms;
/// Filling all pools or reading all blocks back moves up to tens of gigabytes.
constexpr Duration kBulkTransferTimeout = 600s;
/// The timeout of a wait whose condition includes its own deadline.
constexpr Duration kNoTimeout = Duration::max();

}  // namespace blockrelay::testnet
