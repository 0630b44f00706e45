#include "cli/text_output.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace blockrelay {
namespace {

using nlohmann::json;

std::string get_text(const json& object, const char* key) {
  const json& value = object.at(key);
  return value.is_string() ? value.get<std::string>() : value.dump();
}

double get_number(const json& object, const char* key) { return object.at(key); }

std::string format_size(const json& object, const char* key) {
  double value = get_number(object, key);
  if (value < 1000) return fmt::format("{} B", value);
  const char* prefix = "kMGTPE";
  for (value /= 1000; value >= 1000; value /= 1000) ++prefix;
  return fmt::format("{:.1f} {}B", value, *prefix);
}

template <typename... Values>
void append_row(std::string& text, std::string_view label, fmt::format_string<Values...> format,
                Values&&... values) {
  text += fmt::format("{:<12}{}\n", label, fmt::format(format, std::forward<Values>(values)...));
}

void append_network_rows(std::string& text, const json& diagnostics) {
  const json& counters = diagnostics.at("counters");
  append_row(text, "Uplink", "{:.1f} Mbit/s estimated, symbols queue for {:.1f} ms on average",
             get_number(diagnostics, "uplink_mbps"),
             get_number(diagnostics, "mean_uplink_queue_ms"));
  append_row(text, "Traffic", "{} sent, {} received, {} socket drops, {} send errors",
             format_size(counters, "sent_bytes"), format_size(counters, "received_bytes"),
             get_text(counters, "socket_drop_count"), get_text(counters, "send_error_count"));
  if (const json& hop_delay = diagnostics.at("hop_delay"); hop_delay.at("count") > 0) {
    append_row(text, "Hop delay", "{:.3g} ms median, {:.3g} ms p99",
               get_number(hop_delay, "p50_ms"), get_number(hop_delay, "p99_ms"));
  }
  if (const double total = get_number(counters, "block_transaction_count"); total > 0) {
    append_row(text, "Pool misses", "{:.1f}% of received transactions, {} fetch fallbacks",
               100 * get_number(counters, "missing_transaction_count") / total,
               get_text(counters, "fetch_fallback_count"));
  }
}

void append_last_block_rows(std::string& text, const json& block) {
  append_row(text, "Last block", "height {} ({}), {} transactions, {} not in the pool, {} fetched",
             get_text(block, "height"), get_text(block, "origin"),
             get_text(block, "transaction_count"), get_text(block, "missing_transaction_count"),
             get_text(block, "fetched_transaction_count"));
  if (block.contains("hop_count") && !block.at("hop_count").is_null()) {
    append_row(text, "Age", "{:.0f} ms from its publish call until held, over {} hops",
               get_number(block, "age_ms"), get_text(block, "hop_count"));
  }
  std::multimap<double, std::string> stages;
  for (const auto& stage : block.at("stage_ms").items()) {
    stages.emplace(stage.value().get<double>(), stage.key());
  }
  for (const auto& [elapsed_ms, name] : stages) {
    append_row(text, "", "{:>8.1f} ms  {}", elapsed_ms, name);
  }
}

void append_warning_rows(std::string& text, const json& status) {
  const json& diagnostics = status.at("diagnostics");
  const json& counters = diagnostics.at("counters");
  const std::pair<bool, std::string_view> warnings[] = {
      {status.at("peer_count") == 0, "No peer is connected; see `blockrelay peers` and the log."},
      {status.at("pool_transaction_count") == 0,
       "The pool is empty, so every block is downloaded in full."},
      {counters.at("socket_drop_count") > 0,
       "The UDP receive buffer has overflowed; raise net.core.rmem_max to 4194304."},
      {counters.at("save_failure_count") > 0, "Writes to the data directory have failed."},
      {diagnostics.at("refusals").at("unknown_producer") > 0,
       "Blocks of unknown producers were refused; check the producer set."},
      {!diagnostics.at("bans").empty(), "Faulty peers were banned; the log has the reasons."}};
  for (const auto& [is_present, message] : warnings) {
    if (is_present) append_row(text, "Warning", "{}", message);
  }
  for (const json& warning : status.value("warnings", json::array())) {
    append_row(text, "Warning", "{}", get_text(warning, "message"));
  }
}

}  // namespace

