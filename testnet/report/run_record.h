// Everything that the scenario driver has observed, from which the report is computed.
#pragma once

#include <cmath>

#include "testnet/report/run_result.h"
#include "testnet/scenario/eligibility.h"

namespace blockrelay::testnet {

/// The labels of a run's figures.
struct RunLabels {
  std::string mode;
  std::string fidelity;
  std::string protocol;
};

using ByteSample = std::pair<TimePoint, std::uint64_t>;

/// What one node did between a block's publish call and its held event.
struct NodeActivity {
  /// Totals, in order of time.
  std::vector<ByteSample> received_bytes;
  /// Zero unless the node was sampled.
  NodeUsage usage;
};

/// In this file, the time kNoDeadline means never.
struct BlockRecord {
  /// The commitment is set before the run, and the other fields by the publish call.
  Header header;
  BlockId block_id{};
  Hash list_sha256{};
  /// For each node, the transaction bytes that its pool lacked at the publish call.
  std::vector<std::uint32_t> missing_bytes;
  /// One element per node.
  std::vector<NodeActivity> activities;
  /// The start of the block's clock: call_time, or with open_loop the scheduled time.
  TimePoint publish_time = kNoDeadline;
  TimePoint call_time = kNoDeadline;
  TimePoint reply_time = kNoDeadline;
  /// What the producer had accepted for the block's draft at the publish call.
  std::uint64_t drafted_transaction_count = 0;
  /// By all nodes, since the round's drafts started.
  std::uint64_t sent_bytes_before_publish = 0;
  /// Of the last attempt to publish.
  bool uses_handles = false;
  /// Set only on the producer's host.
  bool has_pending_call = false;
  /// The publish call succeeded, or some node has reported the block as held.
  bool is_published = false;
  /// Sampled at the publish call, and when the block has spread or its measured period has ended.
  ResourceUsage initial_usage;
  std::optional<ResourceUsage> final_usage;
  /// Between those samples, on the busiest host.
  double host_cpu_percent = NAN;
};

/// What a node has reported between two wipes.
struct EventLogRecord {
  TimePoint wipe_time = kNoDeadline;
  /// Indexed by BlockOrdinal.
  std::vector<TimePoint> held_times;
  std::vector<TimePoint> delivered_times;
};

struct NodeRecord {
  /// The last log is the current one.
  std::vector<EventLogRecord> logs;
  TimePoint last_start_time = kNoDeadline;
  std::optional<NodeStatistics> statistics;

  bool has_held(BlockOrdinal block) const { return logs.back().held_times[block] != kNoDeadline; }
  bool has_delivered(BlockOrdinal block) const {
    return logs.back().delivered_times[block] != kNoDeadline;
  }
  /// Returns the block's first held event in a log that was not wiped by min_wipe_time.
  TimePoint get_held_time(BlockOrdinal block, TimePoint min_wipe_time = kDistantPast) const;
  /// Returns nullptr if the node has no trace, or has restarted since the publish call.
  const BlockTrace* find_trace(const BlockRecord& block) const;
  /// Returns the block's first delivered event.
  TimePoint get_delivered_time(BlockOrdinal block) const;
};

struct FaultEffect {
  bool has_running_node = false;
  bool has_faulty_action = false;
};

/// Empty without discovery.
struct DiscoveryRecord {
  struct Join {
    NodeIndex node = 0;
    /// The process's start, and when it had 4 peers.
    TimePoint start_time, join_time;
  };

  /// The links at each block's publish call, and the lasting ones at the end of observation.
  std::vector<PeerGraph> block_graphs;
  PeerGraph final_graph;
  std::optional<Duration> formation_time;
  std::vector<Join> joins;
  /// From the end of formation_s to that of observation.
  TimeInterval measured_period;
  /// The lasting links that ended in that period, although both nodes kept running.
  std::size_t close_count = 0;
};

/// On several hosts, each has only its own nodes' observations until merge_host_record.
struct RunRecord {
  explicit RunRecord(const Plan& plan);

  /// Gives node an empty current log.
  void start_event_log(NodeIndex node);
  std::optional<BlockOrdinal> find_block(const BlockId& block_id) const;

  TimePoint start_time;
  /// Indexed by BlockOrdinal.
  std::vector<BlockRecord> blocks;
  /// The blocks whose publish call has been made.
  std::map<BlockId, BlockOrdinal> ordinals;
  std::vector<NodeRecord> nodes;
  /// Both parallel Plan::faults.
  std::vector<TimeInterval> fault_intervals;
  std::vector<FaultEffect> fault_effects;
  /// Sampled at the first publish call and after observation.
  TrafficCounters initial_traffic;
  TrafficCounters final_traffic;
  /// The usage while at least one block was being measured.
  ResourceUsage measured_usage;
  HostMeasurements host;
  DiscoveryRecord discovery;
  std::vector<Violation> violations;
  std::vector<std::string> failures;
};

}  // namespace blockrelay::testnet
