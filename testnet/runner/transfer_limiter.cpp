#include "testnet/runner/transfer_limiter.h"

namespace blockrelay::testnet {

void TransferLimiter::add_transfer(NodeIndex node, std::function<void()> start_transfer) {
  pending_transfers_.emplace_back(node, std::move(start_transfer));
  start_transfers();
}

void TransferLimiter::finish_transfer(NodeIndex node) {
  active_nodes_.extract(node);
  start_transfers();
}

void TransferLimiter::pause_node(NodeIndex node) {
  paused_nodes_.insert(node);
  start_transfers();
}

void TransferLimiter::resume_node(NodeIndex node) {
  paused_nodes_.erase(node);
  start_transfers();
}

void TransferLimiter::start_transfers() {
  std::size_t active_count = 0;
  for (const NodeIndex node : active_nodes_) active_count += !paused_nodes_.contains(node);
  auto transfer = pending_transfers_.begin();
  while (transfer != pending_transfers_.end() && active_count < max_active_count_) {
    const auto& [node, start_transfer] = *transfer;
    if (paused_nodes_.contains(node)) {
      ++transfer;
      continue;
    }
    ++active_count;
    active_nodes_.insert(node);
    start_transfer();
    transfer = pending_transfers_.erase(transfer);
  }
}

}  // namespace blockrelay::testnet
