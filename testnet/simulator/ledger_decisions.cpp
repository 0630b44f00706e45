#include "testnet/simulator/ledger_decisions.h"

#include <fmt/core.h>

namespace blockrelay::testnet {
namespace {

class DecisionSimulator {
 public:
  explicit DecisionSimulator(SimulatedLedger& ledger)
      : ledger_(ledger), client_(ledger.client), random_(ledger.random), nodes_(ledger.nodes) {}

  void simulate_decisions() {
    ledger_.wait_until("earlier requests to end", [&] { return !client_.has_pending_writes(); });
    undo_excessive_prune();
    for (std::size_t count = random_.draw_index(4); count > 0; --count)
      enable_retention(draw_node());
    std::vector<std::function<void()>> steps{
        [this] { import_block(); }, [this] { reorganise_chain(); }, [this] { reject_branch(); },
        [this] { restore_branch(reject_branch()); }};
    random_.shuffle_values(steps);
    for (const auto& run_step : steps) {
      run_step();
      for (NodeIndex node = 0; node < nodes_.size(); ++node) check_tip(node);
      for (NodeIndex node = 0; node < nodes_.size(); ++node) {
        if (random_.draw_boolean(nodes_[node].options.retain_height_count ? 0.7 : 0.15))
          finalize_chain(node);
      }
    }
  }

 private:
  NodeIndex draw_node() { return random_.draw_index(nodes_.size()); }

  void set_head(NodeIndex node, const BlockReference& head,
                std::optional<std::uint64_t> finalized_height = {},
                unsigned expected_status = kStatusOk) {
    std::optional<BlockId> finalized_id;
    if (finalized_height) finalized_id = ledger_.chain.at(*finalized_height);
    ledger_.send_decision(
        node,
        std::bind_front(&RecordingClient::set_head, &client_, node, head.block_id, finalized_id),
        expected_status, [&] {
          if (expected_status != kStatusOk) return;
          nodes_[node].confirmed_head = head;
          if (finalized_id) nodes_[node].confirmed_finalized = {*finalized_height, *finalized_id};
        });
  }

  void check_tip(NodeIndex node) {
    const BlockReference tip = ledger_.check_state(node).tip;
    SimulatedLedger::require_condition(
        tip == ledger_.get_tip(), node,
        fmt::format("has another tip than the ledger, at height={}", tip.height));
  }

  void check_deletion(NodeIndex node, const Block& block) {
    SimulatedLedger::require_condition(
        ledger_.read_block(node, block) == kStatusGone, node,
        fmt::format("does not report the block at height={} as deleted", block.header.height));
  }

  std::vector<BlockPtr> publish_branch(std::size_t block_count) {
    std::vector<BlockPtr> branch;
    for (BlockReference parent = ledger_.get_tip(); branch.size() < block_count;
         parent = get_block_reference(*branch.back())) {
      ledger_.publish_block(
          branch.emplace_back(ledger_.create_block(parent, ledger_.get_next_producer())));
    }
    return branch;
  }

  void accept_block(const Block& block) {
    ledger_.wait_for_delivery(block);
    ledger_.chain.push_back(block.block_id);
  }

  void undo_excessive_prune() {
    const BlockPtr block = publish_branch(1).front();
    const std::uint64_t height = block->header.height;
    accept_block(*block);
    const NodeIndex node = draw_node();
    ledger_.prune_blocks(node, height + 1, kStatusOk);
    check_deletion(node, *block);
    check_pruned_event(node, height + 1);
    ledger_.send_decision(
        node, std::bind_front(&RecordingClient::undo_prune, &client_, node, height), kStatusOk);
    ledger_.wait_for_read_status(node, *block, kStatusOk);
  }

