// The slots beyond max_peer_count, for nodes that have hardly any peer.
#pragma once

#include "peers/slot_policy.h"

namespace blockrelay {

/// A refused node with fewer than kSufficientPeerCount peers states their number. If the refusing
/// node grants a reserve slot, it dials again, and it closes that link once it has enough others.
/// - The fewer peers a node has, the more of the reserve is open to it. Rationale: where few nodes
///   are reachable, a node's first link matters more than another node's fourth.
/// - Anybody can claim to have no peer, so a reserve slot displaces nobody, and the rules for
///   subnets, suspects and audits apply.
/// - An operator's max_inbound_peer_count leaves no reserve.
class ReserveSlots {
 public:
  static constexpr std::size_t kSufficientPeerCount = 4;

  /// The references must outlive this object.
  ReserveSlots(const PeerManagerConfig& config, ManagedPeerTable& peers, const SlotPolicy& slots,
               Transport& transport)
      : config_(config), peers_(peers), slots_(slots), transport_(transport) {}

  /// Call when peer has refused this node. Returns true if the link must wait for a kSlotReply.
  bool request_slot(TimePoint now, ManagedPeer& peer);
  void handle_reply(TimePoint now, ManagedPeer& peer, bool is_granted);
  /// Returns true, and consumes the grant, if the node has granted a slot to this one.
  bool take_received_grant(TimePoint now, const NodeId& node_id) {
    return take_grant(received_grants_, now, node_id);
  }

  void handle_request(TimePoint now, ManagedPeer& peer, std::size_t peer_count);
  /// Returns true, and consumes its grant, if newcomer may take a reserve slot.
  bool claim_slot(TimePoint now, const ManagedPeer& newcomer);

 private:
  struct Grant {
    NodeId node_id;
    TimePoint expiry_time;
  };

  /// Also removes the expired grants.
  static bool take_grant(std::vector<Grant>& grants, TimePoint now, const NodeId& node_id);

  const PeerManagerConfig& config_;
  ManagedPeerTable& peers_;
  const SlotPolicy& slots_;
  Transport& transport_;
  std::vector<Grant> grants_, received_grants_;
};

}  // namespace blockrelay
