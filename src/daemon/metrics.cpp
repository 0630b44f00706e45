#include "daemon/metrics.h"

#include <fmt/format.h>

#include <algorithm>

#include "crypto/cpu_features.h"
#include "runtime/node_report.h"
#include "runtime/version.h"

namespace blockrelay {
namespace {

/// Names and values, which like the help texts contain nothing that needs an escape.
using MetricLabels = std::vector<std::pair<std::string_view, std::string>>;

/// Each is a bound of DurationHistogram.
constexpr std::array<Duration, 10> kHopDelayBounds{20us, 50us, 100us, 250us, 500us,
                                                   1ms,  3ms,  10ms,  30ms,  100ms};
constexpr std::array<Duration, 16> kStageBounds{
    5ms, 10ms, 25ms, 50ms, 100ms, 200ms, 300ms, 500ms, 800ms, 1s, 1500ms, 2s, 3s, 5s, 10s, 30s};

/// A node with one peer loses the network with it. Four peers tolerate several faulty ones.
constexpr std::size_t kMinExpectedPeerCount = 2, kMaxExpectedPeerCount = 4;

/// Writes Prometheus' text format.
class MetricList {
 public:
  void add_counter(std::string_view name, std::string_view help, double value,
                   const MetricLabels& labels = {}) {
    add_sample(get_family(name, help, "counter"), "", labels, value);
  }

  void add_gauge(std::string_view name, std::string_view help, double value,
                 const MetricLabels& labels = {}) {
    add_sample(get_family(name, help, "gauge"), "", labels, value);
  }

  void add_histogram(std::string_view name, std::string_view help, const DurationHistogram& source,
                     std::span<const Duration> bounds, MetricLabels labels = {}) {
    Family& family = get_family(name, help, "histogram");
    add_sample(family, "_count", labels, source.get_sample_count());
    add_sample(family, "_sum", labels, to_seconds(source.get_sum()));
    std::string& bound_text = labels.emplace_back("le", "").second;
    std::uint64_t cumulative_count = 0;
    std::size_t bucket_index = 0;
    for (const Duration bound : bounds) {
      for (; DurationHistogram::get_upper_bound(bucket_index) <= bound; ++bucket_index) {
        cumulative_count += source.get_bucket_count(bucket_index);
      }
      bound_text = fmt::to_string(to_seconds(bound));
      add_sample(family, "_bucket", labels, cumulative_count);
    }
    bound_text = "+Inf";
    add_sample(family, "_bucket", labels, source.get_sample_count());
  }

  std::string format_text() const {
    std::string text;
    for (const Family& family : families_) text += family.lines;
    return text;
  }

 private:
  struct Family {
    std::string name;
    std::string lines;
  };

