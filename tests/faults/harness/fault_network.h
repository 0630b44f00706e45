// One faulty node beside a ring of correct nodes.
#pragma once

#include "tests/faults/harness/fault_node.h"

namespace blockrelay {

/// The faulty node has node_index 0, and a link to each of the first two correct nodes.
struct FaultNetwork {
  static constexpr std::size_t kFaultyNodeDegree = 2;

  /// Precondition: correct_node_count >= 2.
  explicit FaultNetwork(std::size_t correct_node_count = 5,
                        std::size_t working_set_size = kDefaultWorkingSetSize);

  /// Sends from the faulty node to both of its peers.
  void broadcast_datagrams(std::span<const Bytes> datagrams);
  /// Replaces the faulty node's links under a new node ID, which evades its bans.
  void reconnect_faulty_node();
  /// Replaces the pool of every correct node.
  void fill_pools(std::span<const Bytes> transactions);
  /// Returns false unless every running correct node has delivered block within timeout.
  [[nodiscard]] bool run_until_delivered(const BlockPtr& block, Duration timeout = 3s);
  /// Throws std::logic_error if a correct node has banned another or has inconsistent state.
  void check_invariants() const;

  TestEventQueue events;
  FaultNode faulty_node{events, 0};
  std::deque<FaultNode> correct_nodes;
};

}  // namespace blockrelay