std::string format_status_text(const json& status) {
  const json& diagnostics = status.at("diagnostics");
  std::string text;
  append_row(text, "Node", "{}@{}", get_text(status, "node_id"), get_text(status, "listen"));
  append_row(text, "Version", "{} ({} kernel)", get_text(status, "version"),
             get_text(diagnostics, "simd_kernel"));
  append_row(text, "Chain", "{}", get_text(status, "chain"));
  append_row(text, "Ready", "{}",
             status.at("ready") == true ? "yes" : "no: " + get_text(status, "not_ready_reason"));
  text += format_chain_text(status);
  if (status.at("prune_height") > 1) text += format_prune_text(status);
  append_row(text, "Blocks", "{} held, {} waiting for a parent, {} to download",
             get_text(status, "held_block_count"), get_text(status, "undelivered_block_count"),
             get_text(status, "missing_block_count"));
  append_row(text, "Disk", "{} of blocks, {} available", format_size(status, "stored_bytes"),
             format_size(diagnostics, "disk_available_bytes"));
  append_row(text, "Pool", "{} transactions, {}", get_text(status, "pool_transaction_count"),
             format_size(status, "pool_bytes"));
  append_row(text, "Peers", "{}", get_text(status, "peer_count"));
  if (const std::string reachability = status.value("reachability", ""); reachability == "public") {
    append_row(text, "Network", "Other nodes can dial this one.");
  } else if (reachability == "tcp") {
    append_row(
        text, "Network",
        "UDP is blocked, so links use TCP. Allow outbound UDP for faster blocks and more peers.");
  } else if (reachability.ends_with("nat")) {
    append_row(
        text, "Network",
        "Behind a {}. Forward the UDP and TCP port of `listen`, or set `port_mapping`, for {}.",
        reachability == "nat" ? "NAT or firewall" : "symmetric NAT",
        reachability == "nat" ? "other nodes to dial it" : "more peers");
  }
  append_network_rows(text, diagnostics);
  if (const json& blocks = diagnostics.at("blocks"); !blocks.empty()) {
    append_last_block_rows(text, blocks.back());
  }
  append_warning_rows(text, status);
  return text;
}

std::string format_peers_text(const json& response) {
  constexpr std::string_view kRow = "{:<13} {:<9} {:>4} {:>7} {:>6} {:>9} {:>9}  {}\n";
  std::string rows;
  for (const json& peer : response.at("peers")) {
    rows += fmt::format(kRow, peer.at("synchronised") == true ? "synchronised" : "synchronising",
                        get_text(peer, "direction"), get_number(peer, "wire_version"),
                        fmt::format("{:.1f}", get_number(peer, "rtt_ms")),
                        fmt::format("{:.1f}", get_number(peer, "loss_percent")),
                        format_size(peer, "sent_bytes"), format_size(peer, "received_bytes"),
                        get_text(peer, "address"));
  }
  for (const json& peer : response.at("disconnected_peers")) {
    rows +=
        fmt::format(kRow, "disconnected", "-", "-", "-", "-", "-", "-", get_text(peer, "address"));
  }
  if (rows.empty()) return "No peers. Add one with --add NODE_ID@HOST:PORT.\n";
  return fmt::format(kRow, "STATE", "DIRECTION", "WIRE", "RTT ms", "LOSS %", "SENT", "RECEIVED",
                     "ADDRESS") +
         rows;
}

std::string format_block_text(const json& block) {
  std::string text;
  for (const char* key :
       {"block_id", "height", "parent_id", "delivered", "transaction_count", "transaction_bytes",
        "transaction_root", "producer_key", "stream_key", "extra"}) {
    text += fmt::format("{:<19}{}\n", key, get_text(block, key));
  }
  return text;
}

std::string format_block_id_text(const json& block) { return get_text(block, "block_id") + "\n"; }

std::string format_side_blocks_text(const json& response) {
  constexpr std::string_view kRow = "{:<64} {:<9} {:>9} {:<8.8} {}\n";
  if (response.at("blocks").empty()) return "No side blocks.\n";
  std::string text = fmt::format(kRow, "BLOCK ID", "DELIVERED", "SIZE", "PRODUCER", "HEIGHT");
  for (const json& block : response.at("blocks")) {
    text += fmt::format(kRow, get_text(block, "block_id"), get_text(block, "delivered"),
                        format_size(block, "transaction_bytes"), get_text(block, "producer_key"),
                        get_text(block, "height"));
  }
  return text;
}

std::string format_chain_text(const json& response) {
  std::string text;
  const auto append_block = [&](const char* label, const char* id_key, const char* height_key) {
    if (response.value(id_key, json()).is_null()) return;
    append_row(text, label, "height {}, {}", get_text(response, height_key),
               get_text(response, id_key));
  };
  append_block("Tip", "tip_id", "tip_height");
  append_block("Head", "head_id", "head_height");
  append_block("Finalized", "finalized_id", "finalized_height");
  return text;
}

std::string format_prune_text(const json& response) {
  std::string text;
  append_row(text, "Pruned", "below height {}", get_text(response, "prune_height"));
  return text;
}

std::string format_event_text(const json& event) {
  if (event.at("event") == "pruned") {
    return fmt::format("pruned    below_height={} id={}\n", get_text(event, "below_height"),
                       get_text(event, "id"));
  }
  return fmt::format("{:<9} height={} block_id={} id={}\n", get_text(event, "event"),
                     get_text(event, "height"), get_text(event, "block_id"), get_text(event, "id"));
}

}  // namespace blockrelay
