#include "tests/faults/harness/fault_network.h"

namespace blockrelay {

FaultNetwork::FaultNetwork(std::size_t correct_node_count, std::size_t working_set_size) {
  for (std::size_t index = 0; index < correct_node_count; ++index) {
    correct_nodes.emplace_back(events, index + 1, working_set_size);
    if (index > 0) correct_nodes[index].connect_to_node(correct_nodes[index - 1]);
  }
  if (correct_node_count > 2) correct_nodes.back().connect_to_node(correct_nodes.front());
  reconnect_faulty_node();
}

void FaultNetwork::broadcast_datagrams(std::span<const Bytes> datagrams) {
  for (std::size_t index = 0; index < kFaultyNodeDegree; ++index) {
    faulty_node.send_datagrams(correct_nodes[index], datagrams);
  }
}

void FaultNetwork::reconnect_faulty_node() {
  faulty_node.change_node_id();
  for (std::size_t index = 0; index < kFaultyNodeDegree; ++index) {
    faulty_node.disconnect_from_node(correct_nodes[index]);
    faulty_node.connect_to_node(correct_nodes[index]);
  }
}

void FaultNetwork::fill_pools(std::span<const Bytes> transactions) {
  const PoolSnapshot pool{make_block_segment(make_test_block(transactions))};
  for (FaultNode& node : correct_nodes) node.pool = pool;
}

bool FaultNetwork::run_until_delivered(const BlockPtr& block, Duration timeout) {
  const TimePoint deadline = events.get_time() + timeout;
  return std::ranges::all_of(correct_nodes, [&](const FaultNode& node) {
    return events.run_until([&] { return node.is_stopped() || node.has_delivered(block); },
                            deadline - events.get_time());
  });
}

void FaultNetwork::check_invariants() const {
  for (const FaultNode& node : correct_nodes) {
    if (!node.is_stopped()) node.get_engine().check_invariants();
    for (const auto& [node_index, reason] : node.bans) {
      if (node_index == 0) continue;
      throw std::logic_error("correct node_index=" + std::to_string(node_index) +
                             " was banned: " + reason);
    }
  }
}

}  // namespace blockrelay
