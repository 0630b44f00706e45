#include "runtime/engine_monitor.h"

namespace blockrelay {
namespace {

std::vector<LogField> describe_peer(const PeerInfo& peer, std::string_view reason) {
  return {{"address", format_host_port(format_ip_address(peer.ip_address), peer.port)},
          {"node_id", to_hex(peer.node_id)},
          {"reason", std::string(reason)}};
}

}  // namespace

void EngineMonitor::handle_events(TimePoint, std::span<const BlockEvent> events) {
  if (!events.empty()) notifier_.notify_readers(events.back());
  for (const BlockEvent& event : events) {
    const bool is_invalid = event.type == BlockState::kInvalid;
    if (event.type == BlockState::kHeld) continue;
    logger_.write_log(is_invalid ? LogSeverity::kWarning : LogSeverity::kDebug,
                      is_invalid ? "block height contradicts its parent" : "block delivered",
                      {{"height", event.height}, {"block_id", to_hex(event.block_id)}});
  }
}

void EngineMonitor::handle_admitted_header(const SignedHeader& header) {
  if (hinted_ids_.contains(header.block_id)) return;
  hinted_ids_.insert(header.block_id);
  hints_.broadcast_hint(header);
}

void EngineMonitor::handle_block_summary(const BlockSummary& summary) {
  if (history_.recent_blocks.size() == EngineHistory::kMaxBlockCount) {
    history_.recent_blocks.pop_front();
  }
  history_.recent_blocks.push_back(summary);
  const Header& header = summary.header.header;
  const AssemblyStatistics& assembly = summary.assembly;
  std::vector<LogField> fields{{"height", header.height},
                               {"block_id", to_hex(summary.header.block_id)},
                               {"origin", std::string(get_origin_name(summary.origin))},
                               {"transaction_count", std::uint64_t{header.transaction_count}},
                               {"transaction_bytes", header.transaction_bytes}};
  const bool is_received = summary.origin != BlockOrigin::kPublished;
  const auto& [age, header_peer] = summary.provenance;
  fields.push_back({"age_ms", to_milliseconds(summary.get_age())});
  if (age) fields.push_back({"hop_count", std::uint64_t{age->hop_count}});
  if (header_peer) fields.push_back({"header_peer", to_hex(*header_peer)});
  if (is_received) {
    history_.block_ages.add_sample(summary.get_age());
    history_.transaction_count += header.transaction_count;
    history_.missing_transaction_count += assembly.missing_transaction_count;
    history_.fetched_transaction_count += assembly.fetched_transaction_count;
    fields.push_back({"missing_count", assembly.missing_transaction_count});
    fields.push_back({"fetched_count", assembly.fetched_transaction_count});
  }
  for (const auto& [name, elapsed_time] : get_block_stages(summary)) {
    if (is_received) history_.stage_times[name].add_sample(elapsed_time);
    fields.push_back({std::string(name) + "_ms", to_milliseconds(elapsed_time)});
  }
  logger_.write_log(LogSeverity::kInfo, "block held", fields);
}

void EngineMonitor::handle_refusal(TimePoint, const SignedHeader& header, RefusalReason reason) {
  logger_.write_limited_log(LogSeverity::kWarning, "block refused",
                            {{"reason", std::string(get_refusal_name(reason))},
                             {"height", header.header.height},
                             {"block_id", to_hex(header.block_id)},
                             {"producer_key", to_hex(header.header.producer_key)}});
}

void EngineMonitor::handle_invalid_delta(TimePoint, const PublicKey& producer_key,
                                         const BlockId& block_id, std::string_view reason) {
  logger_.write_limited_log(LogSeverity::kWarning, "invalid delta discarded",
                            {{"reason", std::string(reason)},
                             {"block_id", to_hex(block_id)},
                             {"producer_key", to_hex(producer_key)}});
}

void EngineMonitor::handle_ban(TimePoint, const PeerInfo& peer, std::string_view reason) {
  std::deque<NodeId>& node_ids = history_.banned_node_ids;
  std::erase(node_ids, peer.node_id);
  if (node_ids.size() == EngineHistory::kMaxBanCount) node_ids.pop_front();
  node_ids.push_back(peer.node_id);
  logger_.write_limited_log(LogSeverity::kWarning, "peer banned", describe_peer(peer, reason));
}

void EngineMonitor::handle_disconnect(TimePoint, const PeerInfo& peer, std::string_view reason) {
  logger_.write_limited_log(LogSeverity::kInfo, "peer disconnected", describe_peer(peer, reason));
}

void EngineMonitor::handle_save_failure(TimePoint, std::string_view message) {
  logger_.write_limited_log(LogSeverity::kError, "cannot save", {{"reason", std::string(message)}});
}

void EngineMonitor::handle_warning(TimePoint, const OperatorWarning& warning) {
  logger_.write_log(
      LogSeverity::kWarning, "operator action required",
      {{"kind", std::string(get_warning_name(warning.kind))}, {"reason", warning.message}});
}

void EngineMonitor::handle_damaged_block(TimePoint, const BlockId& block_id) {
  logger_.write_limited_log(LogSeverity::kError,
                            "stored block is damaged and will be fetched again",
                            {{"block_id", to_hex(block_id)}});
}

}  // namespace blockrelay
