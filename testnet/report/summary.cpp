#include "testnet/report/summary.h"

#include <fmt/core.h>

#include <cmath>

#include "testnet/report/discovery_report.h"
#include "testnet/report/json.h"
#include "testnet/report/statistics.h"
#include "testnet/report/time_summary.h"

namespace blockrelay::testnet {
namespace {

/// Longer lists are only in report.json.
constexpr std::size_t kMaxListedBlockCount = 40;
constexpr std::size_t kMaxListedViolationCount = 10;

std::string format_time(const Json& object, const char* key) {
  return format_milliseconds(object.at(key));
}

std::string format_number(const Json& object, const char* key, int precision = 0, double unit = 1) {
  const double value = object.at(key).is_null() ? NAN : object.at(key).get<double>() / unit;
  return std::isfinite(value) ? fmt::format("{:.{}f}", value, precision) : "n/a";
}

std::string format_row(std::string_view label, const std::string& text) {
  return fmt::format("{:<10} {}\n", label, text);
}

std::string format_blocks(const Json& blocks) {
  if (blocks.size() > kMaxListedBlockCount) return "";
  constexpr std::string_view kRowFormat = "{:>6} {:>9} {:>7} {:>9} {:>9} {:>9} {:>9} {:>9}{}\n";
  std::string text = fmt::format(kRowFormat, "block", "producer", "Mbit/s", "eligible", "t50",
                                 "t95", "t100", "limit", "");
  for (const Json& block : blocks) {
    std::string name = format_number(block, "index");
    if (block.at("competitor_index") != 0) name += "." + format_number(block, "competitor_index");
    text += fmt::format(
        kRowFormat, name, format_number(block, "producer"),
        format_number(block, "producer_uplink_mbps"), format_number(block, "eligible_count"),
        format_time(block, "t50_ms"), format_time(block, "t95_ms"), format_time(block, "t100_ms"),
        format_time(block, "limit_ms"), block.at("published") ? "" : "  (never published)");
  }
  return text + '\n';
}

/// Lists each stage's time since the publish call: the median over nodes, then over blocks.
std::string format_stages(const Json& blocks, const char* key) {
  std::map<std::string, std::vector<double>> samples;
  for (const Json& block : blocks) {
    for (const Json& stage : block.at(key)) samples[stage.at("name")].push_back(stage.at("p50_ms"));
  }
  std::multimap<double, std::string> names_by_median;
  for (const auto& [name, values] : samples) names_by_median.emplace(compute_median(values), name);
  std::string text;
  for (const auto& [median_ms, name] : names_by_median) {
    text += fmt::format("{}{} {:.0f}", text.empty() ? "" : ", ", name, median_ms);
  }
  return text.empty() ? "n/a" : text + " ms";
}

std::string format_figures(const Json& summary, const Json& traffic) {
  const Json& estimate = summary.at("uplink_estimate_ratio");
  return format_row("t95", fmt::format("median {}, worst {}; slowest node {}; delivered: worst {}",
                                       format_time(summary, "median_t95_ms"),
                                       format_time(summary, "worst_t95_ms"),
                                       format_time(summary, "worst_t100_ms"),
                                       format_time(summary, "worst_delivered_t95_ms"))) +
         format_row(
             "Bytes",
             fmt::format("{} MB delivered, {} times the required; {}% of nodes did not fetch",
                         format_number(traffic, "delivered_bytes", 1, 1e6),
                         format_number(summary, "wire_bytes_ratio", 2),
                         format_number(summary, "stream_only_percent", 1))) +
         format_row("Queues",
                    fmt::format("mean {} in nodes, {} in routers; drops: {} uplink, {} downlink",
                                format_time(summary, "mean_uplink_queue_ms"),
                                format_time(traffic, "mean_router_queue_ms"),
                                format_number(traffic, "uplink_drop_count"),
                                format_number(traffic, "downlink_drop_count"))) +
         format_row("Uplinks",
                    fmt::format("estimated / true rate: p5 {}, p50 {}, p95 {}",
                                format_number(estimate, "p5", 2), format_number(estimate, "p50", 2),
                                format_number(estimate, "p95", 2))) +
         format_row("Nodes",
                    fmt::format("{} CPU per block, hop delay p99 {}, peak RSS {} MB, kernel {}",
                                format_time(summary, "cpu_ms_per_node_and_block"),
                                format_time(summary, "hop_delay_p99_ms"),
                                format_number(summary, "peak_node_rss_bytes", 0, 1e6),
                                summary.at("simd_kernel").get<std::string>())) +
         format_row("Bans", fmt::format("{}, of which {} hit a correct peer",
                                        format_number(summary, "ban_count"),
                                        summary.at("correct_peer_bans").size()));
}

std::string format_drafts(const Json& report) {
  if (std::isnan(report.at("draft_lead_s").get<double>())) return "";
  return format_row(
      "Drafts",
      fmt::format("until {} s before each publish call; a node had sent {} MB by that call",
                  format_number(report, "draft_lead_s", 2),
                  format_number(report.at("summary"), "bytes_per_node_before_publish", 2, 1e6)));
}

std::string format_recovery(const Json& fault) {
  std::string text = "recovery " + format_time(fault, "recovery_ms");
  if (const double percent = fault.at("catch_up_rate_percent"); std::isfinite(percent)) {
    text += fmt::format(", first data {}, {:.0f}% of the possible rate",
                        format_time(fault, "first_data_ms"), percent);
  }
  return text;
}

std::string format_faults(const Json& faults) {
  std::string text;
  for (const Json& fault : faults) {
    if (fault.at("churn")) continue;
    const bool has_ended = std::isfinite(fault.at("ended_at_ms").get<double>());
    text +=
        format_row("Fault", fmt::format("{} of {} node(s), {}", fault.at("kind").get<std::string>(),
                                        fault.at("nodes").size(),
                                        has_ended ? format_recovery(fault) : "until the end"));
  }
  return text;
}

std::string format_host(const Json& host) {
  std::string text = format_row(
      "Host",
      fmt::format("{} cores, peak CPU {}%, emulator lateness p99 {}, concurrent save {}",
                  format_number(host, "core_count"), format_number(host, "peak_cpu_percent"),
                  format_time(host, "emulator_lateness_p99_ms"),
                  format_time(host, "concurrent_save_ms")));
  if (host.at("host_count") > 1) {
    text += format_row("Clocks", fmt::format("{} hosts, each within {} of host 0",
                                             format_number(host, "host_count"),
                                             format_time(host, "clock_error_ms")));
  }
  for (const Json& distortion : host.at("distortions")) {
    text +=
        format_row("Warning", "the host distorted the result: " + distortion.get<std::string>());
  }
  return text;
}

std::string format_verdict(const Json& report) {
  constexpr std::array<std::string_view, 4> kVerdictsByExitCode = {
      "no promise was violated", "a promise was violated", "the run failed",
      "promise 5 was missed: t95 exceeded 3 s without a fault"};
  std::string text;
  const Json& violations = report.at("violations");
  const std::size_t listed_count = std::min(violations.size(), kMaxListedViolationCount);
  for (std::size_t index = 0; index < listed_count; ++index) {
    const Json& violation = violations[index];
    text += format_row(
        "Violation",
        fmt::format("{} of {}: promise {}, node {}, block {:.12}: {}", index + 1, violations.size(),
                    format_number(violation, "promise"), format_number(violation, "node"),
                    violation.at("block_id").get<std::string>(),
                    violation.at("message").get<std::string>()));
  }
  for (const Json& failure : report.at("failures")) text += format_row("Failure", failure);
  const std::size_t exit_code = report.at("exit_code");
  return text + format_row("Result", std::string(kVerdictsByExitCode.at(exit_code)));
}

}  // namespace

std::string format_summary(const Json& report) {
  const Json& blocks = report.at("blocks");
  std::string mode = report.at("mode");
  if (const Json& fidelity = report.at("fidelity"); fidelity.is_string()) {
    mode += fmt::format(" ({} nodes)", fidelity.get<std::string>());
  }
  std::string conditions;
  for (const Json& condition : report.at("conditions"))
    conditions += ", " + condition.get<std::string>();
  return fmt::format("Protocol {}, mode {}, {} nodes, scale {}, seed {}{}\n\n",
                     report.at("protocol").get<std::string>(), mode,
                     format_number(report, "node_count"), format_number(report, "scale"),
                     report.at("seed").get<std::uint64_t>(), conditions) +
         format_blocks(blocks) + format_figures(report.at("summary"), report.at("traffic")) +
         format_drafts(report) + format_row("Producer", format_stages(blocks, "producer_stages")) +
         format_row("Receivers", format_stages(blocks, "receiver_stages")) +
         format_time_table(blocks) + format_discovery(report) + format_faults(report.at("faults")) +
         (report.at("mode") == "processes" ? format_host(report.at("host")) : "") +
         format_verdict(report);
}

}  // namespace blockrelay::testnet
