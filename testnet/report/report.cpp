#include "testnet/report/report.h"

#include <fmt/core.h>

#include <cmath>

#include "testnet/report/diagnostics_report.h"
#include "testnet/report/discovery_report.h"
#include "testnet/report/fault_report.h"
#include "testnet/report/limit.h"
#include "testnet/report/summary.h"
#include "testnet/report/time_report.h"

namespace blockrelay::testnet {
namespace {

constexpr double kRequiredBytesFactor = 1.1;
/// Above this mean use of all cores during a block, nodes wait for a core.
constexpr double kMaxUndistortedCpuPercent = 80;
/// Half of the shortest default one-way delay.
constexpr double kMaxUndistortedLatenessMs = 5;

/// Returns the sum over all nodes but the producer.
double compute_required_bytes(const Plan& plan, const RunRecord& record, BlockOrdinal ordinal) {
  const BlockRecord& block = record.blocks[ordinal];
  double bytes = 0;
  for (NodeIndex node = 0; node < block.missing_bytes.size(); ++node) {
    if (node == plan.blocks[ordinal].producer) continue;
    bytes += kRequiredBytesPerTransaction * block.header.transaction_count;
    bytes += block.missing_bytes[node];
  }
  return kRequiredBytesFactor * bytes;
}

double compute_floor_ms(const Plan& plan, const RunRecord& record, BlockOrdinal ordinal,
                        const BlockCoverage& coverage) {
  const NodeIndex producer = plan.blocks[ordinal].producer;
  const std::vector<Duration> delays = compute_shortest_delays(plan.topology, producer);
  std::vector<double> delays_ms;
  for (NodeIndex node = 0; node < delays.size(); ++node) {
    if (!coverage.is_eligible[node]) continue;
    delays_ms.push_back(delays[node] == Duration::max() ? INFINITY : to_milliseconds(delays[node]));
  }
  const double mean_bytes = compute_required_bytes(plan, record, ordinal) / (delays.size() - 1);
  const double send_ms = 1e3 * mean_bytes / plan.topology.network.nodes[producer].uplink_rate;
  return round_to_thousandths(send_ms + compute_percentile(delays_ms, 95));
}

double compute_delivered_t95_ms(const RunRecord& record, BlockOrdinal ordinal,
                                const BlockCoverage& coverage) {
  std::vector<double> times;
  for (NodeIndex node = 0; node < record.nodes.size(); ++node) {
    if (!coverage.is_eligible[node]) continue;
    times.push_back(get_elapsed_ms(record.blocks[ordinal].publish_time,
                                   record.nodes[node].get_delivered_time(ordinal)));
  }
  return compute_percentile(times, 95);
}

Json report_block(const Plan& plan, const RunRecord& record, BlockOrdinal ordinal,
                  double limit_ms) {
  const PlannedBlock& planned = plan.blocks[ordinal];
  const BlockRecord& block = record.blocks[ordinal];
  const BlockCoverage coverage = compute_coverage(plan, record, ordinal);
  const std::vector<double>& times = coverage.eligible_held_ms;
  ResourceUsage usage;
  if (block.final_usage) add_usage_difference(usage, block.initial_usage, *block.final_usage);
  Json report{
      {"index", planned.index},
      {"competitor_index", planned.competitor_index},
      {"block_id", to_hex(block.block_id)},
      {"parent_id", to_hex(block.header.parent_id)},
      {"height", block.header.height},
      {"transaction_count", block.header.transaction_count},
      {"transaction_bytes", block.header.transaction_bytes},
      {"transaction_root", to_hex(block.header.transaction_root)},
      {"producer", planned.producer},
      {"producer_uplink_mbps", round_to_thousandths(plan.topology.uplink_mbps[planned.producer])},
      {"published", block.is_published},
      {"publish_format", block.uses_handles ? "handles" : "list"},
      {"published_at_ms", get_elapsed_ms(record.start_time, block.publish_time)},
      {"publish_delay_ms", get_elapsed_ms(block.publish_time, block.call_time)},
      {"publish_reply_ms", get_elapsed_ms(block.publish_time, block.reply_time)},
      {"drafted_transaction_count", block.drafted_transaction_count},
      {"bytes_per_node_before_publish", block.sent_bytes_before_publish / plan.get_node_count()},
      {"eligible_count", times.size()},
      {"never_held_count", std::count(times.begin(), times.end(), INFINITY)},
      {"t50_ms", compute_percentile(times, 50)},
      {"t95_ms", compute_percentile(times, 95)},
      {"t100_ms", compute_percentile(times, 100)},
      {"delivered_t95_ms", compute_delivered_t95_ms(record, ordinal, coverage)},
      {"floor_ms", compute_floor_ms(plan, record, ordinal, coverage)},
      {"limit_ms", limit_ms},
      {"cpu_ms_per_node",
       round_to_thousandths(to_milliseconds(usage.node_cpu_time) / plan.get_node_count())},
      {"host_cpu_percent", block.host_cpu_percent},
      {"emulator_lateness_p99_ms", compute_percentile_ms(usage.emulator_lateness, 99)},
      {"socket_drop_count", usage.socket_drop_count}};
  report.update(report_block_diagnostics(plan, record, ordinal, coverage));
  report["t95_ms_by_class"] = report_t95_by_class(plan, record, ordinal, coverage);
  report.update(report_block_time(plan, record, ordinal, coverage));
  report["held_ms"] = coverage.held_ms;
  report["eligible"] = coverage.is_eligible;
  return report;
}

Json report_blocks(const Plan& plan, const RunRecord& record) {
  const std::vector<double> limits_ms = compute_limits_ms(plan, record);
  Json blocks = Json::array();
  for (BlockOrdinal ordinal = 0; ordinal < plan.blocks.size(); ++ordinal) {
    if (!plan.scenario.network.discovery) {
      blocks.push_back(report_block(plan, record, ordinal, limits_ms[ordinal]));
      continue;
    }
    const Plan block_plan = apply_graph(plan, record.discovery.block_graphs[ordinal]);
    blocks.push_back(
        report_block(block_plan, record, ordinal, compute_limits_ms(block_plan, record)[ordinal]));
    blocks.back().update(report_block_graph(block_plan, record, ordinal));
  }
  return blocks;
}

Json report_traffic(const Plan& plan, const RunRecord& record) {
  double required_bytes = 0;
  for (BlockOrdinal ordinal = 0; ordinal < record.blocks.size(); ++ordinal) {
    if (!record.blocks[ordinal].is_published) continue;
    required_bytes += compute_required_bytes(plan, record, ordinal);
  }
  const auto get_growth = [&](auto counter) {
    return record.final_traffic.*counter - record.initial_traffic.*counter;
  };
  const std::uint64_t packet_count = get_growth(&TrafficCounters::sent_packet_count);
  const std::uint64_t uplink_drop_count = get_growth(&TrafficCounters::uplink_drop_count);
  const double queue_ms = to_milliseconds(get_growth(&TrafficCounters::uplink_queue_time));
  return {{"required_bytes", std::llround(required_bytes)},
          {"sent_bytes", get_growth(&TrafficCounters::sent_bytes)},
          {"delivered_bytes", get_growth(&TrafficCounters::delivered_bytes)},
          {"sent_packet_count", packet_count},
          {"uplink_drop_count", uplink_drop_count},
          {"downlink_drop_count", get_growth(&TrafficCounters::downlink_drop_count)},
          {"path_loss_count", get_growth(&TrafficCounters::path_loss_count)},
          {"mean_router_queue_ms",
           round_to_thousandths(queue_ms / (packet_count - uplink_drop_count))}};
}

/// Returns a field of every published block to which it applies. Slashes select nested fields.
std::vector<double> collect_block_field(const Json& blocks, const char* field_name) {
  std::vector<double> values;
  for (const Json& block : blocks) {
    const double value = block.at(Json::json_pointer(std::string("/") + field_name));
    if (block.at("published") && !std::isnan(value)) values.push_back(value);
  }
  return values;
}

double sum_block_field(const Json& blocks, const char* field_name) {
  const std::vector<double> values = collect_block_field(blocks, field_name);
  return std::accumulate(values.begin(), values.end(), 0.0);
}

Json report_summary(const Plan& plan, const RunRecord& record, const Json& blocks,
                    const Json& traffic) {
  const double wire_bytes_ratio =
      traffic.at("delivered_bytes").get<double>() / traffic.at("required_bytes").get<double>();
  const double stream_only_share =
      sum_block_field(blocks, "stream_only_count") / sum_block_field(blocks, "traced_count");
  const double cpu_ms = to_milliseconds(record.measured_usage.node_cpu_time);
  const auto& peak_rss_bytes = record.host.peak_node_rss_bytes;
  Json summary{
      {"median_t95_ms",
       round_to_thousandths(compute_median(collect_block_field(blocks, "t95_ms")))},
      {"worst_t95_ms", compute_percentile(collect_block_field(blocks, "t95_ms"), 100)},
      {"worst_t100_ms", compute_percentile(collect_block_field(blocks, "t100_ms"), 100)},
      {"worst_delivered_t95_ms",
       compute_percentile(collect_block_field(blocks, "delivered_t95_ms"), 100)},
      {"wire_bytes_ratio", round_to_thousandths(wire_bytes_ratio)},
      {"full_downlink_bytes_ratio", round_to_thousandths(compute_median(collect_block_field(
                                        blocks, "full_downlinks/median_received_bytes_ratio")))},
      {"bytes_per_node_before_publish",
       compute_median(collect_block_field(blocks, "bytes_per_node_before_publish"))},
      {"peak_node_rss_bytes", peak_rss_bytes ? Json(*peak_rss_bytes) : Json()},
      {"stream_only_percent", round_to_thousandths(100 * stream_only_share)},
      {"cpu_ms_per_node_and_block",
       round_to_thousandths(cpu_ms / (plan.get_node_count() * plan.blocks.size()))}};
  summary.update(report_node_diagnostics(plan, record));
  if (plan.scenario.network.discovery) summary.update(report_discovery(plan, record));
  return summary;
}

Json list_distortions(const Plan& plan, const Json& host) {
  Json distortions = Json::array();
  if (const double percent = host.at("peak_cpu_percent"); percent > kMaxUndistortedCpuPercent) {
    distortions.push_back(fmt::format("the CPU was {:.0f}% busy during a block", percent));
  }
  if (const double lateness_ms = host.at("emulator_lateness_p99_ms");
      lateness_ms > kMaxUndistortedLatenessMs) {
    distortions.push_back(fmt::format("1% of packets were {:.0f} ms late or more", lateness_ms));
  }
  if (const double error_ms = host.at("clock_error_ms"); 2 * error_ms > kMaxUndistortedLatenessMs) {
    distortions.push_back(fmt::format("two hosts' clocks may differ by {:.0f} ms", 2 * error_ms));
  }
  // A paused node's socket overflows on any host.
  const bool has_pause = std::any_of(plan.faults.begin(), plan.faults.end(),
                                     [](auto& fault) { return fault.kind == FaultKind::kPause; });
  if (const std::uint64_t count = host.at("socket_drop_count"); count > 0 && !has_pause) {
    distortions.push_back(
        fmt::format("full socket buffers dropped {} packets (see net.core.rmem_max)", count));
  }
  return distortions;
}

Json report_host(const Plan& plan, const RunRecord& record, const Json& blocks) {
  const ResourceUsage& usage = record.measured_usage;
  const auto& save_time = record.host.concurrent_save_time;
  Json host{
      {"host_count", record.host.host_count},
      {"clock_error_ms", round_to_thousandths(to_milliseconds(record.host.clock_error))},
      {"core_count", record.host.core_count},
      {"peak_cpu_percent",
       compute_percentile(collect_block_field(blocks, "host_cpu_percent"), 100)},
      {"emulator_cpu_percent", compute_host_percent(usage.emulator_cpu_time, usage)},
      {"emulator_lateness_p99_ms", compute_percentile_ms(usage.emulator_lateness, 99)},
      {"socket_drop_count", usage.socket_drop_count},
      {"concurrent_save_ms", save_time ? round_to_thousandths(to_milliseconds(*save_time)) : NAN}};
  host["distortions"] = list_distortions(plan, host);
  return host;
}

/// Names the settings without which a figure cannot be compared with another.
std::vector<std::string> list_conditions(const Scenario& scenario) {
  const WorkloadSettings& workload = scenario.workload;
  const MachineSettings& machine = scenario.machine;
  std::vector<std::string> conditions;
  const auto add_condition = [&](bool applies, std::string text) {
    if (applies) conditions.push_back(std::move(text));
  };
  add_condition(machine.core_count.has_value(),
                fmt::format("{} cores with {} busy threads", machine.core_count.value_or(0),
                            machine.busy_thread_count));
  add_condition(machine.disk_mb_per_s.has_value(), "limited disks");
  add_condition(workload.draft_lead_s.has_value(), "drafts");
  add_condition(workload.producer_notice_s.has_value(), "notice");
  add_condition(workload.publish_format == PublishFormat::kHandles, "handles");
  add_condition(workload.transaction_order == TransactionOrder::kSorted, "sorted");
  add_condition(scenario.network.discovery.has_value(), "discovery");
  add_condition(workload.open_loop, "open loop");
  add_condition(workload.pool_extra_factor == 0, "no unrelated transactions");
  add_condition(workload.shared_miss_fraction == 1, "identical misses");
  return conditions;
}

/// Promise 5 covers the blocks whose measured period precedes every fault.
bool has_missed_latency(const Plan& plan, const RunRecord& record, const Json& blocks) {
  TimePoint first_fault_time = kNoDeadline;
  for (std::size_t index = 0; index < plan.faults.size(); ++index) {
    if (plan.faults[index].is_churn) continue;
    first_fault_time = std::min(first_fault_time, record.fault_intervals[index].start);
  }
  for (BlockOrdinal ordinal = 0; ordinal < record.blocks.size(); ++ordinal) {
    if (record.blocks[ordinal].publish_time + kMeasuredPeriod < first_fault_time &&
        blocks[ordinal].at("t95_ms").get<double>() > to_milliseconds(kMeasuredPeriod)) {
      return true;
    }
  }
  return false;
}

ExitCode select_exit_code(const Plan& plan, const RunRecord& record, const Json& blocks) {
  if (!record.violations.empty()) return ExitCode::kPromiseViolated;
  if (!record.failures.empty()) return ExitCode::kRunFailed;
  return has_missed_latency(plan, record, blocks) ? ExitCode::kLatencyMissed : ExitCode::kSuccess;
}

}  // namespace

RunResult create_report(const Plan& initial_plan, const RunRecord& record,
                        const RunLabels& labels) {
  const Plan plan = apply_graph(initial_plan, record.discovery.final_graph);
  const Json blocks = report_blocks(plan, record);
  Json violations = Json::array();
  for (const Violation& violation : record.violations) {
    violations.push_back({{"promise", violation.promise},
                          {"node", violation.node},
                          {"block_id", to_hex(violation.block_id)},
                          {"message", violation.message}});
  }
  const Json traffic = report_traffic(plan, record);
  const ExitCode exit_code = select_exit_code(plan, record, blocks);
  const Json report{{"mode", labels.mode},
                    {"fidelity", labels.fidelity.empty() ? Json() : Json(labels.fidelity)},
                    {"protocol", labels.protocol},
                    {"node_count", plan.get_node_count()},
                    {"scale", plan.scenario.network.scale},
                    {"seed", plan.scenario.seed},
                    {"draft_lead_s", plan.scenario.workload.draft_lead_s.value_or(NAN)},
                    {"conditions", list_conditions(plan.scenario)},
                    {"exit_code", exit_code},
                    {"summary", report_summary(plan, record, blocks, traffic)},
                    {"traffic", traffic},
                    {"host", report_host(plan, record, blocks)},
                    {"violations", violations},
                    {"failures", record.failures},
                    {"faults", report_faults(plan, record)},
                    {"cold_nodes", plan.cold_nodes},
                    {"topology", report_topology(plan, record)},
                    {"blocks", blocks}};
  return {.exit_code = exit_code,
          .violations = record.violations,
          .failures = record.failures,
          .report_json = serialize_json(report, 1) + '\n',
          .summary = format_summary(report)};
}

}  // namespace blockrelay::testnet
