#include "testnet/driver/block_meter.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "testnet/driver/activity_meter.h"
#include "testnet/report/statistics.h"

namespace blockrelay::testnet {

void BlockMeter::start_measurement(BlockOrdinal block, std::optional<TimePoint> remote_call_time) {
  BlockRecord& record = context_.record.blocks[block];
  if (!initial_usage_) {
    context_.record.initial_traffic = context_.cluster.get_network().get_total_counters();
  }
  record.initial_usage = context_.cluster.get_resource_usage();
  if (active_count_++ == 0) initial_usage_ = record.initial_usage;
  context_.wait_until(
      "a block to spread", kNoTimeout, [this, block] { return has_spread(block); },
      [this, block] {
        context_.gather_results(fmt::format("spread/{}", block), {},
                                [this, block](const auto&) { finish_measurement(block); });
      });
  start_activity_measurement(context_, block);
  record.call_time = remote_call_time.value_or(context_.cluster.get_time());
}

bool BlockMeter::is_in_measured_period(BlockOrdinal block) const {
  const TimePoint call_time = context_.record.blocks[block].call_time;
  return call_time != kNoDeadline && context_.cluster.get_time() < call_time + kMeasuredPeriod &&
         !is_held_by_all(block);
}

bool BlockMeter::has_spread(BlockOrdinal block) const {
  if (is_in_measured_period(block)) return false;
  const Duration age = context_.cluster.get_time() - context_.record.blocks[block].call_time;
  const auto has_held = [&](NodeIndex node) { return context_.record.nodes[node].has_held(block); };
  const bool is_unpublished = !context_.has_other_hosts() &&
                              !context_.record.blocks[block].has_pending_call &&
                              std::ranges::none_of(context_.local_nodes, has_held);
  if (is_held_by_all(block) || is_unpublished || age >= context_.options.observation_timeout)
    return true;
  const BlockCoverage coverage = compute_coverage(context_.plan, context_.record, block);
  return std::ranges::none_of(context_.local_nodes, [&](NodeIndex node) {
    return coverage.is_eligible[node] && std::isinf(coverage.held_ms[node]) &&
           !context_.has_failed(node);
  });
}

bool BlockMeter::is_held_by_all(BlockOrdinal block) const {
  const RunRecord& record = context_.record;
  for (const NodeIndex node : context_.local_nodes) {
    if (!record.nodes[node].has_held(block) && !context_.has_failed(node)) return false;
  }
  return true;
}

void BlockMeter::finish_measurement(BlockOrdinal block) {
  const ResourceUsage usage = context_.cluster.get_resource_usage();
  BlockRecord& record = context_.record.blocks[block];
  record.final_usage = usage;
  ResourceUsage growth;
  add_usage_difference(growth, record.initial_usage, usage);
  record.host_cpu_percent = compute_host_percent(growth.host_busy_time, growth);
  if (--active_count_ == 0) {
    add_usage_difference(context_.record.measured_usage, *initial_usage_, usage);
  }
  const BlockCoverage coverage = compute_coverage(context_.plan, context_.record, block);
  std::vector<double> times;
  for (const NodeIndex node : context_.local_nodes) {
    if (coverage.is_eligible[node]) times.push_back(coverage.held_ms[node]);
  }
  const double t95_ms = compute_percentile(times, 95);
  context_.print_progress(fmt::format(
      "{} is held by {} of {} eligible nodes{}{}", format_block_name(context_.plan.blocks[block]),
      times.size() - std::count(times.begin(), times.end(), INFINITY), times.size(),
      context_.has_other_hosts() ? " of this host" : "",
      std::isfinite(t95_ms) ? ", t95 " + format_milliseconds(t95_ms) : " so far"));
}

std::string format_block_name(const PlannedBlock& block) {
  return block.competitor_index == 0
             ? fmt::format("block {}", block.index)
             : fmt::format("block {}.{}", block.index, block.competitor_index);
}

}  // namespace blockrelay::testnet
