// The life cycle of links: admission, bans, timeouts and closing.
#pragma once

#include "engine/reporter.h"
#include "peers/peer_manager.h"

namespace blockrelay {

/// Sees only the links that the PeerManager accepts.
class PeerListener {
 public:
  virtual ~PeerListener() = default;
  virtual void handle_peer_added(TimePoint now, LinkId link_id, const PeerInfo& peer) = 0;
  /// The transport still has the link.
  virtual void handle_peer_removed(TimePoint now, LinkId link_id) = 0;
};

class LinkTable {
 public:
  struct Link {
    PeerInfo peer;
    TimePoint connect_time;
    bool is_accepted = false;
    bool is_banned = false;
  };

  LinkTable(PeerListener& listener, PeerManager& peer_manager, Transport& transport,
            Connector& connector, Reporter& reporter)
      : listener_(listener),
        peer_manager_(peer_manager),
        transport_(transport),
        connector_(connector),
        reporter_(reporter) {}

  void add_link(TimePoint now, LinkId link_id, const PeerInfo& peer);
  void remove_link(TimePoint now, LinkId link_id);
  /// Passes a message of MessageGroup::kPeers, from any link, to the PeerManager.
  void handle_peers_message(TimePoint now, LinkId link_id, ByteSpan message);
  /// Deactivates the link at once, and leaves closing it to close_requested_links, so it is safe
  /// inside any callback.
  void ban_peer(TimePoint now, LinkId link_id, std::string_view reason);

  // These functions must not run inside a callback of the transport or of a protocol component.
  /// Closes the banned links and those that the PeerManager names.
  void close_requested_links(TimePoint now);
  /// Closes the links whose peers have stopped sending or acknowledging.
  void close_unresponsive_links(TimePoint now);

  /// Returns the accepted links that are not banned. Input from other links is ignored.
  const LinkSet& get_active_links() const { return active_links_; }
  const std::map<LinkId, Link>& get_links() const { return links_; }
  /// Returns true if at least one peer, and every configured peer, is connected.
  bool are_peers_connected() const;
  /// Returns the time at which close_requested_links became due.
  TimePoint get_next_deadline() const { return close_time_; }

 private:
  void close_link(TimePoint now, LinkId link_id, std::string_view reason);

  LinkSet active_links_;
  PeerListener& listener_;
  PeerManager& peer_manager_;
  Transport& transport_;
  Connector& connector_;
  Reporter& reporter_;
  std::map<LinkId, Link> links_;
  TimePoint close_time_ = kNoDeadline;
};

}  // namespace blockrelay
