#include "runtime/node_report.h"

namespace blockrelay {

std::vector<NamedCounter> list_counters(const NodeReport& report) {
  const NetworkCounters& network = report.network;
  const EngineHistory& history = report.history;
  const std::initializer_list<NamedCounter> process_counters{
      {"block_transaction_count", history.transaction_count, "Transactions in received blocks."},
      {"missing_transaction_count", history.missing_transaction_count,
       "Transactions of received blocks that the pool lacked."},
      {"fetched_transaction_count", history.fetched_transaction_count,
       "Transactions obtained by fetch instead of the stream."},
      {"pool_eviction_count", report.pool_evicted_count,
       "Transactions that the pool evicted to stay within max_pool_bytes."},
      {"pool_log_written_bytes", report.pool_log.appended_bytes, "Bytes appended to the pool log."},
      {"restored_transaction_count", report.pool_log.restored_count,
       "Transactions that the pool took from its log after the start."},
      {"reference_save_count", report.pool_log.reference_save_count,
       "Saves that wrote references to the pool log before the block file."},
      {"sent_bytes", network.sent_bytes, "UDP payload bytes sent."},
      {"received_bytes", network.received_bytes, "UDP payload bytes received."},
      {"socket_drop_count", network.socket_drop_count,
       "Packets that the kernel dropped at the UDP socket."},
      {"send_error_count", network.send_error_count, "Datagrams that the kernel refused to send."},
      {"failed_handshake_count", network.failed_handshake_count,
       "DTLS handshakes that failed after the peer had answered."},
      {"duplicate_key_handshake_count", network.duplicate_key_count,
       "Handshakes refused because several nodes use one node.key."},
      {"engine_restart_count", report.engine_restart_count,
       "Restarts of the protocol after a failed allocation."},
      {"loop_iteration_count", network.loop_iteration_count, "Wake-ups of the network thread."},
  };
  std::vector<NamedCounter> counters =
      list_protocol_counters(report.engine, report.propagation, report.fetch);
  counters.insert(counters.end(), process_counters);
  return counters;
}

}  // namespace blockrelay
