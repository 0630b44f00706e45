#include "testnet/runner/host_capacity.h"

#include <fmt/core.h>

#include <filesystem>
#include <fstream>

#include "testnet/driver/block_pruner.h"

namespace blockrelay::testnet {
namespace {

/// What a node uses without a transaction or a block.
constexpr double kIdleNodeMemoryBytes = 5e6;
constexpr double kIdleNodeDiskBytes = 2e6;
/// A transaction's ID and index entry in a pool or a block.
constexpr double kTransactionOverheadBytes = 40;
/// Covers the growth between two checks. A larger reserve ends more runs that would have fitted.
constexpr HostCapacity kReservedCapacity{.memory_bytes = 256'000'000, .disk_bytes = 64'000'000};

void check_resource(std::string_view resource, std::size_t node_count, double required_bytes,
                    double available_bytes) {
  if (required_bytes <= available_bytes) return;
  throw std::runtime_error(fmt::format(
      "the {} nodes of this host need at least {:.1f} GB of {}, but {:.1f} GB is available; use "
      "more --hosts, a lower network.node_count or a higher network.scale",
      node_count, required_bytes / 1e9, resource, available_bytes / 1e9));
}

/// Returns the most blocks that a node stores at once despite pruning.
std::size_t count_retained_blocks(const Plan& plan) {
  std::size_t first_prunable_round = 0;
  for (const PlannedFault& fault : plan.faults) {
    if (fault.kind == FaultKind::kWipe)
      first_prunable_round = std::max(first_prunable_round, fault.round_index + 1);
  }
  std::size_t max_count = 0;
  for (std::size_t round = 0; round < plan.rounds.size(); ++round) {
    const std::size_t end = std::min(round + BlockPruner::kRetainedRoundCount, plan.rounds.size());
    const BlockOrdinal first = round <= first_prunable_round && first_prunable_round > 0
                                   ? 0
                                   : plan.rounds[round].blocks.front();
    max_count = std::max(max_count, plan.rounds[end - 1].blocks.back() + 1 - first);
  }
  return max_count;
}

}  // namespace

HostCapacity read_host_capacity(const std::string& directory) {
  std::ifstream file("/proc/meminfo");
  for (std::string word; file >> word && word != "MemAvailable:";) continue;
  std::uint64_t kibibytes = 0;
  if (!(file >> kibibytes)) throw std::runtime_error("cannot read MemAvailable from /proc/meminfo");
  return {kibibytes << 10, std::filesystem::space(directory).available};
}

bool check_planned_usage(const Plan& plan, const IndexedTransactions& block, const HostShare& share,
                         const HostCapacity& capacity) {
  const std::size_t node_count = share.list_nodes(plan.get_node_count()).size();
  const WorkloadSettings& workload = plan.scenario.workload;
  const double pooled_block_count =
      (workload.pool_extra_factor + 1 - workload.miss_percent.maximum / 100) *
      (1 - workload.cold_node_percent / 100);
  const double block_bytes = block.list.size() + kTransactionOverheadBytes * block.get_count();
  const double node_bytes = kIdleNodeMemoryBytes + (pooled_block_count + 1) * block_bytes;
  check_resource("memory", node_count, kReservedCapacity.memory_bytes + node_count * node_bytes,
                 capacity.memory_bytes);

  const auto compute_disk_bytes = [&](std::size_t stored_block_count) {
    // Each node's plain writer of concurrent_save_ms adds one block, and host 0 writes blocks/.
    const double file_count =
        node_count * (stored_block_count + 1) + (share.host_index == 0 ? plan.blocks.size() : 0);
    return kReservedCapacity.disk_bytes + node_count * kIdleNodeDiskBytes +
           file_count * block.list.size();
  };
  check_resource("disk space in --output-dir", node_count,
                 compute_disk_bytes(count_retained_blocks(plan)), capacity.disk_bytes);
  // The margin covers indexes, logs and drafts.
  return 1.25 * compute_disk_bytes(plan.blocks.size()) > capacity.disk_bytes;
}

void check_remaining_capacity(const HostCapacity& capacity) {
  if (capacity.memory_bytes >= kReservedCapacity.memory_bytes &&
      capacity.disk_bytes >= kReservedCapacity.disk_bytes)
    return;
  throw std::runtime_error(
      fmt::format("this host has only {} MB of memory and {} MB of disk space left; use more "
                  "--hosts or fewer nodes",
                  capacity.memory_bytes / 1'000'000, capacity.disk_bytes / 1'000'000));
}

}  // namespace blockrelay::testnet
