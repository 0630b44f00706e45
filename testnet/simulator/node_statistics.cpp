#include "testnet/simulator/node_statistics.h"

#include "crypto/cpu_features.h"
#include "diagnostics/block_stages.h"
#include "diagnostics/named_counters.h"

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
  statistics.simd_kernel = get_simd_kernel_name();
  statistics.uplink_queue_time = propagation.uplink_queue_time;
  statistics.sent_symbol_count = propagation.sent_symbol_count;
  statistics.estimated_uplink_rate = transport.get_uplink_rate();
  for (const NamedCounter& counter :
       list_protocol_counters(engine.get_counters(), propagation, engine.get_fetch_counters())) {
    statistics.counters[std::string(counter.name)] = counter.value;
  }
}

}  // namespace blockrelay::testnet
