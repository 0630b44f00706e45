#include "peers/link_table.h"

#include <algorithm>
#include <utility>

#include "peers/address_record.h"

namespace blockrelay {
namespace {

/// Ten keepalive intervals. A shorter timeout replaces a crashed peer sooner, and drops a paused
/// one.
constexpr Duration kLinkTimeout = 10s;
/// Far more than all components queue for a peer that acknowledges their messages.
constexpr std::size_t kMaxQueuedControlBytes = 8 << 20;
/// A node ID costs nothing, so a longer ban would delay only a peer whose fault has ended, and the
/// blocks that it alone holds.
constexpr Duration kBanDuration = 8s;
/// Exceeds a handshake at a round trip of 250 ms. A node with one reachable peer waits this long.
constexpr Duration kDialDuration = 2s;

}  // namespace

const LinkTable::Link& LinkTable::add_link(TimePoint now, LinkId link_id, const PeerInfo& peer) {
  const std::uint64_t network_group = get_network_group({peer.node_id, peer.ip_address, peer.port});
  transport_.add_link(now, link_id, network_group, peer.wire_version);
  if (peer.is_tcp)
    transport_.set_link_protocol(
        link_id, peer.is_outbound ? LinkProtocol::kOutboundTcp : LinkProtocol::kInboundTcp);
  const bool is_accepted =
      peer_manager_.handle_link_up(now, link_id, peer) == PeerManager::Admission::kAccepted;
  active_links_.set(link_id, is_accepted);
  return links_[link_id] = {peer, network_group, now, is_accepted};
}

void LinkTable::remove_link(TimePoint now, LinkId link_id) {
  links_.erase(link_id);
  active_links_.reset(link_id);
  peer_manager_.handle_link_down(now, link_id);
  transport_.remove_link(link_id);
}

void LinkTable::change_address(LinkId link_id, const IpAddress& ip_address, std::uint16_t port) {
  PeerInfo& peer = links_.at(link_id).peer;
  peer.ip_address = ip_address;
  peer.port = port;
  if (std::exchange(peer.is_tcp, false)) transport_.set_link_protocol(link_id, LinkProtocol::kUdp);
  peer_manager_.handle_address_change(link_id, ip_address, port);
}

bool LinkTable::ban_peer(TimePoint now, LinkId link_id) {
  const auto link = links_.find(link_id);
  if (link == links_.end() || std::exchange(link->second.is_banned, true)) return false;
  active_links_.reset(link_id);
  peer_manager_.ban_peer(now, link->second.peer.node_id, kBanDuration);
  return true;
}

std::optional<DisconnectRequest> LinkTable::find_unresponsive_link(TimePoint now) const {
  for (const auto& [link_id, link] : links_) {
    const TimePoint receive_time =
        std::max(link.connect_time, transport_.get_link_statistics(link_id).last_receive_time);
    if (now - receive_time >= kLinkTimeout) return {{link_id, "receive timeout"}};
    if (transport_.get_queued_bytes(link_id, Channel::kControl) > kMaxQueuedControlBytes) {
      return {{link_id, "send queue overflow"}};
    }
  }
  return std::nullopt;
}

LinkSet LinkTable::get_chosen_links() const {
  const std::vector<PeerAddress> addresses = peer_manager_.get_configured_peers();
  LinkSet chosen_links;
  for (const auto& [link_id, link] : links_) {
    chosen_links.set(
        link_id, link.peer.is_outbound ||
                     std::ranges::count(addresses, link.peer.node_id, &PeerAddress::node_id) > 0);
  }
  return chosen_links;
}

TimePoint LinkTable::get_median_connect_time() const {
  std::vector<TimePoint> times;
  for (const auto& [link_id, link] : links_) {
    if (active_links_[link_id]) times.push_back(link.connect_time);
  }
  std::ranges::sort(times);
  return times.empty() ? kNoDeadline : times[times.size() / 2];
}

bool LinkTable::are_peers_connected(TimePoint now) const {
  if (active_links_.none()) return false;
  std::vector<PeerAddress> addresses = peer_manager_.get_configured_peers();
  std::erase_if(addresses, [&](const PeerAddress& address) {
    return peer_manager_.has_refused(address.node_id);
  });
  for (const PeerAddress& address : addresses) {
    const auto is_peer = [&](const auto& entry) {
      return entry.second.peer.node_id == address.node_id;
    };
    if (std::ranges::none_of(links_, is_peer)) return false;
  }
  // The first peer to connect may be any host.
  return !addresses.empty() || get_chosen_links().count() > 1 ||
         now - get_median_connect_time() >= kDialDuration;
}

}  // namespace blockrelay
