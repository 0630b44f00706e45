#include "testnet/report/fault_report.h"

#include <algorithm>
#include <cmath>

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

CatchUp find_catch_up(const RunRecord& record, NodeIndex node, TimePoint end_time) {
  CatchUp catch_up{.finish_time = end_time};
  const TimePoint restart_time = record.nodes[node].last_start_time;
  for (BlockOrdinal ordinal = 0; ordinal < record.blocks.size(); ++ordinal) {
    const BlockRecord& block = record.blocks[ordinal];
    if (!block.is_published || block.publish_time >= end_time) continue;
    const TimePoint held_time = record.nodes[node].get_held_time(ordinal, end_time);
    if (held_time <= end_time) continue;
    const bool has_lost_pool = block.publish_time < restart_time && restart_time < held_time;
    catch_up.block_ids.push_back(block.block_id);
    const std::uint64_t full_bytes = block.header.transaction_bytes;
    const std::uint64_t compact_bytes =
        block.missing_bytes[node] + kRequiredBytesPerTransaction * block.header.transaction_count;
    catch_up.missing_bytes += has_lost_pool ? full_bytes : std::min(full_bytes, compact_bytes);
    catch_up.finish_time = std::max(catch_up.finish_time, held_time);
  }
  return catch_up;
}

/// Returns the time from end_time, or NaN if the node has no trace of any block of catch_up.
double compute_first_data_ms(const NodeRecord& node, const CatchUp& catch_up, TimePoint end_time) {
  double first_data_ms = NAN;
  if (!node.statistics) return first_data_ms;
  for (const BlockTrace& trace : node.statistics->blocks) {
    if (std::ranges::count(catch_up.block_ids, trace.block_id) == 0) continue;
    for (const auto& [name, time] : trace.stage_times) {
      if (time < end_time || time > catch_up.finish_time) continue;
      if (std::ranges::count(kDataStageNames, name) == 0) continue;
      first_data_ms = std::fmin(first_data_ms, get_elapsed_ms(end_time, time));
    }
  }
  return first_data_ms;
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

Json report_fault(const Plan& plan, const RunRecord& record, std::size_t index) {
  const PlannedFault& fault = plan.faults[index];
  const auto [start, end] = record.fault_intervals[index];
  TimePoint recovery_time = end;
  double max_first_data_ms = NAN, min_rate_percent = NAN;
  Json catch_ups = Json::array();
  for (const NodeIndex node : fault.nodes) {
    const CatchUp catch_up = find_catch_up(record, node, end);
    if (catch_up.block_ids.empty()) continue;
    const double first_data_ms = compute_first_data_ms(record.nodes[node], catch_up, end);
    const double recovery_ms = get_elapsed_ms(end, catch_up.finish_time);
    const double ideal_transfer_ms =
        1e3 * catch_up.missing_bytes / compute_possible_rate(plan, fault, node);
    const double rate_percent =
        recovery_ms > first_data_ms
            ? round_to_thousandths(100 * ideal_transfer_ms / (recovery_ms - first_data_ms))
            : NAN;
    catch_ups.push_back({{"node", node},
                         {"block_count", catch_up.block_ids.size()},
                         {"missing_bytes", catch_up.missing_bytes},
                         {"first_data_ms", first_data_ms},
                         {"recovery_ms", recovery_ms},
                         {"ideal_transfer_ms", round_to_thousandths(ideal_transfer_ms)},
                         {"catch_up_rate_percent", rate_percent}});
    recovery_time = std::max(recovery_time, catch_up.finish_time);
    max_first_data_ms = std::fmax(max_first_data_ms, first_data_ms);
    min_rate_percent = std::fmin(min_rate_percent, rate_percent);
  }
  return {{"kind", get_fault_name(fault.kind)},
          {"nodes", fault.nodes},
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
