// Links, the routing of their input, and bans and credits.
#include "engine/node_engine.h"
#include "propagation/message_type.h"

namespace blockrelay {

void NodeEngine::handle_link_up(TimePoint now, LinkId link_id, const PeerInfo& peer) {
  ++reporter_.get_counters().handshake_count;
  if (const LinkTable::Link& link = links_.add_link(now, link_id, peer); link.is_accepted) {
    propagation_->add_peer(now, link_id, link.network_group);
    fetcher_.add_peer(now, link_id, link.network_group);
    work_queue_.add_peer(link_id, link.network_group);
    sync_server_.add_peer(link_id);
    sync_client_.add_peer(link_id, peer.node_id);
    if (peer.wire_version >= kMinHeaderLogWireVersion)
      header_client_.add_peer(link_id, peer.node_id);
    readiness_.handle_link_up(now);
    sync_server_.set_depths(now, readiness_.get_held_depth(), readiness_.get_header_depth());
    if (const auto block = publisher_.poll_latest_block(now)) {
      sync_client_.query_block(*block, LinkSet().set(link_id));
    }
  }
  update_time_ = now;  // The PeerManager may have evicted another peer.
  run_actions(now);
}

void NodeEngine::handle_link_down(TimePoint now, LinkId link_id) {
  const auto link = links_.get_links().find(link_id);
  if (link == links_.get_links().end()) return;
  if (link->second.is_accepted) {
    propagation_->remove_peer(now, link_id);
    fetcher_.remove_peer(now, link_id);
    work_queue_.remove_peer(now, link_id);
    header_checker_.remove_peer(link_id);
    sync_server_.remove_peer(link_id);
    readiness_.handle_link_down(now);
    header_client_.remove_peer(link_id);
    tree_.remove_peer(link_id);
    sync_client_.remove_peer(link_id);
    tracker_.remove_peer(link_id);
  }
  links_.remove_link(now, link_id);
  update_time_ = now;
  run_actions(now);
}

LinkSet NodeEngine::get_voter_links() const {
  const LinkSet chosen_links = links_.get_chosen_links() & links_.get_active_links();
  return chosen_links.any() ? chosen_links : links_.get_active_links();
}

std::vector<std::uint64_t> NodeEngine::list_voter_heights() const {
  std::vector<std::uint64_t> heights;
  const LinkSet voter_links = get_voter_links();
  for (const auto& [link_id, link] : links_.get_links()) {
    if (voter_links[link_id]) heights.push_back(sync_client_.get_tip_height(link_id));
  }
  return heights;
}

void NodeEngine::close_link(TimePoint now, const DisconnectRequest& request) {
  reporter_.get_observer().handle_disconnect(now, links_.get_links().at(request.link_id).peer,
                                             request.reason);
  handle_link_down(now, request.link_id);
  connector_.close_link(request.link_id);
}

void NodeEngine::handle_faulty_packet(TimePoint now, LinkId link_id, std::string_view reason) {
  ban_peer(now, link_id, reason);
  run_actions(now);
  run_update(now);
}

void NodeEngine::handle_datagrams(TimePoint now, LinkId link_id,
                                  std::span<const ByteSpan> datagrams) {
  if (!links_.get_active_links()[link_id]) return;
  propagation_->handle_datagrams(now, link_id, datagrams);
  if (propagation_->has_actions()) run_actions(now);
}

void NodeEngine::handle_datagram_loss(TimePoint now, LinkId link_id, std::uint64_t tag) {
  if (!links_.get_active_links()[link_id]) return;
  propagation_->handle_datagram_loss(now, link_id, tag);
  if (propagation_->has_actions()) run_actions(now);
}

std::size_t NodeEngine::poll_datagrams(TimePoint now, DatagramClass datagram_class,
                                       const LinkSet& writable_links,
                                       std::span<OutgoingDatagram> run) {
  return propagation_->poll_datagrams(now, datagram_class,
                                      writable_links & links_.get_active_links(), run);
}

void NodeEngine::handle_message(TimePoint now, LinkId link_id, ByteSpan message) {
  const auto type = WireReader(message).read_integer<std::uint8_t>("message_type");
  const MessageGroup group = get_message_group(type);
  if (group != MessageGroup::kPeers && !links_.get_active_links()[link_id]) return;
  if (group == MessageGroup::kPeers) {
    peer_manager_->handle_message(now, link_id, message);
    update_time_ = now;
  } else if (group == MessageGroup::kSync) {
    const WireVersion wire_version = links_.get_links().at(link_id).peer.wire_version;
    handle_sync_message(now, link_id, parse_sync_message(message, wire_version));
  } else if (group == MessageGroup::kFetch) {
    if (!peer_manager_->handle_audit_reply(link_id, message))
      fetcher_.handle_message(now, link_id, message);
  } else if (group != MessageGroup::kPropagation) {
    throw InputError("message_type=" + std::to_string(type) + " is in no message group");
  } else {
    propagation_->handle_message(now, link_id, message);
  }
  run_actions(now);
}

void NodeEngine::handle_sync_message(TimePoint now, LinkId link_id, const SyncMessage& message) {
  if (sync_server_.handle_message(now, link_id, message)) return;
  const auto route_message = [&](const auto& fields) {
    if constexpr (requires(HeaderClient & client) {
                    client.handle_message(now, link_id, fields);
                  }) {
      header_client_.handle_message(now, link_id, fields);
    } else if constexpr (requires(SyncClient & client) {
                           client.handle_message(now, link_id, fields);
                         }) {
      sync_client_.handle_message(now, link_id, fields);
    }
  };
  std::visit(route_message, message);
  // An update visits every record, so a peer beyond its budget waits for the next one.
  if (work_queue_.charge_cost(now, link_id, kSignatureCheckCost)) update_time_ = now;
}

void NodeEngine::execute_action(TimePoint now, const Propagation::BanPeer& action) {
  ban_peer(now, action.link_id, action.reason);
}

void NodeEngine::execute_action(TimePoint now, const Fetcher::BanPeer& action) {
  ban_peer(now, action.link_id, action.reason);
}

void NodeEngine::execute_action(TimePoint now, const Propagation::CreditPeer& action) {
  credit_peer(now, action.link_id);
}

void NodeEngine::execute_action(TimePoint now, const Fetcher::CreditPeer& action) {
  credit_peer(now, action.link_id);
}

void NodeEngine::ban_peer(TimePoint now, LinkId link_id, std::string_view reason) {
  if (!links_.ban_peer(now, link_id)) return;
  ++reporter_.get_counters().ban_count;
  reporter_.get_observer().handle_ban(now, links_.get_links().at(link_id).peer, reason);
  update_time_ = now;
}

void NodeEngine::credit_peer(TimePoint now, LinkId link_id) {
  if (links_.is_active(link_id)) peer_manager_->record_delivery(now, link_id);
}

}  // namespace blockrelay
