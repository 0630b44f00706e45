#include "testnet/simulator/node_statistics.h"

#include "crypto/cpu_features.h"
#include "engine/diagnostics.h"

namespace blockrelay::testnet {

BlockTrace make_block_trace(const BlockSummary& summary) {
  BlockTrace trace{.block_id = summary.header.block_id,
                   .fetched_transaction_count = summary.assembly.fetched_transaction_count};
  trace.stage_times["header"] = summary.start_time;
  for (const BlockStage& stage : get_block_stages(summary)) {
    trace.stage_times[std::string(stage.name)] = summary.start_time + stage.elapsed_time;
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
