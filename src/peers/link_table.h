// The life cycle of links: admission, bans and timeouts.
#pragma once

#include <map>

#include "peers/peer_manager.h"

namespace blockrelay {

/// Keeps the transport's and the PeerManager's links equal to its own.
class LinkTable {
 public:
  struct Link {
    PeerInfo peer;
    /// Peers with the same value share their budgets.
    std::uint64_t network_group = 0;
    TimePoint connect_time;
    bool is_accepted = false;
    bool is_banned = false;
  };

  LinkTable(PeerManager& peer_manager, Transport& transport)
      : peer_manager_(peer_manager), transport_(transport) {}

  const Link& add_link(TimePoint now, LinkId link_id, const PeerInfo& peer);
  void remove_link(TimePoint now, LinkId link_id);
  void change_address(LinkId link_id, const IpAddress& ip_address, std::uint16_t port);
  /// Deactivates the link at once; the PeerManager then requests its disconnection. Returns false
  /// if the link is unknown or banned already.
  bool ban_peer(TimePoint now, LinkId link_id);
  /// Returns a link whose peer has stopped sending or acknowledging.
  std::optional<DisconnectRequest> find_unresponsive_link(TimePoint now) const;

  /// Returns the accepted links that are not banned. Input from other links is ignored.
  const LinkSet& get_active_links() const { return active_links_; }
  bool is_active(LinkId link_id) const {
    return active_links_[link_id] && links_.contains(link_id);
  }
  /// Returns the links of the configured and the outbound peers.
  LinkSet get_chosen_links() const;
  /// More than half of the active links have been up since this time. kNoDeadline if there is none.
  TimePoint get_median_connect_time() const;
  const std::map<LinkId, Link>& get_links() const { return links_; }
  /// Returns true if at least one peer, and every configured peer that has not refused this node,
  /// is connected. Without such peers, it also requires two outbound links, or that the node's
  /// dials have had time to connect.
  bool are_peers_connected(TimePoint now) const;

 private:
  LinkSet active_links_;
  PeerManager& peer_manager_;
  Transport& transport_;
  std::map<LinkId, Link> links_;
};

}  // namespace blockrelay
