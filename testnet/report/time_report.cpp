#include "testnet/report/time_report.h"

#include <algorithm>

#include "base/arithmetic.h"
#include "testnet/report/receiver_timeline.h"

namespace blockrelay::testnet {
namespace {

/// A downlink is full above this ReceiverTimeline::downlink_share.
constexpr double kFullDownlinkShare = 0.7;
/// A node has more work than the others above this multiple of the median needed bytes.
constexpr double kMoreWorkFactor = 1.25;
constexpr std::size_t kMaxListedLastNodeCount = 10;

using Timelines = std::span<const ReceiverTimeline>;

/// Omits NaN.
std::vector<double> collect_values(Timelines timelines, const auto& get_value) {
  std::vector<double> values;
  for (const ReceiverTimeline& timeline : timelines) {
    if (const double value = std::invoke(get_value, timeline); !std::isnan(value))
      values.push_back(value);
  }
  return values;
}

Json report_phases(Timelines timelines) {
  Json phases = Json::array();
  for (std::size_t phase = 0; phase < kPhaseNames.size(); ++phase) {
    const std::vector<double> times =
        collect_values(timelines, [&](const auto& timeline) { return timeline.end_ms[phase]; });
    if (times.empty()) continue;
    phases.push_back({{"name", kPhaseNames[phase]},
                      {"node_count", times.size()},
                      {"first_ms", std::ranges::min(times)},
                      {"p50_ms", compute_percentile(times, 50)},
                      {"p90_ms", compute_percentile(times, 90)},
                      {"p100_ms", std::ranges::max(times)}});
  }
  return phases;
}

/// Returns the seconds of each resource per second of the nodes' sampled time.
Json report_resource_shares(const Plan& plan, const BlockRecord& block,
                            std::span<const NodeIndex> nodes) {
  const NetworkConfig& network = plan.topology.network;
  NodeUsage total;
  double uplink_s = 0, downlink_s = 0;
  std::size_t sampled_count = 0;
  for (const NodeIndex node : nodes) {
    const NodeUsage& usage = block.activities[node].usage;
    sampled_count += usage.elapsed_s > 0;
    for (double NodeUsage::*const field : kNodeUsageFields) total.*field += usage.*field;
    const AccessLink& link = network.nodes[node];
    uplink_s += usage.sent_bytes / (link.uplink_rate - network.background_rate);
    downlink_s += usage.received_bytes / (link.downlink_rate - network.background_rate);
  }
  const auto get_share = [&](double time_s) {
    return round_to_thousandths(time_s / total.elapsed_s);
  };
  return {{"node_count", sampled_count},
          {"computing", get_share(total.cpu_s)},
          {"waiting_for_core", get_share(total.core_wait_s)},
          {"uplink", get_share(uplink_s)},
          {"downlink", get_share(downlink_s)},
          {"disk", get_share(total.disk_s)}};
}

/// Returns each phase's share of the time before the nodes hold the block and before t90_ms.
Json report_phase_shares(Timelines timelines, double t90_ms) {
  std::array<double, kPhaseNames.size()> sums_ms{};
  double total_ms = 0;
  for (const ReceiverTimeline& timeline : timelines) {
    if (std::isnan(timeline.end_ms[kHeaderPhase])) continue;
    for (std::size_t phase = 0; phase < sums_ms.size(); ++phase) {
      sums_ms[phase] += timeline.get_duration_ms(phase, t90_ms);
      total_ms += timeline.get_duration_ms(phase, t90_ms);
    }
  }
  Json shares;
  for (std::size_t phase = 0; phase < sums_ms.size(); ++phase) {
    shares[kPhaseNames[phase]] = round_to_thousandths(sums_ms[phase] / total_ms);
  }
  return shares;
}

/// Explains a late node by the phase in which it lost the most time against the median node.
class DelayExplainer {
 public:
  DelayExplainer(const Plan& plan, const RunRecord& record, BlockOrdinal block, Timelines timelines)
      : plan_(plan),
        record_(record),
        block_(block),
        publish_time_(record.blocks[block].publish_time),
        median_needed_bytes_(
            compute_median(collect_values(timelines, &ReceiverTimeline::needed_bytes))) {
    for (std::size_t phase = 0; phase < median_durations_ms_.size(); ++phase) {
      median_durations_ms_[phase] = compute_median(collect_values(
          timelines, [&](const auto& timeline) { return timeline.get_duration_ms(phase); }));
    }
  }

