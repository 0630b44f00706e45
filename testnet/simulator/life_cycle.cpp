#include "testnet/simulator/life_cycle.h"

#include <fmt/core.h>

#include <filesystem>

#include "block/body_builder.h"
#include "testnet/simulator/identity.h"
#include "testnet/simulator/recording_client.h"

namespace blockrelay::testnet {
namespace {

constexpr std::uint64_t kLifeCycleHeight = 8;
/// The first height of the second producer key.
constexpr std::uint64_t kRotationHeight = 5;
/// It never publishes, so wiping it loses no block.
constexpr NodeIndex kRejoiningNode = 0;
constexpr Duration kLifeCycleTimeout = 15s;
/// Few enough that random requests add duplicates and remove absent transactions.
constexpr std::size_t kProbeTransactionCount = 2;

SigningKey make_ledger_key(std::uint64_t height) {
  return make_simulated_key(kMaxNodeCount + (height >= kRotationHeight));
}

std::vector<Producer> list_ledger_producers(bool is_rotated) {
  if (!is_rotated) return {{make_ledger_key(1).get_public_key()}};
  return {
      {.key = make_ledger_key(1).get_public_key(), .last_height = kRotationHeight - 1},
      {.key = make_ledger_key(kRotationHeight).get_public_key(), .first_height = kRotationHeight}};
}

class SimulatedLedger {
 public:
  SimulatedLedger(const Plan& plan, const SimulationOptions& options,
                  const std::string& output_directory)
      : plan_(plan),
        workload_(plan),
        random_(derive_seed(plan.scenario.seed, "life cycle")),
        nodes_(plan.get_node_count()),
        cluster_(plan, workload_, {}, options),
        client_(plan, cluster_, output_directory) {
    cluster_.set_config_override([this](NodeIndex node, EngineConfig& config) {
      config.producers = list_ledger_producers(/*is_rotated=*/false);
      config.producer_key.reset();
      config.stream_key = make_simulated_key(node);
      config.checkpoint = nodes_[node].checkpoint;
    });
  }

  void run_chain() {
    History& history = client_.get_history();
    history.write_run({.mode = "simulation", .protocol = "rateless"},
                      {make_ledger_key(1).get_public_key()});
    for (NodeIndex node = 0; node < nodes_.size(); ++node) start_node(node);
    while (chain_.size() <= kLifeCycleHeight) {
      publish_next_block();
      for (std::size_t count = random_.draw_index(8); count > 0; --count) apply_random_action();
    }
    for (NodeIndex node = 0; node < nodes_.size(); ++node) rotate_producers(node);
    wait_until("the last block's delivery",
               [&] { return get_common_height() == kLifeCycleHeight; });
    for (NodeIndex node = 0; node < nodes_.size(); ++node) restart_node(node);
    history.write_observation_end(/*has_timed_out=*/false);
    for (NodeIndex node = 0; node < nodes_.size(); ++node) read_blocks(node, "final");
    history.write_end();
  }

 private:
  /// What the ledger knows of a node since its last wipe.
  struct NodeRecord {
    std::optional<BlockReference> checkpoint;
    std::uint64_t delivered_height = 0;
    std::uint64_t confirmed_prune_height = 0;
    bool is_rotation_requested = false;
    bool is_rotation_pending = false;
    bool is_rotation_confirmed = false;
    std::set<std::uint64_t> held_heights;
    std::string last_event_id;
    std::string pool_epoch;
  };

  void wait_until(std::string_view description, const std::function<bool()>& condition) {
    for (const TimePoint deadline = cluster_.get_time() + kLifeCycleTimeout; !condition();) {
      if (cluster_.get_time() >= deadline) {
        throw std::runtime_error(fmt::format("life cycle: timeout at height={} waiting for {}",
                                             chain_.size() - 1, description));
      }
      cluster_.advance_time(5ms);
    }
  }

  static void require_condition(bool condition, NodeIndex node, std::string_view problem) {
    if (!condition) throw std::runtime_error(fmt::format("life cycle: node {} {}", node, problem));
  }

  std::uint64_t get_common_height() const {
    return std::ranges::min_element(nodes_, {}, &NodeRecord::delivered_height)->delivered_height;
  }

