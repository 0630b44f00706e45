#include "peers/walk_router.h"

#include <algorithm>

namespace blockrelay {
namespace {

/// A link to a peer's peer would add hardly any path. The upper limit bounds a walk's cost.
constexpr int kMinWalkLinkCount = 3;
constexpr int kMaxWalkLinkCount = 6;
/// Exceeds the round trip of the longest walk.
constexpr Duration kRouteTimeout = 2s;
/// A peer may send 4 walks per second after a burst of 12.
constexpr Duration kWalkCost = 250ms;
constexpr Duration kMaxWalkDebt = 11 * kWalkCost;

PeerMessage::Type get_reply_type(PeerMessage::Type walk_type) {
  using enum PeerMessage::Type;
  return walk_type == kIntroduction ? kOffer : kProbeReply;
}

/// A peer may name its port, but no other host.
AddressRecord get_own_address(const ManagedPeer& peer, const AddressRecord& claim) {
  return {peer.address.node_id, peer.address.ip_address,
          claim.port != 0 ? claim.port : peer.address.port};
}

}  // namespace

void WalkRouter::start_walk(TimePoint now, PeerMessage::Type type,
                            std::span<const NodeId> excluded_ids) {
  PeerMessage message{type, {{config_.local_node_id, {}, external_port_}}};
  for (const NodeId& node_id : excluded_ids) message.records.push_back({node_id});
  forward_walk(now, message, std::nullopt, [](const ManagedPeer& peer) {
    return peer.is_outbound || peer.role == PeerRole::kConfigured;
  });
}

void WalkRouter::handle_walk(TimePoint now, ManagedPeer& sender, const PeerMessage& message,
                             const WalkHandler& end_walk) {
  if (!sender.is_accepted() || sender.walk_budget.get_debt(now) > kMaxWalkDebt) return;
  sender.walk_budget.take_tokens(now, kWalkCost);
  const bool is_first_link = message.records.front().node_id == sender.address.node_id;
  const AddressRecord requester =
      is_first_link ? get_own_address(sender, message.records.front()) : message.records.front();
  if (!is_address_permitted(requester, sender.address.ip_address)) return;
  const int link_count = is_first_link ? 1 : std::max(2, message.count + 1);
  const auto try_reply = [&] {
    if (peers_.find_peer(requester.node_id) ||
        std::ranges::count(message.records, config_.local_node_id, &AddressRecord::node_id) > 0 ||
        !end_walk(requester)) {
      return false;
    }
    PeerMessage reply{get_reply_type(message.type), {requester}};
    if (reply.type == PeerMessage::Type::kOffer)
      reply.records.push_back({config_.local_node_id, {}, external_port_});
    send_peer_message(transport_, sender.link_id, reply);
    return true;
  };
  if ((link_count >= kMinWalkLinkCount && try_reply()) || link_count >= kMaxWalkLinkCount) return;
  const auto is_next_peer = [&](const ManagedPeer& peer) {
    return peer.link_id != sender.link_id && peer.address.node_id != requester.node_id &&
           is_address_permitted(requester, peer.address.ip_address);
  };
  PeerMessage next_message{message.type, message.records, static_cast<std::uint8_t>(link_count)};
  next_message.records.front() = requester;
  if (!forward_walk(now, next_message, sender.link_id, is_next_peer)) try_reply();
}

std::optional<AddressRecord> WalkRouter::handle_reply(TimePoint now, const ManagedPeer& sender,
                                                      PeerMessage reply) {
  const auto route = std::ranges::find_if(routes_, [&](const Route& other) {
    return other.requester_id == reply.records.front().node_id && other.reply_type == reply.type &&
           other.downstream_link_id == sender.link_id && now < other.expiry_time;
  });
  if (route == routes_.end()) return std::nullopt;
  const std::optional<LinkId> upstream_link_id = route->upstream_link_id;
  routes_.erase(route);
  AddressRecord& address = reply.records.back();
  if (address.node_id == sender.address.node_id) address = get_own_address(sender, address);
  if (!is_address_permitted(address, sender.address.ip_address)) return std::nullopt;
  if (!upstream_link_id) return address;
  const ManagedPeer* peer = peers_.find_peer(*upstream_link_id);
  if (peer && is_address_permitted(address, peer->address.ip_address))
    send_peer_message(transport_, peer->link_id, reply);
  return std::nullopt;
}

bool WalkRouter::forward_walk(TimePoint now, const PeerMessage& message,
                              std::optional<LinkId> upstream_link_id,
                              const std::function<bool(const ManagedPeer&)>& filter) {
  std::vector<LinkId> link_ids;
  for (const auto& [link_id, peer] : peers_) {
    const bool is_unproven =
        peer.audit.is_running() && (!peer.audit.has_ever_passed || peer.audit.has_failed(now));
    // A peer without an advertisement has no discovery.
    if (peer.is_accepted() && peer.has_advertised && !is_unproven &&
        is_message_supported(message.type, peer.wire_version) && filter(peer)) {
      link_ids.push_back(link_id);
    }
  }
  if (link_ids.empty()) return false;
  const LinkId link_id = link_ids[random_() % link_ids.size()];
  std::erase_if(routes_, [&](const Route& route) { return route.expiry_time <= now; });
  routes_.push_back({message.records.front().node_id, get_reply_type(message.type),
                     upstream_link_id, link_id, now + kRouteTimeout});
  send_peer_message(transport_, link_id, message);
  return true;
}

}  // namespace blockrelay
