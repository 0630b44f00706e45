#include "peers/peer_table.h"

#include <algorithm>

namespace blockrelay {

void ManagedPeerTable::add_peer(LinkId link_id, ManagedPeer peer) {
  peer.link_id = link_id;
  peers_[link_id] = peer;
}

void ManagedPeerTable::remove_peer(LinkId link_id) {
  peers_.erase(link_id);
  std::erase_if(disconnect_requests_,
                [&](const DisconnectRequest& request) { return request.link_id == link_id; });
}

ManagedPeer* ManagedPeerTable::find_peer(const NodeId& node_id) {
  for (auto& [link_id, peer] : peers_) {
    if (peer.address.node_id == node_id) return &peer;
  }
  return nullptr;
}

std::size_t ManagedPeerTable::count_peers(PeerRole role) const {
  return std::count_if(peers_.begin(), peers_.end(),
                       [&](const auto& entry) { return entry.second.role == role; });
}

std::size_t ManagedPeerTable::count_accepted_peers(TimePoint max_connect_time) const {
  return std::count_if(peers_.begin(), peers_.end(), [&](const auto& entry) {
    return entry.second.is_accepted() && entry.second.role != PeerRole::kReserve &&
           entry.second.connect_time <= max_connect_time;
  });
}

bool ManagedPeerTable::depends_on_tcp() const {
  std::optional<AddressScope> tcp_scope, udp_scope;
  for (const auto& [link_id, peer] : peers_) {
    if (!peer.is_accepted() || (peer.is_tcp && !peer.is_outbound)) continue;
    auto& scope = peer.is_tcp ? tcp_scope : udp_scope;
    scope = std::max(scope, std::optional(get_address_scope(peer.address.ip_address)));
  }
  return tcp_scope > udp_scope;
}

void ManagedPeerTable::request_disconnect(ManagedPeer& peer, std::string_view reason) {
  if (peer.role != PeerRole::kClosing) disconnect_requests_.push_back({peer.link_id, reason});
  peer.role = PeerRole::kClosing;
}

std::optional<DisconnectRequest> ManagedPeerTable::poll_disconnect() {
  if (disconnect_requests_.empty()) return std::nullopt;
  const DisconnectRequest request = disconnect_requests_.back();
  disconnect_requests_.pop_back();
  return request;
}

}  // namespace blockrelay