  /// Resumes after the node's first event, whose successor has been pruned.
  void check_pruned_event(NodeIndex node, std::uint64_t below_height) {
    const auto events = std::make_shared<std::vector<NodeEvent>>();
    client_.subscribe_to_events(
        node, {nodes_[node].events.front().id, [](const Reply&) {},
               [events](TimePoint, const NodeEvent& event) { events->push_back(event); }});
    ledger_.wait_until("a pruned event", [&] { return !events->empty(); });
    SimulatedLedger::require_condition(
        events->front().type == "pruned" && events->front().height == below_height, node,
        "does not report its pruned events");
  }

  void enable_retention(NodeIndex node) {
    nodes_[node].options.retain_height_count = 1 + random_.draw_index(3);
    ledger_.restart_node(node);
  }

  /// The header names the stream key of one node, and usually another publishes it.
  void import_block() {
    const BlockPtr block = ledger_.create_block(ledger_.get_tip(), draw_node());
    ledger_.publish_block(block);
    accept_block(*block);
  }

  /// The ledger moves from a longer branch to a shorter one.
  void reorganise_chain() {
    const BlockPtr abandoned_block = publish_branch(2).back();
    const BlockPtr block = publish_branch(1).back();
    ledger_.wait_for_delivery(*abandoned_block);
    accept_block(*block);
    for (NodeIndex node = 0; node < nodes_.size(); ++node) {
      if (random_.draw_boolean(0.3)) set_head(node, get_block_reference(*abandoned_block));
      set_head(node, ledger_.get_tip());
    }
  }

  /// The descendants of the rejected block may still be spreading.
  std::vector<BlockPtr> reject_branch() {
    std::vector<BlockPtr> branch = publish_branch(1 + random_.draw_index(3));
    ledger_.wait_for_delivery(*branch.front());
    for (NodeIndex node = 0; node < nodes_.size(); ++node) {
      ledger_.set_rejected(node, branch.front()->block_id, /*is_rejected=*/true);
      check_tip(node);
      for (const BlockPtr& block : branch) {
        if (nodes_[node].delivered_ids.contains(block->block_id)) check_deletion(node, *block);
      }
    }
    return branch;
  }

  /// No node has the bytes any more, so the ledger imports each block on one node.
  void restore_branch(const std::vector<BlockPtr>& branch) {
    for (NodeIndex node = 0; node < nodes_.size(); ++node)
      ledger_.set_rejected(node, branch.front()->block_id, /*is_rejected=*/false);
    for (const BlockPtr& block : branch) {
      ledger_.publish_block(block);
      for (NodeIndex node = 0; node < nodes_.size(); ++node)
        ledger_.wait_for_read_status(node, *block, kStatusOk);
      accept_block(*block);
    }
  }

  void finalize_chain(NodeIndex node) {
    LedgerNodeRecord& record = nodes_[node];
    const BlockReference tip = ledger_.get_tip();
    const std::uint64_t height =
        std::max(tip.height - random_.draw_index(2),
                 record.confirmed_finalized ? record.confirmed_finalized->height : first_height_);
    set_head(node, tip, height);
    set_head(node, tip, height - 1, kStatusConflict);
    ledger_.prune_blocks(node, height + 1, kStatusConflict);
    ledger_.set_rejected(node, ledger_.chain[height], /*is_rejected=*/true, kStatusConflict);
    if (!record.options.retain_height_count) return;
    const std::uint64_t prune_height = height - *record.options.retain_height_count;
    ledger_.wait_until("retention to prune",
                       [&] { return ledger_.check_state(node).prune_height >= prune_height; });
    record.confirmed_prune_height = prune_height;
  }

  SimulatedLedger& ledger_;
  RecordingClient& client_;
  Random& random_;
  std::vector<LedgerNodeRecord>& nodes_;
  /// Above every node's checkpoint.
  std::uint64_t first_height_ = ledger_.get_tip().height + 1;
};

}  // namespace

void simulate_decisions(SimulatedLedger& ledger) { DecisionSimulator(ledger).simulate_decisions(); }

}  // namespace blockrelay::testnet
