#include "testnet/simulator/long_faults.h"

#include <cmath>
#include <numeric>

#include "testnet/simulator/simulated_ledger.h"

namespace blockrelay::testnet {
namespace {

constexpr std::size_t kMaxBranchLength = 24;
constexpr std::size_t kMaxLongFaultPublishCount = 4 * kMaxBranchLength + 16;
/// The lowest rate of a node's GrowthLimit, in blocks per second.
constexpr double kMinGrowthRate = 0.2;

class LongFaultSimulator {
 public:
  LongFaultSimulator(Plan& plan, SimulatedLedger& ledger)
      : plan_(plan), ledger_(ledger), random_(ledger.random), nodes_(ledger.nodes) {}

  void simulate_faults() {
    for (NodeIndex node = 0; node < nodes_.size(); ++node) ledger_.rotate_producers(node);
    ledger_.wait_until("the rotation", [&] { return !ledger_.client.has_pending_writes(); });
    std::vector steps{&LongFaultSimulator::heal_partition, &LongFaultSimulator::flood_disks,
                      &LongFaultSimulator::extend_rejected_branch,
                      &LongFaultSimulator::reject_isolated_block};
    random_.shuffle_values(steps);
    for (const auto run_step : steps) (this->*run_step)();
    wait_for_valid_blocks();
    catch_up_from_pruned_peers();
  }

 private:
  NodeIndex draw_node() { return random_.draw_index(nodes_.size()); }
  std::size_t draw_branch_length() { return 1 + random_.draw_index(kMaxBranchLength); }

  std::vector<BlockPtr> publish_branch(NodeIndex node, BlockReference parent,
                                       std::size_t block_count, bool is_faulty = false) {
    std::vector<BlockPtr> branch;
    for (; branch.size() < block_count; parent = get_block_reference(*branch.back())) {
      plan_.blocks.at(publish_count_++).producer = node;
      ledger_.publish_block(branch.emplace_back(ledger_.create_block(parent, node, is_faulty)));
      ledger_.advance_random_time(50ms);
    }
    return branch;
  }

  /// Returns the last block.
  BlockReference publish_valid_branch(NodeIndex node, const BlockReference& parent,
                                      std::size_t block_count, bool is_faulty = false) {
    std::ranges::copy(publish_branch(node, parent, block_count, is_faulty),
                      std::back_inserter(undelivered_blocks_));
    return get_block_reference(*undelivered_blocks_.back());
  }

  /// Returns the time in which the slowest GrowthLimit drains all blocks so far, charged twice.
  Duration get_drain_duration() const {
    return from_seconds(2.0 * publish_count_ / kMinGrowthRate);
  }

  void wait_for_valid_blocks() {
    for (const BlockPtr& block : std::exchange(undelivered_blocks_, {})) {
      ledger_.wait_for_delivery(*block, get_drain_duration());
    }
  }

  void heal_partition() {
    std::vector<NodeIndex> order(nodes_.size());
    std::iota(order.begin(), order.end(), 0);
    random_.shuffle_values(order);
    const auto side = std::span(order).first(1 + random_.draw_index(order.size() - 1));
    const Cluster::Task heal = ledger_.client.start_partition({side.begin(), side.end()});
    publish_valid_branch(order.front(), tip_, draw_branch_length());
    tip_ = publish_valid_branch(order.back(), tip_, draw_branch_length());
    if (random_.draw_boolean(0.5)) ledger_.restart_node(draw_node());
    ledger_.advance_random_time(random_.draw_boolean(0.2) ? 10min : 20s);
    heal();
    wait_for_valid_blocks();
  }

  /// The correct producer's blocks must not wait for the flood to drain.
  void flood_disks() {
    wait_for_valid_blocks();
    ledger_.cluster.advance_time(get_drain_duration());
    const NodeIndex node = draw_node();
    publish_valid_branch(node, tip_, draw_branch_length(), /*is_faulty=*/true);
    publish_valid_branch(draw_node(), tip_, 1, /*is_faulty=*/true);
    tip_ = publish_valid_branch(node, publish_valid_branch(node, tip_, 1, /*is_faulty=*/true), 1);
    ledger_.wait_for_delivery(*undelivered_blocks_.back());
  }

