// Random walks over the links, which reach a node that is not a peer.
#pragma once

#include <random>

#include "peers/peer_message.h"
#include "peers/peer_table.h"

namespace blockrelay {

/// Forwards kIntroduction and kProbe, and returns one reply to each along the same links. An
/// address in these messages is the one that its owner's peer observes, but no later node can
/// verify that.
class WalkRouter {
 public:
  /// Tries to end the walk at this node. Returns false if it cannot.
  using WalkHandler = std::function<bool(const AddressRecord& requester)>;

  /// The references must outlive this object.
  WalkRouter(const PeerManagerConfig& config, ManagedPeerTable& peers, Transport& transport)
      : config_(config), peers_(peers), transport_(transport), random_(config.random_seed + 3) {}

  /// Sets the port that the node's NAT has given to its latest flow. A walk or an offer names it,
  /// because an older link may still have another one.
  void set_external_port(std::uint16_t port) { external_port_ = port; }
  /// Does nothing if no configured or outbound peer can forward it.
  void start_walk(TimePoint now, PeerMessage::Type type, std::span<const NodeId> excluded_ids = {});
  /// Calls end_walk from the third link on, or at a dead end. Sends the reply if it succeeds.
  void handle_walk(TimePoint now, ManagedPeer& sender, const PeerMessage& message,
                   const WalkHandler& end_walk);
  /// If the reply answers a walk of this node, returns its last record.
  std::optional<AddressRecord> handle_reply(TimePoint now, const ManagedPeer& sender,
                                            PeerMessage reply);

 private:
  struct Route {
    NodeId requester_id;
    PeerMessage::Type reply_type;
    /// Absent if this node is the requester.
    std::optional<LinkId> upstream_link_id;
    LinkId downstream_link_id;
    TimePoint expiry_time;
  };

  /// Sends to a random peer that passes filter. Returns false if there is none.
  bool forward_walk(TimePoint now, const PeerMessage& message,
                    std::optional<LinkId> upstream_link_id,
                    const std::function<bool(const ManagedPeer&)>& filter);

  const PeerManagerConfig& config_;
  ManagedPeerTable& peers_;
  Transport& transport_;
  std::mt19937_64 random_;
  std::vector<Route> routes_;
  std::uint16_t external_port_ = 0;
};

}  // namespace blockrelay
