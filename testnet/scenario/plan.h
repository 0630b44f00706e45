// Everything that a scenario's seed decides before a run: topology, producers and faulty nodes.
#pragma once

#include "testnet/scenario/topology.h"

namespace blockrelay::testnet {

/// The period after a publish call that decides eligibility. It is also the limit of promise 5.
constexpr Duration kMeasuredPeriod = 3s;

/// An index into Plan::blocks. Competitors share a block index, but not an ordinal.
using BlockOrdinal = std::size_t;

struct PlannedBlock {
  /// The scenario's block number, which indexes Plan::rounds.
  std::size_t index = 0;
  std::size_t competitor_index = 0;
  NodeIndex producer = 0;
};

/// The competing blocks that have one block index.
struct PlannedRound {
  std::vector<BlockOrdinal> blocks;
  /// From the previous round's first publish call; 0 for the first round.
  Duration interval{};
  Duration competitor_offset{};
  /// The share of transactions that all blocks of the round contain.
  double overlap_fraction = 1;
  /// The share of each block that its producer appends to a draft.
  double drafted_fraction = 0;
  /// These producers draft transactions that no block contains. The workload has them as the block
  /// Plan::get_unused_block.
  std::vector<NodeIndex> unused_draft_producers;
};

struct PlannedFault {
  FaultKind kind = FaultKind::kKill;
  PartitionDirection direction = PartitionDirection::kBoth;
  /// Sorted.
  std::vector<NodeIndex> nodes;
  /// The fault starts at offset from the first publish call of this round. A negative offset never
  /// exceeds the round's interval, except in round 0.
  std::size_t round_index = 0;
  Duration offset{};
  std::optional<Duration> duration;
  /// Part of the normal load, so promise 5 still applies. A wiped node gets a new key and address.
  bool is_churn = false;

  bool has_node(NodeIndex node) const;
};

struct Plan {
  Scenario scenario;
  Topology topology;
  /// Sorted.
  std::vector<NodeIndex> cold_nodes;
  /// Sorted. The producer_count regular producers, whether or not they publish, and any node that
  /// publishes or drafts in their stead.
  std::vector<NodeIndex> producers;
  std::vector<PlannedRound> rounds;
  std::vector<PlannedBlock> blocks;
  /// In the order of Scenario::faults, and then the churn.
  std::vector<PlannedFault> faults;
  /// When a node's NAT loses its mappings, from the end of the formation.
  std::vector<std::pair<Duration, NodeIndex>> rebindings;

  std::size_t get_node_count() const { return topology.get_node_count(); }
  bool is_cold_node(NodeIndex node) const;
  BlockOrdinal get_unused_block(std::size_t round) const { return blocks.size() + round; }
  /// Returns whether node has a producer key.
  bool is_producer(NodeIndex node) const;
  /// Returns bytes per second, if the scenario has disk_mb_per_s.
  std::optional<double> get_disk_write_rate(NodeIndex node) const;
};

/// Throws InputError if the scenario has too few nodes for its forks or faults.
Plan create_plan(const Scenario& scenario);

}  // namespace blockrelay::testnet