  Json explain_node(const ReceiverTimeline& timeline) const {
    const auto get_excess_ms = [&](std::size_t phase) {
      return timeline.get_duration_ms(phase) - median_durations_ms_[phase];
    };
    std::size_t slowest_phase = 0;
    for (std::size_t phase = 1; phase < kPhaseNames.size(); ++phase) {
      if (get_excess_ms(phase) > get_excess_ms(slowest_phase)) slowest_phase = phase;
    }
    const bool has_trace = !std::isnan(timeline.end_ms[kHeaderPhase]);
    const AccessLink& link = plan_.topology.network.nodes[timeline.node];
    const double mbps_per_rate = plan_.scenario.network.scale / from_mbps(1);
    return {{"node", timeline.node},
            {"held_ms", timeline.get_held_ms()},
            {"cause", find_cause(timeline, slowest_phase, has_trace)},
            {"phase", has_trace ? Json(kPhaseNames[slowest_phase]) : Json()},
            {"excess_ms", has_trace ? round_to_thousandths(get_excess_ms(slowest_phase)) : NAN},
            {"downlink_mbps", round_to_thousandths(link.downlink_rate * mbps_per_rate)},
            {"downlink_share", round_to_thousandths(timeline.downlink_share)},
            {"disk_mb_per_s",
             round_to_thousandths(plan_.get_disk_write_rate(timeline.node).value_or(NAN) / 1e6)},
            {"needed_bytes", std::llround(timeline.needed_bytes)}};
  }

 private:
  bool has_fault(const ReceiverTimeline& timeline) const {
    const TimeInterval period{publish_time_, record_.nodes[timeline.node].get_held_time(block_)};
    for (std::size_t index = 0; index < plan_.faults.size(); ++index) {
      const TimeInterval& interval = record_.fault_intervals[index];
      if (plan_.faults[index].has_node(timeline.node) && interval.start != kNoDeadline &&
          interval.overlaps(period))
        return true;
    }
    return false;
  }

  const char* find_cause(const ReceiverTimeline& timeline, std::size_t phase,
                         bool has_trace) const {
    if (has_fault(timeline)) return "fault";
    if (!has_trace) return "unknown";
    if (phase == kHeaderPhase) return "waiting_for_peers";
    if (phase == kSavePhase) return "disk";
    if (phase >= kSymbolPhase && timeline.needed_bytes > kMoreWorkFactor * median_needed_bytes_)
      return "more_misses";
    if (timeline.has_fetched) return "fetch";
    if (phase == kMatchPhase || phase == kVerifyPhase) return "computing";
    return timeline.downlink_share > kFullDownlinkShare ? "full_downlink" : "waiting_for_peers";
  }

