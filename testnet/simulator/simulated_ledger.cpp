#include "testnet/simulator/simulated_ledger.h"

#include <fmt/core.h>

#include "block/body_builder.h"
#include "testnet/simulator/identity.h"

namespace blockrelay::testnet {
namespace {

constexpr Duration kLifeCycleTimeout = 15s;
/// Few enough that random requests add duplicates and remove absent transactions.
constexpr std::size_t kProbeTransactionCount = 2;

SigningKey make_ledger_key(std::uint64_t height) {
  return make_simulated_key(kMaxNodeCount + (height >= kRotationHeight));
}

SigningKey make_faulty_key() { return make_simulated_key(kMaxNodeCount + 2); }

std::vector<Producer> list_ledger_producers(bool is_rotated) {
  if (!is_rotated) return {{make_ledger_key(1).get_public_key()}};
  return {
      {.key = make_ledger_key(1).get_public_key(), .last_height = kRotationHeight - 1},
      {.key = make_ledger_key(kRotationHeight).get_public_key(), .first_height = kRotationHeight},
      {.key = make_faulty_key().get_public_key()}};
}

}  // namespace

SimulatedLedger::SimulatedLedger(const Plan& plan, const SimulationOptions& options,
                                 const std::string& output_directory,
                                 const std::vector<GrowthLimit>& growth_limits)
    : plan_(plan),
      workload_(plan),
      random(derive_seed(plan.scenario.seed, "life cycle")),
      nodes(plan.get_node_count()),
      cluster(plan, workload_, {}, options),
      client(plan, cluster, output_directory) {
  BLOCKRELAY_CHECK(options.fidelity == Fidelity::kReal);
  cluster.set_config_override([this, growth_limits](NodeIndex node, EngineConfig& config) {
    if (!growth_limits.empty()) config.growth_limit = growth_limits[node];
    config.producers = list_ledger_producers(/*is_rotated=*/false);
    config.producer_key.reset();
    config.stream_key = make_simulated_key(node);
    config.checkpoint = nodes[node].options.checkpoint;
    config.retain_height_count = nodes[node].options.retain_height_count;
  });
  client.get_history().write_run({.mode = "simulation", .protocol = "rateless"},
                                 {make_ledger_key(1).get_public_key()});
  for (NodeIndex node = 0; node < nodes.size(); ++node) start_node(node);
}

void SimulatedLedger::finish_run() {
  cluster.audit_resources([this] { cluster.advance_time(1s); });
  for (NodeIndex node = 0; node < nodes.size(); ++node) restart_node(node);
  client.get_history().write_observation_end(/*has_timed_out=*/false);
  for (NodeIndex node = 0; node < nodes.size(); ++node) read_blocks(node, "final");
  client.get_history().write_end();
}

void SimulatedLedger::advance_random_time(Duration max_duration) {
  cluster.advance_time(from_seconds(random.draw_uniform(0, to_seconds(max_duration))));
}

void SimulatedLedger::wait_until(std::string_view description,
                                 const std::function<bool()>& condition, Duration extra_timeout) {
  for (const TimePoint deadline = cluster.get_time() + kLifeCycleTimeout + extra_timeout;
       !condition();) {
    if (cluster.get_time() >= deadline) {
      throw std::runtime_error(fmt::format("life cycle: timeout at height={} waiting for {}",
                                           chain.size() - 1, description));
    }
    cluster.advance_time(5ms);
  }
}

void SimulatedLedger::wait_for_delivery(const Block& block, Duration extra_timeout) {
  for (NodeIndex node = 0; node < nodes.size(); ++node) {
    wait_until(
        fmt::format("node {} to deliver height={}", node, block.header.height),
        [&] { return nodes[node].delivered_ids.contains(block.block_id); }, extra_timeout);
  }
}

void SimulatedLedger::wait_for_read_status(NodeIndex node, const Block& block,
                                           unsigned expected_status, Duration extra_timeout) {
  const auto has_status = [&] {
    if (read_block(node, block) == expected_status) return true;
    cluster.advance_time(200ms);
    return false;
  };
  wait_until(fmt::format("node {} to answer status={} at height={}", node, expected_status,
                         block.header.height),
             has_status, extra_timeout);
}

void SimulatedLedger::require_condition(bool condition, NodeIndex node, std::string_view problem) {
  if (!condition) throw std::runtime_error(fmt::format("life cycle: node {} {}", node, problem));
}

void SimulatedLedger::start_node(NodeIndex node) {
  bool is_subscribed = false;
  const auto handle_reply = [&](const Reply& reply) {
    require_condition(reply.is_success(), node, "cannot resume its event log");
    is_subscribed = true;
  };
  client.start_node(node, nodes[node].options, [&] {
    const std::vector<NodeEvent>& events = nodes[node].events;
    client.subscribe_to_events(node, {events.empty() ? "" : events.back().id, handle_reply,
                                      std::bind_front(&SimulatedLedger::check_event, this, node)});
  });
  wait_until("a subscription", [&] { return is_subscribed; });
  check_state(node);
}

void SimulatedLedger::restart_node(NodeIndex node) {
  client.stop_node(node, FaultKind::kKill);
  start_node(node);
  read_blocks(node, "restart");
  probe_pool(node);
}

EngineStatus SimulatedLedger::check_state(NodeIndex node) {
  const LedgerNodeRecord record = nodes[node];
  std::optional<StateReply> state;
  client.read_state(node, [&](const StateReply& reply) { state = reply; });
  wait_until("a node's state", [&] { return state.has_value(); });
  require_condition(state->engine.tip.height >= record.delivered_height, node, "lost its tip");
  require_condition(state->engine.prune_height >= record.confirmed_prune_height, node,
                    "lost its prune height");
  require_condition(
      record.has_pending_decision || (state->engine.head == record.confirmed_head &&
                                      state->engine.finalized == record.confirmed_finalized),
      node, "lost its head or its finalized block");
  require_condition(!record.is_rotation_confirmed ||
                        state->producers == list_ledger_producers(/*is_rotated=*/true),
                    node, "lost its producer set");
  if (std::exchange(nodes[node].pool_epoch, state->pool_epoch) != state->pool_epoch) {
    cluster.update_pool(node, {.added_blocks = pooled_blocks_}, {});
  }
  return state->engine;
}

void SimulatedLedger::read_blocks(NodeIndex node, const std::string& reason) {
  const std::size_t block_count = published_ids_.size();
  std::size_t reply_count = 0;
  for (BlockOrdinal ordinal = 0; ordinal < block_count; ++ordinal) {
    client.read_block(node, ordinal, reason, [&](const Reply&) { ++reply_count; });
  }
  wait_until("the blocks to be read", [&] { return reply_count == block_count; });
}

void SimulatedLedger::probe_pool(NodeIndex node) {
  for (std::size_t count = random.draw_index(8); count > 0; --count) {
    const std::string text = fmt::format("probe {}", random.draw_index(kProbeTransactionCount));
    const Bytes transaction(text.begin(), text.end());
    bool has_reply = false;
    const auto handle_reply = [&](const Reply&) { has_reply = true; };
    if (random.draw_boolean(0.3)) {
      client.remove_transaction(node, transaction, handle_reply);
    } else {
      client.add_transaction(node, transaction, handle_reply);
    }
    wait_until("a pool reply", [&] { return has_reply; });
  }
}

void SimulatedLedger::rotate_producers(NodeIndex node) {
  LedgerNodeRecord& record = nodes[node];
  if (record.is_rotation_confirmed || record.is_rotation_pending) return;
  record.is_rotation_requested = record.is_rotation_pending = true;
  const auto handle_reply = [&record](const Reply& reply) {
    record.is_rotation_pending = false;
    record.is_rotation_confirmed = reply.is_success();
  };
  client.set_producers(node, list_ledger_producers(/*is_rotated=*/true), handle_reply);
}

void SimulatedLedger::send_decision(NodeIndex node, const SendRequest& send_request,
                                    unsigned expected_status,
                                    const Cluster::Task& apply_to_record) {
  nodes[node].has_pending_decision = expected_status == kStatusOk;
  std::optional<Reply> result;
  while (!result || result->status == 0) {
    result.reset();
    send_request([&](const Reply& reply) { result = reply; });
    if (random.draw_boolean(0.08)) {
      advance_random_time(3ms);
      restart_node(node);
    }
    wait_until("the reply to a decision", [&] { return result.has_value(); });
  }
  require_condition(result->status == expected_status, node,
                    fmt::format("answered a decision with status={} ({}); expected {}",
                                result->status, result->error, expected_status));
  nodes[node].has_pending_decision = false;
  apply_to_record();
  // In the history, a request at the time of this reply would count as concurrent with it.
  cluster.advance_time(10us);
  if (random.draw_boolean(0.04)) restart_node(node);
}

void SimulatedLedger::set_rejected(NodeIndex node, const BlockId& block_id, bool is_rejected,
                                   unsigned expected_status) {
  send_decision(
      node, std::bind_front(&RecordingClient::set_rejected, &client, node, block_id, is_rejected),
      expected_status);
}

void SimulatedLedger::prune_blocks(NodeIndex node, std::uint64_t below_height,
                                   unsigned expected_status) {
  send_decision(node, std::bind_front(&RecordingClient::prune_blocks, &client, node, below_height),
                expected_status);
}

unsigned SimulatedLedger::read_block(NodeIndex node, const Block& block) {
  const BlockOrdinal ordinal =
      std::ranges::find(published_ids_, block.block_id) - published_ids_.begin();
  std::optional<unsigned> status;
  client.read_block(node, ordinal, "probe", [&](const Reply& reply) { status = reply.status; });
  wait_until("a block to be read", [&] { return status.has_value(); });
  return *status;
}

void SimulatedLedger::check_event(NodeIndex node, TimePoint, const NodeEvent& event) {
  LedgerNodeRecord& record = nodes[node];
  record.events.push_back(event);
  const BlockReference root = record.options.checkpoint.value_or(BlockReference{0, chain.front()});
  const auto header = headers_.find(event.block_id);
  bool is_expected = header != headers_.end() && event.height == header->second.height &&
                     event.parent_id == header->second.parent_id;
  if (event.type == "held") {
    is_expected &= record.held_ids.insert(event.block_id).second && event.height > root.height &&
                   (event.height < kRotationHeight || record.is_rotation_requested);
  } else {
    is_expected &=
        event.type == "delivered" && record.held_ids.contains(event.block_id) &&
        record.delivered_ids.insert(event.block_id).second &&
        (event.parent_id == root.block_id || record.delivered_ids.contains(event.parent_id));
    if (event.height < chain.size() && chain[event.height] == event.block_id)
      record.delivered_height = event.height;
  }
  require_condition(is_expected, node,
                    fmt::format("reported {} at height={}", event.type, event.height));
}

BlockPtr SimulatedLedger::create_block(const BlockReference& parent, NodeIndex stream_node,
                                       bool is_faulty) {
  const std::vector added_blocks{workload_.get_block(published_ids_.size())};
  const PoolUpdate update{.removed_blocks = std::exchange(pooled_blocks_, added_blocks),
                          .added_blocks = added_blocks};
  for (NodeIndex node = 0; node < nodes.size(); ++node) cluster.update_pool(node, update, {});

  const SigningKey key = is_faulty ? make_faulty_key() : make_ledger_key(parent.height + 1);
  Header header{.chain_id = chain.front(),
                .height = parent.height + 1,
                .parent_id = parent.block_id,
                .producer_key = key.get_public_key(),
                .stream_key = make_simulated_key(stream_node).get_public_key()};
  // Keeps the IDs of empty siblings distinct.
  WireWriter(header.extra).write_varint(published_ids_.size());
  BlockBody body = build_block_body(added_blocks.front()->list);
  set_header_commitment(header, body);
  const auto block = std::make_shared<Block>(Block{sign_header(header, key), std::move(body)});
  headers_[block->block_id] = header;
  return block;
}

void SimulatedLedger::publish_block(const BlockPtr& block) {
  const LedgerNodeRecord& record = nodes[get_next_producer()];
  wait_until("the producer to deliver the parent", [&] {
    return block->header.height == 1 || record.delivered_ids.contains(block->header.parent_id);
  });
  const NodeIndex node = get_next_producer();
  std::optional<Reply> result;
  client.publish_block(published_ids_.size(), block, [&](const Reply& reply) { result = reply; });
  published_ids_.push_back(block->block_id);
  wait_until("the publish reply", [&] { return result.has_value(); });
  require_condition(result->is_success(), node, "refused a block: " + result->error);
}

}  // namespace blockrelay::testnet
