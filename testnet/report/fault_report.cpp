#include "testnet/report/fault_report.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "testnet/report/limit.h"
#include "testnet/report/statistics.h"

namespace blockrelay::testnet {
namespace {

/// The stages that prove that block data has arrived. The later ones bound that time for a block
/// whose first data preceded the fault's end.
constexpr std::array kDataStageNames = {"first_symbol", "first_fetched", "manifest", "last_symbol",
                                        "verified"};

/// One node's download of the published blocks that it lacked at a fault's end.
struct CatchUp {
  std::vector<BlockId> block_ids;
  /// Per block, the transactions that its pool lacked and the short IDs, or all transactions.
  std::uint64_t missing_bytes = 0;
  TimePoint finish_time;
};

CatchUp find_catch_up(const Plan& plan, const RunRecord& record, NodeIndex node,
                      TimePoint end_time) {
  CatchUp catch_up{.finish_time = end_time};
  const TimePoint restart_time = record.nodes[node].last_start_time;
  for (BlockOrdinal ordinal = 0; ordinal < record.blocks.size(); ++ordinal) {
    const BlockRecord& block = record.blocks[ordinal];
    if (!block.is_published || block.publish_time >= end_time) continue;
    const TimePoint held_time = record.nodes[node].get_held_time(ordinal, end_time);
    if (held_time <= end_time) continue;
    // A ledger's pool lacks the blocks that the node held before a wipe.
    const bool is_resent = plan.scenario.workload.resends_pool &&
                           record.nodes[node].get_held_time(ordinal) == held_time;
    const bool has_lost_pool =
        block.publish_time < restart_time && restart_time < held_time && !is_resent;
    catch_up.block_ids.push_back(block.block_id);
    const std::uint64_t full_bytes = block.header.transaction_bytes;
    const std::uint64_t compact_bytes =
        block.missing_bytes[node] + kRequiredBytesPerTransaction * block.header.transaction_count;
    catch_up.missing_bytes += has_lost_pool ? full_bytes : std::min(full_bytes, compact_bytes);
    catch_up.finish_time = std::max(catch_up.finish_time, held_time);
  }
  return catch_up;
}

/// Returns the times of the data stages of catch_up's blocks, or none if a trace is absent. A node
/// keeps only its latest traces, and none across a restart.
std::set<TimePoint> list_data_times(const NodeRecord& node, const CatchUp& catch_up) {
  std::set<TimePoint> times;
  if (!node.statistics) return times;
  std::set<BlockId> traced_ids;
  for (const BlockTrace& trace : node.statistics->blocks) {
    if (std::ranges::count(catch_up.block_ids, trace.block_id) == 0) continue;
    traced_ids.insert(trace.block_id);
    for (const auto& [name, time] : trace.stage_times) {
      if (std::ranges::count(kDataStageNames, name) > 0) times.insert(time);
    }
  }
  if (traced_ids.size() < catch_up.block_ids.size()) times.clear();
  return times;
}

/// Returns the start of the node's first fault that outlasts end_time, or kNoDeadline.
TimePoint find_interruption(const Plan& plan, const RunRecord& record, NodeIndex node,
                            TimePoint end_time) {
  TimePoint interruption_time = kNoDeadline;
  for (std::size_t index = 0; index < plan.faults.size(); ++index) {
    const auto [start, end] = record.fault_intervals[index];
    if (plan.faults[index].has_node(node) && end > end_time) {
      interruption_time = std::min(interruption_time, start);
    }
  }
  return interruption_time;
}

/// Peers that share the fault lack the same blocks, so their uplinks do not count.
double compute_possible_rate(const Plan& plan, const PlannedFault& fault, NodeIndex node) {
  const NetworkConfig& network = plan.topology.network;
  double uplink_rate = 0;
  for (const NodeIndex peer : plan.topology.peers[node]) {
    if (fault.has_node(peer)) continue;
    uplink_rate += network.nodes[peer].uplink_rate - network.background_rate;
  }
  return std::min(uplink_rate, network.nodes[node].downlink_rate - network.background_rate);
}

Json report_catch_up(const Plan& plan, const RunRecord& record, std::size_t fault_index,
                     NodeIndex node, const CatchUp& catch_up) {
  const TimePoint end = record.fault_intervals[fault_index].end;
  const TimePoint interruption_time = find_interruption(plan, record, node, end);
  const std::set<TimePoint> data_times = list_data_times(record.nodes[node], catch_up);
  const auto first_data = data_times.lower_bound(end);
  const bool has_first_data = first_data != data_times.end() &&
                              *first_data <= std::min(catch_up.finish_time, interruption_time);
  const double first_data_ms = has_first_data ? get_elapsed_ms(end, *first_data) : NAN;
  const double recovery_ms = get_elapsed_ms(end, catch_up.finish_time);
  const double ideal_transfer_ms =
      1e3 * catch_up.missing_bytes / compute_possible_rate(plan, plan.faults[fault_index], node);
  // missing_bytes overstates a download that began before the fault's end.
  const bool has_rate = first_data == data_times.begin() &&
                        catch_up.finish_time <= interruption_time && recovery_ms > first_data_ms;
  const double rate_percent =
      has_rate ? 100 * ideal_transfer_ms / (recovery_ms - first_data_ms) : NAN;
  return {{"node", node},
          {"block_count", catch_up.block_ids.size()},
          {"missing_bytes", catch_up.missing_bytes},
          {"first_data_ms", first_data_ms},
          {"recovery_ms", recovery_ms},
          {"ideal_transfer_ms", round_to_thousandths(ideal_transfer_ms)},
          {"limit_ms", round_to_thousandths(3 * kFaultRoundTripMs + ideal_transfer_ms)},
          {"catch_up_rate_percent", round_to_thousandths(rate_percent)}};
}

Json report_fault(const Plan& plan, const RunRecord& record, std::size_t index) {
  const PlannedFault& fault = plan.faults[index];
  const auto [start, end] = record.fault_intervals[index];
  TimePoint recovery_time = end;
  double max_first_data_ms = NAN, min_rate_percent = NAN;
  Json catch_ups = Json::array();
  for (const NodeIndex node : fault.nodes) {
    const CatchUp catch_up = find_catch_up(plan, record, node, end);
    if (catch_up.block_ids.empty()) continue;
    const Json& entry =
        catch_ups.emplace_back(report_catch_up(plan, record, index, node, catch_up));
    recovery_time = std::max(recovery_time, catch_up.finish_time);
    max_first_data_ms = std::fmax(max_first_data_ms, entry.at("first_data_ms").get<double>());
    min_rate_percent = std::fmin(min_rate_percent, entry.at("catch_up_rate_percent").get<double>());
  }
  return {{"kind", get_fault_name(fault.kind)},
          {"nodes", fault.nodes},
          {"churn", fault.is_churn},
          {"started_at_ms", get_elapsed_ms(record.start_time, start)},
          {"ended_at_ms", get_elapsed_ms(record.start_time, end)},
          {"recovery_ms", get_elapsed_ms(end, recovery_time)},
          {"first_data_ms", max_first_data_ms},
          {"catch_up_rate_percent", min_rate_percent},
          {"catch_ups", catch_ups}};
}

}  // namespace

Json report_faults(const Plan& plan, const RunRecord& record) {
  Json faults = Json::array();
  for (std::size_t index = 0; index < plan.faults.size(); ++index) {
    faults.push_back(report_fault(plan, record, index));
  }
  return faults;
}

}  // namespace blockrelay::testnet
