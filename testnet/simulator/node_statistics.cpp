#include "testnet/simulator/node_statistics.h"

#include "crypto/cpu_features.h"

namespace blockrelay::testnet {

BlockTrace make_block_trace(const BlockSummary& summary) {
  const AssemblyStatistics& assembly = summary.assembly;
  BlockTrace trace{.block_id = summary.header.block_id,
                   .fetched_transaction_count = assembly.fetched_transaction_count};
  const std::pair<const char*, std::optional<TimePoint>> stages[] = {
      {"header", summary.start_time},
      {"first_symbol", assembly.first_symbol_time},
      {"manifest", assembly.manifest_time},
      {"matched", assembly.matched_time},
      {"last_symbol", assembly.last_symbol_time},
      {"decoded", assembly.decoded_time},
      {"fetch_started", summary.fetch_start_time},
      {"first_fetched", summary.first_fetched_time},
      {"verified", summary.verified_time},
      {"written", summary.written_time},
      {"held", summary.held_time}};
  for (const auto& [name, time] : stages) {
    if (time) trace.stage_times[name] = *time;
  }
  return trace;
}

void copy_node_counters(const Engine& engine, const Transport& transport,
                        NodeStatistics& statistics) {
  const PropagationCounters& propagation = engine.get_propagation_counters();
  const FetchCounters& fetch = engine.get_fetch_counters();
  statistics.simd_kernel = get_simd_kernel_name();
  statistics.uplink_queue_time = propagation.uplink_queue_time;
  statistics.sent_symbol_count = propagation.sent_symbol_count;
  statistics.estimated_uplink_rate = transport.get_uplink_rate();
  statistics.counters = {{"accepted_symbol_count", propagation.accepted_symbol_count},
                         {"duplicate_symbol_count", propagation.duplicate_symbol_count},
                         {"rejected_symbol_count", propagation.rejected_symbol_count},
                         {"sent_symbol_count", propagation.sent_symbol_count},
                         {"fetch_fallback_count", engine.get_counters().fetch_fallback_count},
                         {"released_block_count", engine.get_counters().released_block_count},
                         {"fetch_request_count", fetch.sent_request_count},
                         {"fetch_received_bytes", fetch.received_bytes},
                         {"fetch_duplicate_bytes", fetch.duplicate_bytes},
                         {"fetch_timeout_count", fetch.timeout_count}};
}

}  // namespace blockrelay::testnet
