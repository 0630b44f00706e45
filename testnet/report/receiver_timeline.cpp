#include "testnet/report/receiver_timeline.h"

#include <algorithm>

namespace blockrelay::testnet {
namespace {

constexpr double kNeededBytesPerTransaction = 3.5;

/// Returns the bytes since the first sample, interpolated between the samples around time.
double find_received_bytes(const NodeActivity& activity, TimePoint time) {
  const auto& samples = activity.received_bytes;
  const auto next = std::ranges::upper_bound(samples, time, {}, &ByteSample::first);
  if (next == samples.end()) return NAN;
  if (next == samples.begin()) return 0;
  const auto [previous_time, previous_bytes] = *std::prev(next);
  const double fraction =
      to_seconds(time - previous_time) / to_seconds(next->first - previous_time);
  return previous_bytes - samples.front().second + fraction * (next->second - previous_bytes);
}

}  // namespace

double ReceiverTimeline::get_duration_ms(std::size_t phase, double limit_ms) const {
  double start_ms = 0;
  for (std::size_t earlier = 0; earlier < phase; ++earlier)
    start_ms = std::fmax(start_ms, end_ms[earlier]);
  if (std::isnan(end_ms[phase])) return 0;
  return std::max(0.0, std::min(end_ms[phase], limit_ms) - start_ms);
}

std::vector<ReceiverTimeline> list_receiver_timelines(const Plan& plan, const RunRecord& record,
                                                      BlockOrdinal ordinal,
                                                      const BlockCoverage& coverage) {
  const BlockRecord& block = record.blocks[ordinal];
  const NetworkConfig& network = plan.topology.network;
  std::vector<ReceiverTimeline> timelines;
  for (NodeIndex node = 0; node < plan.get_node_count(); ++node) {
    if (!coverage.is_eligible[node]) continue;
    ReceiverTimeline& timeline = timelines.emplace_back(ReceiverTimeline{.node = node});
    timeline.needed_bytes =
        kNeededBytesPerTransaction * block.header.transaction_count + block.missing_bytes[node];
    timeline.end_ms.fill(NAN);
    timeline.end_ms[kSavePhase] = coverage.held_ms[node];
    const BlockTrace* trace = record.nodes[node].find_trace(block);
    if (!trace) continue;
    timeline.has_fetched = trace->fetched_transaction_count > 0;
    for (std::size_t phase = 0; phase < kSavePhase; ++phase) {
      const auto stage = trace->stage_times.find(kPhaseNames[phase]);
      if (stage == trace->stage_times.end()) continue;
      timeline.end_ms[phase] = get_elapsed_ms(block.publish_time, stage->second);
    }
    const double header_s = timeline.end_ms[kHeaderPhase] / 1e3;
    const double enough_s = timeline.end_ms[kSymbolPhase] / 1e3;
    if (!(enough_s > header_s)) continue;
    const auto find_bytes = [&](double time_s) {
      return find_received_bytes(block.activities[node], block.publish_time + from_seconds(time_s));
    };
    timeline.received_bytes = find_bytes(enough_s);
    timeline.downlink_share = (timeline.received_bytes - find_bytes(header_s)) /
                              (enough_s - header_s) /
                              (network.nodes[node].downlink_rate - network.background_rate);
  }
  return timelines;
}

}  // namespace blockrelay::testnet
