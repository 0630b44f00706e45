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
/// - The link must also have a low rank (LinkRanker), so that a subnet is admitted at a few nodes
///   instead of at each. Only the number of requesting subnets raises that limit. Rationale: slots
///   are scarce only if those outnumber the reachable ones, and a party cannot invent subnets.
/// - A node on TCP asks until it has min_peer_count peers, but beyond kSufficientPeerCount uses
///   only the grant of a node that is far nearer than all of them. Rationale: each of its blocks
///   takes about seven round trips of slow start, and the nodes that it can reach are mostly full.
/// - An operator's max_inbound_peer_count leaves no reserve.
class ReserveSlots {
 public:
  static constexpr std::size_t kSufficientPeerCount = 4;

  /// The references must outlive this object.
  ReserveSlots(const PeerManagerConfig& config, ManagedPeerTable& peers, const SlotPolicy& slots,
               const AddressBook& book, const LinkRanker& ranker, Transport& transport)
      : config_(config),
        peers_(peers),
        slots_(slots),
        book_(book),
        ranker_(ranker),
        transport_(transport) {}

  /// Call when peer has refused this node. Returns true if the link must wait for a kSlotReply.
  bool request_slot(TimePoint now, ManagedPeer& peer);
  void handle_reply(TimePoint now, ManagedPeer& peer, bool is_granted);
  /// Returns true, and consumes the grant, if the node has granted a slot to this one.
  bool take_received_grant(TimePoint now, const NodeId& node_id) {
    return take_grant(received_grants_, now, node_id);
  }

  void record_unreachable_peer(TimePoint now, std::uint64_t group);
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

  /// Returns std::nullopt if the node has no use for a nearer peer.
  std::optional<Duration> find_max_useful_rtt(const ManagedPeer& candidate) const;
  void record_demand(TimePoint now, std::uint64_t group, Duration duration);
  double compute_rank_limit() const;

  const PeerManagerConfig& config_;
  ManagedPeerTable& peers_;
  const SlotPolicy& slots_;
  const AddressBook& book_;
  const LinkRanker& ranker_;
  Transport& transport_;
  /// Until these times, each group counts as one that needs the reserve.
  std::map<std::uint64_t, TimePoint> demand_times_;
  std::vector<Grant> grants_, received_grants_;
};

}  // namespace blockrelay
