// Construction, timers, and the routing of the peers' input and the ledger's requests.
#include "engine/node_engine.h"
#include "index/records.h"
#include "propagation/message_type.h"

namespace blockrelay {

std::unique_ptr<Engine> create_engine(TimePoint now, EngineConfig config,
                                      EngineDependencies dependencies) {
  check_range("working_set_size", config.working_set_size, 1, UINT32_MAX);
  if (!dependencies.get_pool_snapshot) {
    dependencies.get_pool_snapshot = [] { return PoolSnapshot(); };
  }
  const StoredState state = load_index_state(dependencies.store, config.chain_id, config.checkpoint,
                                             config.working_set_size);
  return std::make_unique<NodeEngine>(now, config, std::move(dependencies), state);
}

NodeEngine::NodeEngine(TimePoint now, const EngineConfig& config, EngineDependencies dependencies,
                       const StoredState& state)
    : context_{{dependencies.job_runner, [this](TimePoint time) { transfer_.run_actions(time); }},
               Reporter(dependencies.observer),
               dependencies.transport},
      chain_(now, config, context_, dependencies.store, state,
             {[this](const BlockId& block_id) { return transfer_.is_stream_starting(block_id); },
              [this](const BlockId& block_id) { return transfer_.is_being_published(block_id); }}),
      peers_(now, config, context_, chain_, dependencies.connector, state),
      transfer_(config, context_, chain_, peers_, dependencies),
      connector_(dependencies.connector),
      configured_producers_(config.producers),
      last_maintenance_time_(now) {
  context_.transport.set_listener(*this);
  chain_.start_jobs();
  if (state.latest_block_id) transfer_.publisher.load_latest_block(*state.latest_block_id);
}

TimePoint NodeEngine::get_next_deadline() const {
  if (context_.is_update_due) return context_.action_time;
  if (!context_.cached_deadline) {
    context_.cached_deadline =
        std::min({last_maintenance_time_ + kMaintenanceInterval, transfer_.get_next_deadline(),
                  peers_.work_queue.get_next_deadline(), peers_.manager->get_next_deadline()});
  }
  return std::min(*context_.cached_deadline, transfer_.propagation->get_next_deadline());
}

void NodeEngine::handle_timeout(TimePoint now) {
  Propagation& propagation = *transfer_.propagation;
  if (now >= propagation.get_next_deadline()) propagation.handle_timeout(now);
  if (propagation.has_actions()) transfer_.run_actions(now);
  if (!context_.is_update_due && context_.cached_deadline && now < *context_.cached_deadline)
    return;
  if (now >= peers_.manager->get_next_deadline()) {
    peers_.manager->handle_timeout(now);
    context_.request_update();
  }
  peers_.work_queue.handle_timeout(now);
  transfer_.draft_sender.handle_timeout(now);
  if (restart_if_elapsed(last_maintenance_time_, now, kMaintenanceInterval)) run_maintenance(now);
  if (context_.is_update_due) run_update(now);
  transfer_.poll_supplies(now);
  if (now >= transfer_.fetcher.get_next_deadline()) transfer_.fetcher.handle_timeout(now);
  transfer_.run_actions(now);
}

void NodeEngine::run_update(TimePoint now) {
  while (const auto request = peers_.manager->poll_disconnect()) close_link(now, *request);
  context_.is_update_due = false;
  chain_.run_update(now);
  transfer_.run_update(now);
  // The peers of a node that starts may wait for its header log.
  chain_.update_tree(now, /*is_urgent=*/!peers_.readiness.has_all_headers());
  peers_.run_update(now);
}

void NodeEngine::run_maintenance(TimePoint now) {
  while (const auto request = peers_.links.find_unresponsive_link(now)) close_link(now, *request);
  context_.job_runner.add_elapsed_time(kMaintenanceInterval);
  transfer_.run_maintenance(now);
  chain_.run_maintenance(now);
  peers_.retry_requests(now);
  transfer_.run_actions(now);
  peers_.check_peers(now);
  context_.reporter.report_warnings(now, list_warnings(now));
  context_.request_update();
}

void NodeEngine::handle_link_up(TimePoint now, LinkId link_id, const PeerInfo& peer) {
  ++context_.reporter.get_counters().handshake_count;
  if (const LinkTable::Link& link = peers_.links.add_link(now, link_id, peer); link.is_accepted) {
    transfer_.add_link(now, link_id, link);
  }
  context_.request_update();  // The PeerManager may have evicted another peer.
  transfer_.run_actions(now);
}

void NodeEngine::handle_link_down(TimePoint now, LinkId link_id) {
  const auto link = peers_.links.get_links().find(link_id);
  if (link == peers_.links.get_links().end()) return;
  if (link->second.is_accepted) transfer_.remove_link(now, link_id);
  peers_.links.remove_link(now, link_id);
  context_.request_update();
  transfer_.run_actions(now);
}

void NodeEngine::close_link(TimePoint now, const DisconnectRequest& request) {
  context_.reporter.get_observer().handle_disconnect(
      now, peers_.links.get_links().at(request.link_id).peer, request.reason);
  handle_link_down(now, request.link_id);
  connector_.close_link(request.link_id);
}

void NodeEngine::handle_faulty_packet(TimePoint now, LinkId link_id, std::string_view reason) {
  peers_.ban_peer(now, link_id, reason);
  transfer_.run_actions(now);
  run_update(now);
}

void NodeEngine::handle_datagrams(TimePoint now, LinkId link_id,
                                  std::span<const ByteSpan> datagrams) {
  if (!peers_.links.get_active_links()[link_id]) return;
  transfer_.propagation->handle_datagrams(now, link_id, datagrams);
  if (transfer_.propagation->has_actions()) transfer_.run_actions(now);
}

void NodeEngine::handle_datagram_loss(TimePoint now, LinkId link_id, std::uint64_t tag) {
  if (!peers_.links.get_active_links()[link_id]) return;
  transfer_.propagation->handle_datagram_loss(now, link_id, tag);
  if (transfer_.propagation->has_actions()) transfer_.run_actions(now);
}

std::size_t NodeEngine::poll_datagrams(TimePoint now, DatagramClass datagram_class,
                                       const LinkSet& writable_links,
                                       std::span<OutgoingDatagram> run) {
  return transfer_.propagation->poll_datagrams(
      now, datagram_class, writable_links & peers_.links.get_active_links(), run);
}

void NodeEngine::handle_message(TimePoint now, LinkId link_id, ByteSpan message) {
  const auto type = WireReader(message).read_integer<std::uint8_t>("message_type");
  const MessageGroup group = get_message_group(type);
  if (group != MessageGroup::kPeers && !peers_.links.get_active_links()[link_id]) return;
  if (group == MessageGroup::kPeers) {
    peers_.manager->handle_message(now, link_id, message);
    context_.request_update();
  } else if (group == MessageGroup::kSync) {
    peers_.handle_sync_message(now, link_id, message);
  } else if (group == MessageGroup::kFetch) {
    if (!peers_.manager->handle_audit_reply(link_id, message))
      transfer_.fetcher.handle_message(now, link_id, message);
  } else if (group != MessageGroup::kPropagation) {
    throw InputError("message_type=" + std::to_string(type) + " is in no message group");
  } else {
    transfer_.propagation->handle_message(now, link_id, message);
  }
  transfer_.run_actions(now);
}

void NodeEngine::await_decisions(TimePoint, WriteCallback callback) {
  chain_.decisions.await_decisions(
      [callback = std::move(callback)](TimePoint now, const DecisionResult&) {
        callback(now, {});
      });
}

void NodeEngine::replace_producer_set(TimePoint, const ProducerSet& producers,
                                      std::optional<ProducerChange> change,
                                      WriteCallback callback) {
  const auto apply_producers = [this, producers, change] {
    const bool is_new = producers.get_digest() != get_producer_set().get_digest();
    chain_.set_producers(producers);
    if (is_new) peers_.handle_producer_change(change);
  };
  chain_.decisions.save_producers(
      producers, change, apply_producers,
      [callback = std::move(callback)](TimePoint now, const DecisionResult& result) {
        callback(now, result.message);
      });
}

void NodeEngine::report_damaged_block(TimePoint now, const BlockReference& block) {
  chain_.reader.report_damaged_block(block);
  transfer_.run_actions(now);
}

void NodeEngine::add_peer(TimePoint now, const PeerAddress& address) {
  peers_.manager->add_peer(now, address);
  run_update(now);
}

bool NodeEngine::remove_peer(TimePoint now, const NodeId& node_id) {
  const bool was_known = peers_.manager->remove_peer(now, node_id);
  run_update(now);
  return was_known;
}

}  // namespace blockrelay
