#include "testnet/simulator/life_cycle.h"

#include "testnet/simulator/ledger_decisions.h"

namespace blockrelay::testnet {
namespace {

constexpr std::uint64_t kLifeCycleHeight = 8;
/// It never publishes, so wiping it loses no block.
constexpr NodeIndex kRejoiningNode = 0;

/// Builds a chain without forks, for a ledger that reports no decisions.
class ChainBuilder {
 public:
  explicit ChainBuilder(SimulatedLedger& ledger)
      : ledger_(ledger), random_(ledger.random), nodes_(ledger.nodes) {}

  void build_chain() {
    while (ledger_.get_tip().height < kLifeCycleHeight) {
      publish_next_block();
      for (std::size_t count = random_.draw_index(8); count > 0; --count) apply_random_action();
    }
    for (NodeIndex node = 0; node < nodes_.size(); ++node) ledger_.rotate_producers(node);
    ledger_.wait_until("the last block's delivery",
                       [&] { return get_common_height() == kLifeCycleHeight; });
  }

 private:
  std::uint64_t get_common_height() const {
    return std::ranges::min_element(nodes_, {}, &LedgerNodeRecord::delivered_height)
        ->delivered_height;
  }

  void publish_next_block() {
    const NodeIndex node = ledger_.get_next_producer();
    const BlockPtr block = ledger_.create_block(ledger_.get_tip(), node);
    const std::uint64_t height = block->header.height;
    // Nodes that lag may separate the producer from its parent, so they learn one by one.
    ledger_.wait_until("the producer to deliver the parent", [&] {
      if (height > kRotationHeight && random_.draw_boolean(0.1)) {
        ledger_.rotate_producers(random_.draw_index(nodes_.size()));
      }
      return nodes_[node].delivered_height == height - 1;
    });
    if (height >= kRotationHeight) {
      ledger_.rotate_producers(node);
      ledger_.wait_until("the producer's rotation",
                         [&] { return nodes_[node].is_rotation_confirmed; });
    }
    ledger_.chain.push_back(block->block_id);
    ledger_.publish_block(block);
  }

  void apply_random_action() {
    const NodeIndex node = random_.draw_index(nodes_.size());
    const double choice = random_.draw_fraction();
    if (choice < 0.35) {
      ledger_.rotate_producers(node);
    } else if (choice < 0.75) {
      prune_blocks(node);
    } else if (choice < 0.9) {
      ledger_.probe_pool(node);
      ledger_.check_state(node);
      ledger_.read_blocks(node, "probe");
    } else {
      rejoin_at_checkpoint();
    }
    if (random_.draw_boolean(0.25)) {
      ledger_.advance_random_time(3ms);  // The restart may interrupt the request.
      ledger_.restart_node(node);
    }
    ledger_.advance_random_time(300ms);
  }

  /// Prunes only blocks that every node has delivered.
  void prune_blocks(NodeIndex node) {
    max_pruned_height_ = get_common_height();
    const std::uint64_t below_height = max_pruned_height_ + 1;
    ledger_.client.prune_blocks(node, below_height,
                                [below_height, &record = nodes_[node]](const Reply& reply) {
                                  if (reply.is_success())
                                    record.confirmed_prune_height = below_height;
                                });
  }

  void rejoin_at_checkpoint() {
    ledger_.client.stop_node(kRejoiningNode, FaultKind::kWipe);
    ledger_.cluster.advance_time(10ms);  // Receives the node's last events.
    const std::uint64_t height =
        max_pruned_height_ + random_.draw_index(get_common_height() - max_pruned_height_ + 1);
    LedgerNodeRecord& record = nodes_[kRejoiningNode] = {.delivered_height = height};
    if (height > 0) record.options.checkpoint = {height, ledger_.chain[height]};
    ledger_.start_node(kRejoiningNode);
  }

  SimulatedLedger& ledger_;
  Random& random_;
  std::vector<LedgerNodeRecord>& nodes_;
  std::uint64_t max_pruned_height_ = 0;
};

}  // namespace

void simulate_life_cycle(Scenario scenario, const SimulationOptions& options,
                         const std::string& output_directory) {
  scenario.forks.clear();
  scenario.faults.clear();
  scenario.workload.block_count = kLifeCycleHeight + kMaxDecisionPublishCount;
  scenario.workload.block_intervals_s.clear();
  Plan plan = create_plan(scenario);
  Random random(derive_seed(scenario.seed, "life cycle producers"));
  for (PlannedBlock& block : plan.blocks) {
    block.producer = kRejoiningNode + 1 + random.draw_index(plan.get_node_count() - 1);
  }
  SimulatedLedger ledger(plan, options, output_directory);
  ChainBuilder(ledger).build_chain();
  simulate_decisions(ledger);
  ledger.finish_run();
}

}  // namespace blockrelay::testnet
