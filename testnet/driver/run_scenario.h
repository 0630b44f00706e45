// Runs a scenario on a cluster of either mode, and reports the result.
#pragma once

#include "testnet/driver/cluster.h"
#include "testnet/hosts/host_share.h"
#include "testnet/report/run_result.h"

namespace blockrelay::testnet {

struct RunOptions {
  /// "processes" or "simulation".
  std::string mode;
  /// "real" or "modelled" in a simulation, and otherwise empty.
  std::string fidelity;
  /// "rateless", "compact" or "full".
  std::string protocol = "rateless";
  /// Receives report.json, history.jsonl and blocks/. If it is empty, no file is written.
  std::string output_directory;
  /// Prints progress on stderr and the summary on stdout.
  bool is_verbose = false;
  /// Observation ends at the latest this long after the last publish call, restart or heal.
  Duration observation_timeout = 15s;
  /// Extends the observation by at most this long, while some node holds a further block within
  /// every observation_timeout.
  Duration max_backlog_duration = 0s;
  /// Host 0 writes the files. Every host returns the same exit code and summary.
  HostShare share;
  /// Reads back and prunes the blocks that no node needs any more, before each round.
  bool prunes_blocks = false;
};

/// Starts the nodes, fills pools, publishes, injects faults, reads every block back and checks the
/// promises. No node of cluster has been started yet. Throws if the run itself fails.
RunResult run_scenario(const Plan& plan, const Workload& workload, Cluster& cluster,
                       const RunOptions& options);

}  // namespace blockrelay::testnet
