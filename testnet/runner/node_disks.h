// Enforces disk_mb_per_s of [machine] on processes.
#pragma once

#include "testnet/runner/scratch_directory.h"
#include "testnet/scenario/plan.h"

namespace blockrelay::testnet {

/// Gives each node a cgroup of the version 1 blkio controller, which limits its direct and its
/// synced writes. The cgroups are removed even if the harness crashes.
class NodeDisks {
 public:
  /// Throws InputError if the host cannot limit the disk of data_directory, or that disk is slower
  /// than the nodes' rates together. Does nothing if plan has no disk_mb_per_s.
  NodeDisks(const Plan& plan, std::span<const NodeIndex> nodes,
            const std::filesystem::path& data_directory);

  /// Returns the node's cgroup directory, or an empty string if it has none.
  std::string get_cgroup_path(NodeIndex node) const;

 private:
  std::optional<ScratchDirectory> cgroup_directory_;
};

}  // namespace blockrelay::testnet
