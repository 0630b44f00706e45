#include "testnet/report/run_record.h"

#include <algorithm>

namespace blockrelay::testnet {

TimePoint NodeRecord::get_held_time(BlockOrdinal block, TimePoint min_wipe_time) const {
  TimePoint time = kNoDeadline;
  for (const EventLogRecord& log : logs) {
    if (log.wipe_time > min_wipe_time) time = std::min(time, log.held_times[block]);
  }
  return time;
}

TimePoint NodeRecord::get_delivered_time(BlockOrdinal block) const {
  TimePoint time = kNoDeadline;
  for (const EventLogRecord& log : logs) time = std::min(time, log.delivered_times[block]);
  return time;
}

const BlockTrace* NodeRecord::find_trace(const BlockRecord& block) const {
  if (!statistics || last_start_time > block.publish_time) return nullptr;
  const auto trace = std::ranges::find(statistics->blocks, block.block_id, &BlockTrace::block_id);
  return trace == statistics->blocks.end() ? nullptr : &*trace;
}

RunRecord::RunRecord(const Plan& plan)
    : blocks(plan.blocks.size()),
      nodes(plan.get_node_count()),
      fault_intervals(plan.faults.size()),
      fault_effects(plan.faults.size()) {
  for (NodeIndex node = 0; node < nodes.size(); ++node) start_event_log(node);
  for (BlockRecord& block : blocks) {
    block.missing_bytes.resize(nodes.size());
    block.activities.resize(nodes.size());
  }
}

void RunRecord::start_event_log(NodeIndex node) {
  nodes[node].logs.push_back({.held_times = std::vector(blocks.size(), kNoDeadline),
                              .delivered_times = std::vector(blocks.size(), kNoDeadline)});
}

std::optional<BlockOrdinal> RunRecord::find_block(const BlockId& block_id) const {
  const auto entry = ordinals.find(block_id);
  return entry == ordinals.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace blockrelay::testnet
