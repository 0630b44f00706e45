// Enforces core_count and busy_thread_count of [machine] on processes.
#pragma once

#include <map>
#include <thread>

#include "testnet/scenario/scenario.h"

namespace blockrelay::testnet {

/// Gives each node cores of its own, and runs its busy threads on them. They are threads of the
/// harness, so they share the nodes' cgroup and scheduler group.
class NodeCores {
 public:
  /// Moves all threads of this process to the remaining cores. Throws InputError unless one
  /// remains. Does nothing if machine has no core_count.
  NodeCores(const MachineSettings& machine, std::span<const NodeIndex> nodes);

  /// Returns an empty list if the node may use any core.
  std::vector<std::size_t> get_core_indexes(NodeIndex node) const;

 private:
  std::map<NodeIndex, std::vector<std::size_t>> core_indexes_;
  std::vector<std::jthread> busy_threads_;
};

}  // namespace blockrelay::testnet