  void start_node(NodeIndex node) {
    bool is_subscribed = false;
    const auto handle_reply = [&](const Reply& reply) {
      require_condition(reply.is_success(), node, "cannot resume its event log");
      is_subscribed = true;
    };
    client_.start_node(node, nodes_[node].checkpoint, [&] {
      client_.subscribe_to_events(node,
                                  {nodes_[node].last_event_id, handle_reply,
                                   std::bind_front(&SimulatedLedger::check_event, this, node)});
    });
    wait_until("a subscription", [&] { return is_subscribed; });
    check_state(node);
  }

  void restart_node(NodeIndex node) {
    client_.stop_node(node, FaultKind::kKill);
    start_node(node);
    read_blocks(node, "restart");
    probe_pool(node);
  }

  /// Also fills the pool again if pool_epoch shows that the node has lost it.
  void check_state(NodeIndex node) {
    const NodeRecord record = nodes_[node];
    std::optional<StateReply> state;
    client_.read_state(node, [&](const StateReply& reply) { state = reply; });
    wait_until("a node's state", [&] { return state.has_value(); });
    require_condition(state->engine.tip.height >= record.delivered_height, node, "lost its tip");
    require_condition(state->engine.prune_height >= record.confirmed_prune_height, node,
                      "lost its prune height");
    require_condition(!record.is_rotation_confirmed ||
                          state->producers == list_ledger_producers(/*is_rotated=*/true),
                      node, "lost its producer set");
    if (std::exchange(nodes_[node].pool_epoch, state->pool_epoch) != state->pool_epoch) {
      cluster_.update_pool(node, {.added_blocks = pooled_blocks_}, {});
    }
  }

  void read_blocks(NodeIndex node, const std::string& reason) {
    const std::size_t block_count = chain_.size() - 1;
    std::size_t reply_count = 0;
    for (BlockOrdinal ordinal = 0; ordinal < block_count; ++ordinal) {
      client_.read_block(node, ordinal, reason, [&](const Reply&) { ++reply_count; });
    }
    wait_until("the blocks to be read", [&] { return reply_count == block_count; });
  }

  void probe_pool(NodeIndex node) {
    for (std::size_t count = random_.draw_index(8); count > 0; --count) {
      const std::string text = fmt::format("probe {}", random_.draw_index(kProbeTransactionCount));
      const Bytes transaction(text.begin(), text.end());
      bool has_reply = false;
      const auto handle_reply = [&](const Reply&) { has_reply = true; };
      if (random_.draw_boolean(0.3)) {
        client_.remove_transaction(node, transaction, handle_reply);
      } else {
        client_.add_transaction(node, transaction, handle_reply);
      }
      wait_until("a pool reply", [&] { return has_reply; });
    }
  }

  void check_event(NodeIndex node, TimePoint, const NodeEvent& event) {
    NodeRecord& record = nodes_[node];
    record.last_event_id = event.id;
    bool is_expected = event.block_id == chain_.at(event.height);
    if (event.type == "held") {
      is_expected &= record.held_heights.insert(event.height).second &&
                     (!record.checkpoint || event.height > record.checkpoint->height) &&
                     (event.height < kRotationHeight || record.is_rotation_requested);
    } else {
      is_expected &= event.type == "delivered" && event.height == ++record.delivered_height;
    }
    require_condition(is_expected, node,
                      fmt::format("reported {} at height={}", event.type, event.height));
  }

  void publish_next_block() {
    const std::uint64_t height = chain_.size();
    const std::vector added_blocks{workload_.get_block(height - 1)};
    const PoolUpdate update{.removed_blocks = std::exchange(pooled_blocks_, added_blocks),
                            .added_blocks = added_blocks};
    for (NodeIndex node = 0; node < nodes_.size(); ++node) cluster_.update_pool(node, update, {});

    const NodeIndex node = plan_.blocks[height - 1].producer;
    const NodeRecord& record = nodes_[node];
    // Nodes that lag may separate the producer from its parent, so they learn one by one.
    wait_until("the producer to deliver the parent", [&] {
      if (height > kRotationHeight && random_.draw_boolean(0.1)) {
        rotate_producers(random_.draw_index(nodes_.size()));
      }
      return record.delivered_height == height - 1;
    });
    if (height >= kRotationHeight) {
      rotate_producers(node);
      wait_until("the producer's rotation", [&] { return record.is_rotation_confirmed; });
    }

    const BlockPtr block = sign_next_block(node, update.added_blocks.front()->list);
    bool is_saved = false;
    client_.publish_block(height - 1, block,
                          [&](const Reply& reply) { is_saved = reply.is_success(); });
    wait_until("the publish reply", [&] { return is_saved; });
  }