  Family& get_family(std::string_view name, std::string_view help, std::string_view type) {
    const std::string full_name = std::string("blockrelay_").append(name);
    const auto family = std::ranges::find(families_, full_name, &Family::name);
    if (family != families_.end()) return *family;
    return families_.emplace_back(
        Family{full_name, fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", full_name, help, type)});
  }

  static void add_sample(Family& family, std::string_view suffix, const MetricLabels& labels,
                         double value) {
    family.lines.append(family.name).append(suffix);
    for (char separator = '{'; const auto& [name, text] : labels)
      family.lines += fmt::format(R"({}{}="{}")", std::exchange(separator, ','), name, text);
    family.lines += fmt::format("{} {}\n", labels.empty() ? "" : "}", value);
  }

  std::vector<Family> families_;
};

void add_counters(MetricList& metrics, const NodeReport& report) {
  for (const auto& [name, value, description] : list_counters(report)) {
    const std::string stem(name.substr(0, name.rfind("_count")));
    metrics.add_counter(stem + (stem == name ? "_total" : "s_total"), description, value);
  }
  for (std::uint8_t index = 0; const std::uint64_t event_count : report.engine.event_counts) {
    metrics.add_counter("block_events_total", "Events appended to the log.", event_count,
                        {{"type", std::string(get_event_name(BlockState{index++}))}});
  }
  for (std::uint8_t index = 0; const std::uint64_t refusal_count : report.engine.refusal_counts) {
    metrics.add_counter("refused_headers_total", "Headers refused or delayed.", refusal_count,
                        {{"reason", std::string(get_refusal_name(RefusalReason{index++}))}});
  }
  metrics.add_counter("uplink_queue_seconds_total", "Time that sent symbols waited for the uplink.",
                      to_seconds(report.propagation.uplink_queue_time));
}

void add_gauges(MetricList& metrics, const NodeReport& report) {
  const EngineStatus& status = report.status;
  metrics.add_gauge("build_info", "Always 1.", 1,
                    {{"version", std::string(get_program_version())},
                     {"simd_kernel", std::string(get_simd_kernel_name())}});
  metrics.add_gauge("ready", "1 if /readyz succeeds.", status.is_ready());
  metrics.add_gauge("catching_up", "1 while the node is catching up.", status.is_catching_up);
  metrics.add_gauge("peers", "Connected peers.", status.peer_count);
  metrics.add_gauge("expected_peers", "4, or without discovery the configured peers, from 2 to 4.",
                    std::clamp(report.configured_peer_count.value_or(kMaxExpectedPeerCount),
                               kMinExpectedPeerCount, kMaxExpectedPeerCount));
  metrics.add_gauge("tip_height", "Greatest delivered height.", status.tip.height);
  metrics.add_gauge("head_height", "Height of the ledger's head, or 0.",
                    status.head ? status.head->height : 0);
  metrics.add_gauge("finalized_height", "Height of the ledger's finalized block, or 0.",
                    status.finalized ? status.finalized->height : 0);
  for (std::uint8_t index = 0; index < kWarningKindCount; ++index) {
    const WarningKind kind{index};
    metrics.add_gauge("warning", "1 while the condition requires the operator or the ledger.",
                      std::ranges::count(status.warnings, kind, &OperatorWarning::kind),
                      {{"kind", std::string(get_warning_name(kind))}});
  }
  metrics.add_gauge("prune_height", "Blocks below this height are pruned.", status.prune_height);
  metrics.add_gauge("held_blocks", "Unpruned held blocks.", status.held_block_count);
  metrics.add_gauge("undelivered_blocks", "Held blocks whose parent is not delivered.",
                    status.undelivered_block_count);
  metrics.add_gauge("assembling_blocks", "Blocks being reconstructed.",
                    status.assembling_block_count);
  metrics.add_gauge("missing_blocks", "Blocks that a peer holds and this node needs.",
                    status.missing_block_count);
  metrics.add_gauge("delayed_blocks", "Blocks whose producer exceeds max_producer_bytes_per_s.",
                    status.delayed_block_count);
  metrics.add_gauge("unsaved_blocks", "Verified blocks not yet saved.", status.unsaved_block_count);
  metrics.add_gauge("unrepaired_blocks", "Damaged blocks not yet fetched again.",
                    status.damaged_block_count);
  metrics.add_gauge("pool_transactions", "Transactions in the pool.",
                    report.pool_transaction_count);
  metrics.add_gauge("pool_bytes", "Bytes charged against max_pool_bytes.", report.pool_bytes);
  metrics.add_gauge("pool_log_active", "1 while the node logs its pool.",
                    status.is_pool_log_active);
  metrics.add_gauge("pool_log_bytes", "Size of the pool log.", report.pool_log.log_bytes);
  metrics.add_gauge("unlogged_pool_bytes", "Transactions that the active pool log still lacks.",
                    report.unlogged_pool_bytes);
  metrics.add_gauge("deferred_block_bytes", "Held blocks whose block files are not written yet.",
                    report.pool_log.deferred_bytes);
  metrics.add_gauge("disk_write_bytes_per_second", "Measured sustained write rate, or 0.",
                    report.pool_log.write_rate.value_or(0));
  metrics.add_gauge("drafts", "Drafts in memory.", status.draft_count);
  metrics.add_gauge("draft_bytes", "Bytes charged against max_draft_bytes.", status.draft_bytes);
  metrics.add_gauge("stored_bytes", "Size of the unpruned blocks.", report.stored_bytes);
  metrics.add_gauge("disk_available_bytes", "Free space for the data directory.",
                    report.disk_available_bytes);
  metrics.add_gauge("uplink_bytes_per_second", "Estimated uplink capacity.", report.uplink_rate);
  for (const PeerStatus& peer : report.peers) {
    metrics.add_gauge("peer_rtt_seconds", "Smoothed round-trip time.",
                      to_seconds(peer.link.smoothed_rtt), {{"node_id", to_hex(peer.info.node_id)}});
    metrics.add_gauge("peer_loss_ratio", "Recent share of sent packets that were lost.",
                      peer.link.loss_rate, {{"node_id", to_hex(peer.info.node_id)}});
  }
}

}  // namespace

std::string format_metrics(const NodeReport& report) {
  MetricList metrics;
  add_gauges(metrics, report);
  add_counters(metrics, report);
  metrics.add_histogram("hop_delay_seconds",
                        "Time from a symbol's arrival until it can be forwarded.",
                        report.network.hop_delay, kHopDelayBounds);
  metrics.add_histogram("block_age_seconds",
                        "Estimated time from a received block's publish call until it was held.",
                        report.history.block_ages, kStageBounds);
  for (const auto& [stage, histogram] : report.history.stage_times) {
    metrics.add_histogram("block_stage_seconds",
                          "Time from a received block's header until the block reached the stage.",
                          histogram, kStageBounds, {{"stage", std::string(stage)}});
  }
  return metrics.format_text();
}

}  // namespace blockrelay
