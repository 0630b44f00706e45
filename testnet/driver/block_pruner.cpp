#include "testnet/driver/block_pruner.h"

#include <fmt/core.h>

#include <algorithm>

namespace blockrelay::testnet {

void BlockPruner::prepare_round(std::size_t round) {
  while (local_round_count_ < round && !is_round_needed(local_round_count_)) ++local_round_count_;
  Bytes result;
  WireWriter(result).write_varint(local_round_count_);
  context_.gather_results(
      fmt::format("delivered/{}", round), result, [this, round](const std::vector<Bytes>& results) {
        common_round_count_ = round;
        for (const Bytes& count : results) {
          common_round_count_ =
              std::min(common_round_count_, WireReader(count).read_varint("round_count"));
        }
      });
  if (!context_.options.prunes_blocks || common_round_count_ < 2) return;
  const std::uint64_t below_height = compute_prune_height();
  for (const NodeIndex node : context_.local_nodes) {
    const std::size_t kill_count = context_.processes[node].kill_count;
    if (context_.is_running(node) && has_delivered_round(node, common_round_count_ - 1) &&
        context_.checker.get_prune_height(node) < below_height &&
        active_prunes_.emplace(node, kill_count).second) {
      prune_node(node, kill_count, below_height, 0);
    }
  }
}

bool BlockPruner::is_pruning() const {
  return std::ranges::any_of(active_prunes_, [this](const auto& entry) {
    const auto [node, kill_count] = entry;
    return context_.is_running(node) && context_.processes[node].kill_count == kill_count;
  });
}

bool BlockPruner::has_delivered_round(NodeIndex node, std::size_t round) const {
  return std::ranges::all_of(context_.plan.rounds[round].blocks, [&](BlockOrdinal block) {
    return context_.record.nodes[node].has_delivered(block);
  });
}

bool BlockPruner::is_round_needed(std::size_t round) const {
  std::set<NodeIndex> permanently_failed_nodes;
  for (std::size_t index = 0; index < context_.plan.faults.size(); ++index) {
    const PlannedFault& fault = context_.plan.faults[index];
    const TimeInterval& interval = context_.record.fault_intervals[index];
    if (fault.kind == FaultKind::kWipe && fault.duration && interval.end == kNoDeadline)
      return true;
    if (fault.kind != FaultKind::kPartition && !fault.duration && interval.is_open()) {
      permanently_failed_nodes.insert(fault.nodes.begin(), fault.nodes.end());
    }
  }
  return std::ranges::any_of(context_.local_nodes, [&](NodeIndex node) {
    // The record of a starting node does not show its wipe yet.
    return context_.processes[node].state == NodeState::kStarting ||
           (!has_delivered_round(node, round) && !permanently_failed_nodes.contains(node));
  });
}

std::uint64_t BlockPruner::compute_prune_height() const {
  std::uint64_t height = UINT64_MAX;
  for (const auto& [block_id, block] : context_.record.ordinals) {
    if (context_.plan.blocks[block].index + 1 < common_round_count_) continue;
    height = std::min(height, context_.record.blocks[block].header.height);
  }
  return height;
}

void BlockPruner::prune_node(NodeIndex node, std::size_t kill_count, std::uint64_t below_height,
                             BlockOrdinal first_block) {
  if (context_.processes[node].kill_count != kill_count) return;
  for (BlockOrdinal block = first_block; block < context_.plan.blocks.size(); ++block) {
    const std::uint64_t height = context_.record.blocks[block].header.height;
    if (height < below_height && height >= context_.checker.get_prune_height(node) &&
        context_.checker.is_saved(node, block)) {
      return observer_.read_block(node, block, "prune", [=, this] {
        prune_node(node, kill_count, below_height, block + 1);
      });
    }
  }
  const History::Request request{context_.cluster.get_time(), node};
  context_.checker.record_prune(node, below_height);
  context_.cluster.prune_blocks(node, below_height, [=, this](const Reply& reply) {
    context_.history.write_prune(request, reply, below_height);
    active_prunes_.erase({node, kill_count});
    if (context_.is_cancelled(node, kill_count, reply) || reply.is_success()) return;
    throw std::runtime_error(
        fmt::format("node {} refused to prune below_height={} with status {}: {}", node,
                    below_height, reply.status, quote_text(reply.error)));
  });
}

}  // namespace blockrelay::testnet
