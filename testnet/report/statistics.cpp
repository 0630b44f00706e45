#include "testnet/report/statistics.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "base/arithmetic.h"

namespace blockrelay::testnet {
namespace {

/// Returns the 1-based rank of a percentile.
std::size_t compute_rank(std::size_t count, std::size_t percent) {
  return std::max<std::size_t>(1, divide_rounding_up(count * percent, 100));
}

}  // namespace

double round_to_thousandths(double value) { return std::round(value * 1e3) / 1e3; }

double get_elapsed_ms(TimePoint start, TimePoint end) {
  return end == kNoDeadline ? INFINITY : round_to_thousandths(to_milliseconds(end - start));
}

double compute_percentile(std::vector<double> values, std::size_t percent) {
  if (values.empty()) return NAN;
  std::sort(values.begin(), values.end());
  return values[compute_rank(values.size(), percent) - 1];
}

double compute_median(std::vector<double> values) {
  if (values.empty()) return NAN;
  std::sort(values.begin(), values.end());
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

double compute_percentile_ms(const DurationCounts& counts, std::size_t percent) {
  std::size_t total_count = 0;
  for (const auto& [upper_bound, count] : counts) total_count += count;
  std::size_t cumulative_count = 0;
  for (const auto& [upper_bound, count] : counts) {
    cumulative_count += count;
    if (cumulative_count >= compute_rank(total_count, percent)) {
      return round_to_thousandths(to_milliseconds(upper_bound));
    }
  }
  return NAN;
}

double compute_host_percent(Duration time, const ResourceUsage& usage) {
  return round_to_thousandths(100 * to_seconds(time) / to_seconds(usage.host_total_time));
}

void add_usage_difference(ResourceUsage& total, const ResourceUsage& initial,
                          const ResourceUsage& final) {
  total.node_cpu_time += final.node_cpu_time - initial.node_cpu_time;
  total.emulator_cpu_time += final.emulator_cpu_time - initial.emulator_cpu_time;
  total.host_busy_time += final.host_busy_time - initial.host_busy_time;
  total.host_total_time += final.host_total_time - initial.host_total_time;
  total.socket_drop_count += final.socket_drop_count - initial.socket_drop_count;
  for (const auto& [bound, count] : final.emulator_lateness)
    total.emulator_lateness[bound] += count;
  for (const auto& [bound, count] : initial.emulator_lateness) {
    total.emulator_lateness[bound] -= count;
  }
}

BlockCoverage compute_coverage(const Plan& plan, const RunRecord& record, BlockOrdinal block) {
  const TimePoint publish_time = record.blocks[block].publish_time;
  BlockCoverage coverage{
      compute_eligibility(plan, record.fault_intervals, plan.blocks[block].producer, publish_time)};
  for (NodeIndex node = 0; node < plan.get_node_count(); ++node) {
    const double held_ms = get_elapsed_ms(publish_time, record.nodes[node].get_held_time(block));
    coverage.held_ms.push_back(held_ms);
    if (coverage.is_eligible[node]) coverage.eligible_held_ms.push_back(held_ms);
  }
  return coverage;
}

std::string format_milliseconds(double milliseconds) {
  if (std::isnan(milliseconds)) return "n/a";
  if (std::isinf(milliseconds)) return "never";
  return fmt::format("{:.{}f} ms", milliseconds, milliseconds < 10 ? 2 : 0);
}

}  // namespace blockrelay::testnet