  BlockPtr sign_next_block(NodeIndex node, ByteSpan list) {
    const SigningKey key = make_ledger_key(chain_.size());
    Header header{.chain_id = chain_.front(),
                  .height = chain_.size(),
                  .parent_id = chain_.back(),
                  .producer_key = key.get_public_key(),
                  .stream_key = make_simulated_key(node).get_public_key()};
    BlockBody body = build_block_body(list);
    set_header_commitment(header, body);
    const auto block = std::make_shared<Block>(Block{sign_header(header, key), std::move(body)});
    chain_.push_back(block->block_id);
    return block;
  }

  void apply_random_action() {
    const NodeIndex node = random_.draw_index(nodes_.size());
    const double choice = random_.draw_fraction();
    if (choice < 0.35) {
      rotate_producers(node);
    } else if (choice < 0.75) {
      prune_blocks(node);
    } else if (choice < 0.9) {
      probe_pool(node);
      check_state(node);
      read_blocks(node, "probe");
    } else {
      rejoin_at_checkpoint();
    }
    if (random_.draw_boolean(0.25)) {
      // The restart may interrupt the request.
      cluster_.advance_time(from_seconds(random_.draw_uniform(0, 0.003)));
      restart_node(node);
    }
    cluster_.advance_time(from_seconds(random_.draw_uniform(0, 0.3)));
  }

  void rotate_producers(NodeIndex node) {
    NodeRecord& record = nodes_[node];
    if (record.is_rotation_confirmed || record.is_rotation_pending) return;
    record.is_rotation_requested = record.is_rotation_pending = true;
    const auto handle_reply = [&record](const Reply& reply) {
      record.is_rotation_pending = false;
      record.is_rotation_confirmed = reply.is_success();
    };
    client_.set_producers(node, list_ledger_producers(/*is_rotated=*/true), handle_reply);
  }

  /// Prunes only blocks that every node has delivered.
  void prune_blocks(NodeIndex node) {
    max_pruned_height_ = get_common_height();
    const std::uint64_t below_height = max_pruned_height_ + 1;
    client_.prune_blocks(node, below_height, [=, this](const Reply& reply) {
      if (reply.is_success()) nodes_[node].confirmed_prune_height = below_height;
    });
  }

  void rejoin_at_checkpoint() {
    client_.stop_node(kRejoiningNode, FaultKind::kWipe);
    cluster_.advance_time(10ms);  // Receives the node's last events.
    const std::uint64_t height =
        max_pruned_height_ + random_.draw_index(get_common_height() - max_pruned_height_ + 1);
    NodeRecord& record = nodes_[kRejoiningNode] = {.delivered_height = height};
    if (height > 0) record.checkpoint = {height, chain_[height]};
    start_node(kRejoiningNode);
  }

  const Plan& plan_;
  Workload workload_;
  Random random_;
  std::vector<NodeRecord> nodes_;
  /// Indexed by height.
  std::vector<BlockId> chain_{compute_chain_id(kChainName)};
  std::uint64_t max_pruned_height_ = 0;
  /// The blocks whose transactions are in the ledger's pool.
  std::vector<WorkloadBlockPtr> pooled_blocks_;
  SimulatedCluster cluster_;
  RecordingClient client_;
};

}  // namespace

void simulate_life_cycle(Scenario scenario, const SimulationOptions& options,
                         const std::string& output_directory) {
  scenario.forks.clear();
  scenario.faults.clear();
  scenario.workload.block_count = kLifeCycleHeight;
  scenario.workload.block_intervals_s.clear();
  Plan plan = create_plan(scenario);
  Random random(derive_seed(scenario.seed, "life cycle producers"));
  for (PlannedBlock& block : plan.blocks) {
    block.producer = kRejoiningNode + 1 + random.draw_index(plan.get_node_count() - 1);
  }
  if (!output_directory.empty()) std::filesystem::create_directories(output_directory + "/blocks");
  SimulatedLedger(plan, options, output_directory).run_chain();
}

}  // namespace blockrelay::testnet
