// Status, diagnostics, health and metrics.
#include "api/handlers.h"
#include "crypto/cpu_features.h"
#include "runtime/node_report.h"
#include "runtime/relay.h"
#include "runtime/version.h"

namespace blockrelay {
namespace {

JsonObject make_histogram_object(const DurationHistogram& histogram) {
  JsonArray buckets;
  for (std::size_t index = 0; index < DurationHistogram::kBucketCount; ++index) {
    if (histogram.get_bucket_count(index) == 0) continue;
    buckets.emplace_back(
        JsonObject{{"upper_bound_ms", to_milliseconds(DurationHistogram::get_upper_bound(index))},
                   {"count", histogram.get_bucket_count(index)}});
  }
  return {{"count", histogram.get_sample_count()},
          {"p50_ms", to_milliseconds(histogram.get_quantile(0.5))},
          {"p99_ms", to_milliseconds(histogram.get_quantile(0.99))},
          {"buckets", std::move(buckets)}};
}

JsonObject make_summary_object(const BlockSummary& summary) {
  JsonObject stages;
  for (const auto& [name, elapsed_time] : get_block_stages(summary)) {
    stages.emplace(name, to_milliseconds(elapsed_time));
  }
  const AssemblyStatistics& assembly = summary.assembly;
  const auto& [age, header_peer] = summary.provenance;
  return {{"block_id", to_hex(summary.header.block_id)},
          {"height", summary.header.header.height},
          {"origin", get_origin_name(summary.origin)},
          {"transaction_count", summary.header.header.transaction_count},
          {"missing_transaction_count", assembly.missing_transaction_count},
          {"missing_bytes", assembly.missing_bytes},
          {"fetched_transaction_count", assembly.fetched_transaction_count},
          {"fetched_bytes", assembly.fetched_bytes},
          {"used_symbol_count", assembly.used_symbol_count},
          {"false_match_count", assembly.false_match_count},
          {"started_at_monotonic_ms", to_milliseconds(summary.start_time.time_since_epoch())},
          {"age_ms", to_milliseconds(summary.get_age())},
          {"hop_count", age ? JsonText(age->hop_count) : JsonText()},
          {"header_peer", header_peer ? JsonText(to_hex(*header_peer)) : JsonText()},
          {"stage_ms", std::move(stages)}};
}

}  // namespace

void handle_get_status(ApiRequest& request) {
  Relay& relay = request.relay;
  const EngineStatus status = relay.get_status();
  JsonArray warnings;
  for (const OperatorWarning& warning : status.warnings) {
    warnings.emplace_back(
        JsonObject{{"kind", get_warning_name(warning.kind)}, {"message", warning.message}});
  }
  const std::optional<PublicKey> producer_key = relay.find_producer_key();
  JsonObject body = make_chain_object(status);
  body.insert(
      {{"node_id", to_hex(relay.get_node_id())},
       {"stream_key", to_hex(relay.get_stream_key())},
       {"producer_key", producer_key ? JsonText(to_hex(*producer_key)) : JsonText()},
       {"chain", relay.get_config().chain},
       {"chain_id", to_hex(compute_chain_id(relay.get_config().chain))},
       {"listen", format_socket_address(relay.get_listen_address())},
       {"ready", status.is_ready()},
       {"not_ready_reason", status.is_ready() ? JsonText() : JsonText(status.not_ready_reason)},
       {"peer_count", status.peer_count},
       {"reachability", kReachabilityNames[static_cast<std::size_t>(status.reachability)]},
       {"warnings", std::move(warnings)},
       {"has_ledger_producers", status.has_ledger_producers},
       {"prune_height", status.prune_height},
       {"held_block_count", status.held_block_count},
       {"undelivered_block_count", status.undelivered_block_count},
       {"missing_block_count", status.missing_block_count},
       {"delayed_block_count", status.delayed_block_count},
       {"draft_count", status.draft_count},
       {"draft_bytes", status.draft_bytes},
       {"stored_bytes", relay.get_stored_bytes()},
       {"pool_transaction_count", relay.get_pool().get_ledger_usage().transaction_count},
       {"pool_bytes", relay.get_pool().get_ledger_usage().used_bytes},
       {"pool_epoch", relay.get_pool_epoch()},
       {"version", get_program_version()}});
  send_json(request.exchange, body);
}

void handle_get_diagnostics(ApiRequest& request) {
  const NodeReport report = request.relay.collect_report();
  const PropagationCounters& stream = report.propagation;
  const std::uint64_t sent_symbol_count = std::max<std::uint64_t>(1, stream.sent_symbol_count);
  JsonObject body{
      {"simd_kernel", get_simd_kernel_name()},
      {"uplink_mbps", report.uplink_rate * 8 / 1e6},
      {"socket_drop_count", report.network.socket_drop_count},
      {"disk_available_bytes", report.disk_available_bytes},
      {"mean_uplink_queue_ms", to_milliseconds(stream.uplink_queue_time) / sent_symbol_count},
      {"hop_delay", make_histogram_object(report.network.hop_delay)},
      {"deferral_delay", make_histogram_object(stream.deferral_delay)}};
  JsonObject counters, refusals;
  for (const NamedCounter& counter : list_counters(report))
    counters.emplace(counter.name, counter.value);
  for (std::uint8_t index = 0; const std::uint64_t refusal_count : report.engine.refusal_counts) {
    refusals.emplace(get_refusal_name(RefusalReason{index++}), refusal_count);
  }
  JsonArray bans, blocks;
  for (const NodeId& node_id : report.history.banned_node_ids) bans.emplace_back(to_hex(node_id));
  for (const BlockSummary& summary : report.history.recent_blocks) {
    blocks.emplace_back(make_summary_object(summary));
  }
  body.insert({{"counters", counters}, {"refusals", refusals}, {"bans", bans}, {"blocks", blocks}});
  send_json(request.exchange, body);
}

void handle_get_liveness(ApiRequest& request) {
  request.relay.get_status();  // Proves that the network thread responds.
  send_json(request.exchange, {{"live", true}});
}

void handle_get_readiness(ApiRequest& request) {
  const EngineStatus status = request.relay.get_status();
  if (!status.is_ready()) throw HttpError(503, "not_ready", status.not_ready_reason);
  send_json(request.exchange, {{"ready", true}});
}

void handle_get_metrics(ApiRequest& request) {
  request.exchange.send_response(
      200, "text/plain; version=0.0.4; charset=utf-8",
      to_byte_span(request.format_metrics(request.relay.collect_report())));
}

}  // namespace blockrelay
