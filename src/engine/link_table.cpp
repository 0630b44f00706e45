#include "engine/link_table.h"

#include <algorithm>

namespace blockrelay {
namespace {

/// Ten keepalive intervals.
constexpr Duration kLinkTimeout = 10s;
/// Far more than all components queue for a peer that acknowledges their messages.
constexpr std::size_t kMaxQueuedControlBytes = 8 << 20;
/// A node ID costs nothing, so a longer ban would delay only a peer whose fault has ended, and the
/// blocks that it alone holds.
constexpr Duration kBanDuration = 8s;

}  // namespace

void LinkTable::add_link(TimePoint now, LinkId link_id, const PeerInfo& peer) {
  transport_.add_link(now, link_id);
  const bool is_accepted =
      peer_manager_.handle_link_up(now, link_id, peer) == PeerManager::Admission::kAccepted;
  links_[link_id] = {peer, now, is_accepted};
  active_links_[link_id] = is_accepted;
  if (is_accepted) listener_.handle_peer_added(now, link_id, peer);
  close_time_ = now;  // The PeerManager may have evicted another peer.
}

void LinkTable::remove_link(TimePoint now, LinkId link_id) {
  const auto link = links_.extract(link_id);
  if (!link) return;
  active_links_.reset(link_id);
  if (link.mapped().is_accepted) listener_.handle_peer_removed(now, link_id);
  peer_manager_.handle_link_down(now, link_id);
  transport_.remove_link(link_id);
}

void LinkTable::ban_peer(TimePoint now, LinkId link_id, std::string_view reason) {
  const auto link = links_.find(link_id);
  if (link == links_.end() || std::exchange(link->second.is_banned, true)) return;
  const PeerInfo& peer = link->second.peer;
  active_links_.reset(link_id);
  ++reporter_.get_counters().ban_count;
  reporter_.get_observer().handle_ban(now, peer, reason);
  peer_manager_.ban_peer(now, peer.node_id, kBanDuration);
  close_time_ = now;
}

void LinkTable::handle_peers_message(TimePoint now, LinkId link_id, ByteSpan message) {
  peer_manager_.handle_message(now, link_id, message);
  close_time_ = now;
}

void LinkTable::close_requested_links(TimePoint now) {
  while (const auto request = peer_manager_.poll_disconnect()) {
    close_link(now, request->link_id, request->reason);
  }
  close_time_ = kNoDeadline;
}

void LinkTable::close_unresponsive_links(TimePoint now) {
  for (auto entry = links_.begin(); entry != links_.end();) {
    const LinkId link_id = entry->first;
    const TimePoint receive_time = std::max(
        entry->second.connect_time, transport_.get_link_statistics(link_id).last_receive_time);
    ++entry;
    if (now - receive_time >= kLinkTimeout) {
      close_link(now, link_id, "receive timeout");
    } else if (transport_.get_queued_bytes(link_id, Channel::kControl) > kMaxQueuedControlBytes) {
      close_link(now, link_id, "send queue overflow");
    }
  }
}

bool LinkTable::are_peers_connected() const {
  for (const PeerAddress& address : peer_manager_.get_configured_peers()) {
    const auto is_peer = [&](const auto& entry) {
      return entry.second.peer.node_id == address.node_id;
    };
    if (std::none_of(links_.begin(), links_.end(), is_peer)) return false;
  }
  return active_links_.any();
}

void LinkTable::close_link(TimePoint now, LinkId link_id, std::string_view reason) {
  reporter_.get_observer().handle_disconnect(now, links_.at(link_id).peer, reason);
  remove_link(now, link_id);
  connector_.close_link(link_id);
}

}  // namespace blockrelay