  void extend_rejected_branch() {
    const NodeIndex node = draw_node();
    const NodeIndex producer = (node + 1) % nodes_.size();
    const BlockPtr rejected_block = publish_branch(producer, tip_, 1).front();
    ledger_.wait_for_delivery(*rejected_block, get_drain_duration());
    ledger_.set_rejected(node, rejected_block->block_id, /*is_rejected=*/true);
    BlockPtr block = rejected_block;
    for (int count = 0; count < 3; ++count) {
      block = publish_branch(producer, get_block_reference(*block), 1).front();
      ledger_.wait_for_read_status(node, *block, kStatusGone, get_drain_duration());
      // The refusal becomes durable, and the node may save a cursor beyond it.
      ledger_.cluster.advance_time(random_.draw_boolean(0.5) ? 2s : 35s);
      SimulatedLedger::require_condition(!nodes_[node].held_ids.contains(block->block_id), node,
                                         "holds a descendant of a rejected block");
      ledger_.restart_node(node);
    }
    ledger_.set_rejected(node, rejected_block->block_id, /*is_rejected=*/false);
    undelivered_blocks_.push_back(block);
  }

  void reject_isolated_block() {
    const NodeIndex producer = draw_node();
    const Cluster::Task heal = ledger_.client.start_partition({producer});
    const BlockId block_id = publish_branch(producer, tip_, 1).front()->block_id;
    ledger_.set_rejected(producer, block_id, /*is_rejected=*/true);
    ledger_.cluster.advance_time(1s);  // The block's packets leave the uplink's queue.
    ledger_.advance_random_time(15s);
    heal();
    ledger_.cluster.advance_time(15s);
    for (NodeIndex node = 0; node < nodes_.size(); ++node) {
      SimulatedLedger::require_condition(
          node == producer || !nodes_[node].held_ids.contains(block_id), node,
          "has received a block that its only holder had rejected");
    }
  }

  /// Only one of the returning node's peers keeps the blocks that it has missed.
  void catch_up_from_pruned_peers() {
    const NodeIndex late_node = draw_node();
    const NodeIndex archive_node = plan_.topology.peers[late_node].front();
    const Cluster::Task heal = ledger_.client.start_partition({late_node});
    tip_ = publish_valid_branch(archive_node, tip_, draw_branch_length());
    std::vector reachable_nodes{late_node, archive_node};
    for (std::size_t index = 1; index < reachable_nodes.size(); ++index) {
      for (const NodeIndex peer : plan_.topology.peers[reachable_nodes[index]]) {
        if (std::ranges::count(reachable_nodes, peer) == 0) reachable_nodes.push_back(peer);
      }
    }
    const auto pruning_nodes = std::span(reachable_nodes).subspan(2);
    for (const NodeIndex node : pruning_nodes) {
      ledger_.wait_until(
          "a pruning node's tip",
          [&] { return nodes_[node].delivered_ids.contains(tip_.block_id); }, get_drain_duration());
    }
    for (const NodeIndex node : pruning_nodes) ledger_.prune_blocks(node, tip_.height, kStatusOk);
    heal();
    wait_for_valid_blocks();
  }

  Plan& plan_;
  SimulatedLedger& ledger_;
  Random& random_;
  std::vector<LedgerNodeRecord>& nodes_;
  /// Every node has delivered this block when a step starts.
  BlockReference tip_ = ledger_.get_tip();
  std::size_t publish_count_ = 0;
  std::vector<BlockPtr> undelivered_blocks_;
};

}  // namespace

void simulate_long_faults(Scenario scenario, const SimulationOptions& options,
                          const std::string& output_directory) {
  Random random(derive_seed(scenario.seed, "long faults"));
  // The CPU time of the long idle periods grows with the links and with competing traffic.
  scenario.network.node_count = 4 + random.draw_index(4);
  scenario.network.peer_count = {2, 3};
  scenario.network.tcp_flow_percent = 0;
  scenario.workload = {.block_count = kMaxLongFaultPublishCount,
                       .block_bytes = 3'000,
                       .transaction_count = 30,
                       .miss_percent = scenario.workload.miss_percent};
  scenario.forks.clear();
  scenario.faults.clear();
  Plan plan = create_plan(scenario);
  std::vector<GrowthLimit> limits(plan.get_node_count());
  for (GrowthLimit& limit : limits) {
    const double block_bytes =
        GrowthLimiter::kBlockOverheadBytes + 2 * scenario.workload.block_bytes;
    limit.bytes_per_s = std::lround(block_bytes * kMinGrowthRate * random.draw_uniform(1, 10));
    limit.burst_bytes = std::lround(block_bytes * random.draw_uniform(2, 8));
  }
  SimulatedLedger ledger(plan, options, output_directory, limits);
  LongFaultSimulator(plan, ledger).simulate_faults();
  ledger.finish_run();
}

}  // namespace blockrelay::testnet
