// Whether a host has the memory and the disk space for its share of a run.
#pragma once

#include "testnet/driver/run_scenario.h"

namespace blockrelay::testnet {

struct HostCapacity {
  std::uint64_t memory_bytes = 0;
  std::uint64_t disk_bytes = 0;
};

/// Returns the available memory, and the available space of directory's file system.
HostCapacity read_host_capacity(const std::string& directory);

/// Returns whether the nodes' blocks fit the disk only with RunOptions::prunes_blocks. Throws
/// std::runtime_error if the run cannot fit. The memory estimate is a lower bound.
bool check_planned_usage(const Plan& plan, const IndexedTransactions& block, const HostShare& share,
                         const HostCapacity& capacity);

/// Throws std::runtime_error shortly before the memory or the disk is exhausted.
void check_remaining_capacity(const HostCapacity& capacity);

}  // namespace blockrelay::testnet