  const Plan& plan_;
  const RunRecord& record_;
  BlockOrdinal block_;
  TimePoint publish_time_;
  double median_needed_bytes_;
  std::array<double, kPhaseNames.size()> median_durations_ms_{};
};

/// Covers the tenth of the timelines, rounded up, that held the block last.
Json report_last_nodes(const DelayExplainer& explainer, std::vector<ReceiverTimeline> timelines) {
  std::ranges::stable_sort(timelines, std::greater(), &ReceiverTimeline::get_held_ms);
  timelines.resize(divide_rounding_up(timelines.size(), 10));
  std::map<std::string, std::size_t> cause_counts, phase_counts;
  Json slowest = Json::array();
  for (const ReceiverTimeline& timeline : timelines) {
    const Json explanation = explainer.explain_node(timeline);
    ++cause_counts[explanation.at("cause")];
    if (!explanation.at("phase").is_null()) ++phase_counts[explanation.at("phase")];
    if (slowest.size() < kMaxListedLastNodeCount) slowest.push_back(explanation);
  }
  return {{"node_count", timelines.size()},
          {"causes", cause_counts},
          {"phases", phase_counts},
          {"slowest", slowest}};
}

double get_received_ratio(const ReceiverTimeline& timeline) {
  return round_to_thousandths(timeline.received_bytes / timeline.needed_bytes);
}

Json report_full_downlinks(std::vector<ReceiverTimeline> timelines) {
  std::erase_if(timelines, [](const ReceiverTimeline& timeline) {
    return !(timeline.downlink_share > kFullDownlinkShare);
  });
  const std::vector<double> ratios = collect_values(timelines, get_received_ratio);
  return {{"node_count", timelines.size()},
          {"median_received_bytes_ratio", round_to_thousandths(compute_median(ratios))}};
}

bool has_restarted(const Plan& plan, const RunRecord& record, NodeIndex node, TimePoint time) {
  for (std::size_t index = 0; index < plan.faults.size(); ++index) {
    const PlannedFault& fault = plan.faults[index];
    const bool is_kill = fault.kind == FaultKind::kKill || fault.kind == FaultKind::kWipe;
    if (is_kill && fault.has_node(node) && record.fault_intervals[index].end <= time) return true;
  }
  return false;
}

std::vector<std::string> list_node_classes(const Plan& plan, const RunRecord& record,
                                           const BlockRecord& block, NodeIndex node) {
  const std::vector<NatSettings>& nats = plan.topology.network.nats;
  const NatKind kind = nats.empty() ? NatKind::kPublic : nats[node].kind;
  std::vector<std::string> classes{kind == NatKind::kPublic       ? "public"
                                   : kind == NatKind::kUdpBlocked ? "tcp"
                                                                  : "nat"};
  if (kind == NatKind::kSymmetric) classes.emplace_back("symmetric_nat");
  if (has_restarted(plan, record, node, block.publish_time)) classes.emplace_back("restarted");
  if (block.missing_bytes[node] > 0 && block.missing_bytes[node] == block.header.transaction_bytes)
    classes.emplace_back("empty_pool");
  return classes;
}

}  // namespace

Json report_block_time(const Plan& plan, const RunRecord& record, BlockOrdinal ordinal,
                       const BlockCoverage& coverage) {
  const BlockRecord& block = record.blocks[ordinal];
  const auto timelines = list_receiver_timelines(plan, record, ordinal, coverage);
  std::vector<NodeIndex> receivers;
  std::vector<double> received_ratios(plan.get_node_count(), NAN);
  for (const ReceiverTimeline& timeline : timelines) {
    receivers.push_back(timeline.node);
    received_ratios[timeline.node] = get_received_ratio(timeline);
  }
  const double t90_ms = compute_percentile(coverage.eligible_held_ms, 90);
  const Json usage{
      {"t90_ms", t90_ms},
      {"receivers", report_resource_shares(plan, block, receivers)},
      {"producer", report_resource_shares(plan, block, {&plan.blocks[ordinal].producer, 1})},
      {"waiting_for", report_phase_shares(timelines, t90_ms)}};
  return {{"phases", report_phases(timelines)},
          {"usage", usage},
          {"last_nodes", report_last_nodes({plan, record, ordinal, timelines}, timelines)},
          {"full_downlinks", report_full_downlinks(timelines)},
          {"received_bytes_ratio", received_ratios}};
}

Json report_t95_by_class(const Plan& plan, const RunRecord& record, BlockOrdinal block,
                         const BlockCoverage& coverage) {
  std::map<std::string, std::vector<double>> times_by_class;
  for (NodeIndex node = 0; node < plan.get_node_count(); ++node) {
    if (!coverage.is_eligible[node]) continue;
    for (const std::string& name : list_node_classes(plan, record, record.blocks[block], node)) {
      times_by_class[name].push_back(coverage.held_ms[node]);
    }
  }
  Json report = Json::object();
  for (const auto& [name, times] : times_by_class) report[name] = compute_percentile(times, 95);
  return report;
}

}  // namespace blockrelay::testnet
