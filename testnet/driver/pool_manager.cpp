#include "testnet/driver/pool_manager.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

namespace blockrelay::testnet {
namespace {

/// A ledger that mirrors its pool sends what has arrived in this time in one request.
constexpr Duration kInsertionInterval = 100ms;

}  // namespace

PoolManager::PoolManager(RunContext& context)
    : context_(context), pools_(context.plan.get_node_count()) {}

void PoolManager::release_rounds(std::size_t round_count) {
  const BlockOrdinal block_count = context_.plan.rounds[round_count - 1].blocks.back() + 1;
  released_block_count_ = std::max(released_block_count_, block_count);
  for (const NodeIndex node : context_.local_nodes) update_pool(node);
  std::erase_if(retained_blocks_, [&](const auto& entry) {
    return context_.record.blocks[entry.first].final_usage.has_value();
  });
}

bool PoolManager::has_filled_round(std::size_t round) const {
  const BlockOrdinal last_block = context_.plan.rounds[round].blocks.back();
  for (const NodeIndex node : context_.local_nodes) {
    const Pool& pool = pools_[node];
    if (context_.is_running(node) && pool.is_updating && !pool.is_resending &&
        pool.next_block <= last_block) {
      return false;
    }
  }
  return true;
}

bool PoolManager::has_block(NodeIndex node, BlockOrdinal block) const {
  return context_.processes[node].state != NodeState::kStopped &&
         std::ranges::count(pools_[node].blocks, block) > 0;
}

WorkloadBlockPtr PoolManager::prepare_publication(BlockOrdinal block) {
  BlockRecord& record = context_.record.blocks[block];
  for (const NodeIndex node : context_.local_nodes) {
    const bool is_resent =
        context_.plan.scenario.workload.resends_pool &&
        (context_.processes[node].state == NodeState::kStopped ||
         context_.processes[node].state == NodeState::kStarting || pools_[node].is_resending);
    if (!has_block(node, block) && !is_resent)
      record.missing_bytes[node] = record.header.transaction_bytes;
  }
  return retain_block(block).front();
}

void PoolManager::handle_node_start(NodeIndex node) {
  const Pool lost_pool = std::exchange(pools_[node], {});
  if (context_.plan.scenario.workload.resends_pool && context_.processes[node].kill_count > 0) {
    pools_[node] = {
        .is_resending = true,
        .next_block = lost_pool.blocks.empty() ? lost_pool.next_block : lost_pool.blocks.front()};
    return;
  }
  for (const BlockOrdinal block : lost_pool.blocks) {
    BlockRecord& record = context_.record.blocks[block];
    if (record.publish_time != kNoDeadline && !context_.record.nodes[node].has_held(block)) {
      record.missing_bytes[node] = record.header.transaction_bytes;
    }
  }
}

void PoolManager::update_pool(NodeIndex node) {
  Pool& pool = pools_[node];
  if (!context_.is_running(node) || pool.is_updating || context_.plan.is_cold_node(node)) return;
  const auto has_delivered = [&](BlockOrdinal block) {
    return context_.record.nodes[node].has_delivered(block);
  };
  std::vector<BlockOrdinal> added_blocks;
  for (BlockOrdinal block = pool.next_block; block < released_block_count_; ++block) {
    if (pool.is_resending ? added_blocks.empty() && !has_delivered(block)
                          : context_.record.blocks[block].publish_time == kNoDeadline) {
      added_blocks.push_back(block);
    }
  }
  if (added_blocks.empty()) {
    pool.is_resending = false;
    return;
  }
  std::vector<BlockOrdinal> removed_blocks;
  for (const BlockOrdinal block : pool.blocks) {
    const auto& competitors = context_.plan.rounds[context_.plan.blocks[block].index].blocks;
    if (std::all_of(competitors.begin(), competitors.end(), has_delivered)) {
      removed_blocks.push_back(block);
    }
  }
  send_update(node, added_blocks, removed_blocks);
}

void PoolManager::send_update(NodeIndex node, const std::vector<BlockOrdinal>& added_blocks,
                              const std::vector<BlockOrdinal>& removed_blocks) {
  PoolUpdate update{.adds_unrelated_lists = !std::exchange(pools_[node].has_unrelated_list, true)};
  for (const BlockOrdinal block : added_blocks) {
    std::ranges::copy(retain_block(block), std::back_inserter(update.added_blocks));
  }
  for (const BlockOrdinal block : removed_blocks) {
    std::ranges::copy(retain_block(block), std::back_inserter(update.removed_blocks));
    std::erase(pools_[node].blocks, block);
  }
  pools_[node].is_updating = true;
  const std::size_t kill_count = context_.processes[node].kill_count;
  context_.cluster.update_pool(node, std::move(update), [=, this](const Reply& reply) {
    context_.history.write_pool_update(node, added_blocks, removed_blocks, reply);
    if (!check_reply(node, kill_count, reply)) return;
    Pool& pool = pools_[node];
    pool.blocks.insert(pool.blocks.end(), added_blocks.begin(), added_blocks.end());
    pool.next_block = added_blocks.back() + 1;
    pool.is_updating = false;
    update_pool(node);
  });
}

void PoolManager::start_insertions() {
  is_inserting_ = context_.plan.scenario.workload.pool_insertions_per_s > 0;
  send_insertions(0, context_.cluster.get_time());
}

void PoolManager::send_insertions(std::size_t batch_index, TimePoint time) {
  if (!is_inserting_) return;
  const TimePoint next_time = time + kInsertionInterval;
  context_.cluster.schedule_task(next_time,
                                 [=, this] { send_insertions(batch_index + 1, next_time); });
  const Scenario& scenario = context_.plan.scenario;
  const double mean_count = scenario.workload.pool_insertions_per_s / scenario.network.scale *
                            to_seconds(kInsertionInterval);
  const std::size_t count =
      std::lround(mean_count * (batch_index + 1)) - std::lround(mean_count * batch_index);
  if (count == 0) return;
  const SharedBytes list = share_bytes(context_.workload.build_insertion_list(batch_index, count));
  for (const NodeIndex node : context_.local_nodes) {
    // Independent ledgers do not send at the same instant.
    const Duration phase = kInsertionInterval * (node - context_.local_nodes.front()) /
                           std::ssize(context_.local_nodes);
    context_.cluster.schedule_task(time + phase, [=, this] { insert_list(node, list); });
  }
}

void PoolManager::insert_list(NodeIndex node, const SharedBytes& list) {
  if (!context_.is_running(node) || context_.plan.is_cold_node(node)) return;
  const std::size_t kill_count = context_.processes[node].kill_count;
  InsertionQueue& queue = insertion_queues_[{node, kill_count}];
  queue.list.insert(queue.list.end(), list.bytes.begin(), list.bytes.end());
  if (queue.list.empty() || std::exchange(queue.has_request, true)) return;
  const SharedBytes queued_list = share_bytes(std::exchange(queue.list, {}));
  context_.cluster.update_pool(node, {.inserted_list = queued_list}, [=, this](const Reply& reply) {
    insertion_queues_[{node, kill_count}].has_request = false;
    if (check_reply(node, kill_count, reply) && is_inserting_) insert_list(node, {});
  });
}

const std::vector<WorkloadBlockPtr>& PoolManager::retain_block(BlockOrdinal block) {
  const Plan& plan = context_.plan;
  const PlannedBlock& planned = plan.blocks[block];
  std::vector blocks{context_.workload.get_block(block)};
  if (planned.competitor_index == 0 && !plan.rounds[planned.index].unused_draft_producers.empty()) {
    blocks.push_back(context_.workload.get_block(plan.get_unused_block(planned.index)));
  }
  return retained_blocks_[block] = std::move(blocks);
}

bool PoolManager::check_reply(NodeIndex node, std::size_t kill_count, const Reply& reply) const {
  if (context_.processes[node].kill_count != kill_count) return false;
  if (reply.is_success()) return true;
  throw std::runtime_error(fmt::format("the pool update of node {} failed with status {}: {}", node,
                                       reply.status, quote_text(reply.error)));
}

}  // namespace blockrelay::testnet
