// A consistent copy of everything that a node measures.
#pragma once

#include "diagnostics/named_counters.h"
#include "engine/engine.h"
#include "runtime/engine_monitor.h"

namespace blockrelay {

/// Totals since the node started. Bytes are UDP payloads.
struct NetworkCounters {
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_bytes = 0;
  std::uint64_t socket_drop_count = 0;
  std::uint64_t send_error_count = 0;
  std::uint64_t failed_handshake_count = 0;
  std::uint64_t duplicate_key_count = 0;
  std::uint64_t loop_iteration_count = 0;
  /// From a new symbol's kernel timestamp until it is authenticated and available to subscribers.
  /// For a symbol that had to wait, as for its descriptor, it starts when the socket was read.
  DurationHistogram hop_delay;
};

struct NodeReport {
  EngineStatus status;
  std::vector<PeerStatus> peers;
  /// Set if the node dials only its configured peers.
  std::optional<std::size_t> configured_peer_count;
  EngineCounters engine;
  PropagationCounters propagation;
  FetchCounters fetch;
  NetworkCounters network;
  EngineHistory history;
  std::uint64_t engine_restart_count = 0;
  /// Bytes per second.
  double uplink_rate = 0;
  std::size_t pool_transaction_count = 0;
  std::size_t pool_bytes = 0;
  std::uint64_t pool_evicted_count = 0;
  PoolLogStatus pool_log;
  /// 0 while the log is inactive.
  std::size_t unlogged_pool_bytes = 0;
  std::uint64_t stored_bytes = 0;
  std::uint64_t disk_available_bytes = 0;
};

/// Returns the counters that have no label.
std::vector<NamedCounter> list_counters(const NodeReport& report);

}  // namespace blockrelay
