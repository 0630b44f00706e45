// The peers that the operator has named, and their redial schedule.
#pragma once

#include <map>

#include "peers/connector.h"

namespace blockrelay {

/// Dials each unconnected peer every 0.4 s, and never stops. Its addresses take turns.
class ConfiguredPeers {
 public:
  /// Adds the peer, or a further address of it. Throws InputError if there are too many of either.
  void add_address(const PeerAddress& address, bool is_connected);
  bool remove_peer(const NodeId& node_id) { return peers_.erase(node_id) > 0; }
  bool contains_peer(const NodeId& node_id) const { return peers_.contains(node_id); }
  bool is_empty() const { return peers_.empty(); }
  std::vector<PeerAddress> get_addresses() const;

  /// These ignore a node that is not configured.
  void set_connected(const NodeId& node_id, bool is_connected);
  void defer_dial(const NodeId& node_id, TimePoint next_dial_time);
  void set_refused(const NodeId& node_id, bool has_refused);
  bool has_refused(const NodeId& node_id) const {
    return contains_peer(node_id) && peers_.at(node_id).has_refused;
  }
  /// Call for an accepted link or a granted slot, which makes an earlier refusal obsolete.
  void cancel_deferral(TimePoint now, const NodeId& node_id);

  /// While this is enabled, the interval grows after a minute without a link. Disabling it makes
  /// the postponed dials due.
  void set_backoff_enabled(bool is_enabled);

  void dial_due_peers(TimePoint now, Connector& connector);
  TimePoint get_next_deadline() const { return deadline_; }

 private:
  struct Peer {
    std::vector<PeerAddress> addresses;
    std::size_t dial_count = 0;
    bool is_connected = false;
    bool has_refused = false;
    TimePoint next_dial_time = kDistantPast;
    /// The part of that delay that a successful connection does not cancel.
    TimePoint min_dial_time = kDistantPast;
    /// The first dial since the peer was last connected.
    TimePoint first_dial_time = kNoDeadline;
  };

  std::map<NodeId, Peer> peers_;
  bool is_backoff_enabled_ = false;
  /// At most the earliest next_dial_time of an unconnected peer.
  TimePoint deadline_ = kDistantPast;
};

}  // namespace blockrelay
