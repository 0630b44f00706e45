// A cluster of real node processes behind the link emulator.
#pragma once

#include <filesystem>

#include "testnet/driver/run_scenario.h"
#include "testnet/hosts/host_mesh.h"

namespace blockrelay::testnet {

struct ProcessClusterOptions {
  /// Contains blockrelay and blockrelay-test-node.
  std::filesystem::path program_directory;
  /// Keeps each node's log in the directory logs of the output directory.
  bool keeps_logs = false;
};

/// The nodes' data is in a temporary directory inside the output directory. Destroying the result
/// kills the nodes and deletes that directory, and so does a crash of this process. SIGINT,
/// SIGTERM, a failed host and a lack of memory or disk space make run_event_loop throw. plan and
/// workload must outlive the result.
std::unique_ptr<Cluster> create_process_cluster(const Plan& plan, const Workload& workload,
                                                const RunOptions& run_options,
                                                const ProcessClusterOptions& options,
                                                std::unique_ptr<HostMesh> mesh);

}  // namespace blockrelay::testnet
