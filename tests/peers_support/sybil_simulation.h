// Blocks over a discovered mesh of whole simulated nodes, 30% of which are one party.
#pragma once

#include <cstdint>
#include <vector>

namespace blockrelay::testnet {

enum class SybilBehavior : std::uint8_t {
  /// There is no party, and no node restarts.
  kAbsent,
  /// Announces and sends no block.
  kSilent,
  /// Announces every block, and sends none of its data.
  kWithholding,
  /// Relays the first half of the blocks correctly, and withholds the others.
  kLaterWithholding,
};

/// Every node knows one seed. A block is published each minute, and 5 s later 5% of the correct
/// nodes stop for 15 s and lose their disks. From the second block on, each of the party's
/// identities dials two correct nodes per second, and redials those that disconnect it.
struct SybilSimulationOptions {
  std::uint64_t seed = 1;
  std::size_t node_count = 110;
  std::size_t sybil_subnet_count = 16;
  SybilBehavior behavior = SybilBehavior::kWithholding;
  /// Each correct node is dialled by only one identity of each of the party's subnets.
  bool uses_one_sybil_per_subnet = true;
  std::size_t block_count = 8;
  /// The scenario key network.scale.
  std::size_t scale = 16;
};

struct SybilSimulationResult {
  /// The share of the correct nodes with more correct peers than other peers, 55 s after each block
  /// but the last.
  std::vector<double> majority_shares;
  /// The number of correct nodes without a correct peer, summed over those times.
  std::size_t isolated_count = 0;
  /// Per block; infinite if the block did not reach 95% of the correct nodes.
  std::vector<double> t95_ms;
  /// The pairs of a correct node and a block that it never held.
  std::size_t missing_block_count = 0;
  std::size_t correct_peer_ban_count = 0;
  std::size_t violation_count = 0;
  /// The links between correct nodes that ended at an age of at least 5 s, during the second half
  /// of the blocks, per correct node and hour.
  double close_rate = 0;
};

/// Throws std::runtime_error if the simulation produces no report.
SybilSimulationResult run_sybil_simulation(const SybilSimulationOptions& options);

}  // namespace blockrelay::testnet
