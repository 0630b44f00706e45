// The established links, as peer management sees them.
#pragma once

#include <map>

#include "base/token_bucket.h"
#include "peers/address_record.h"
#include "peers/peer_auditor.h"
#include "peers/peer_manager.h"

namespace blockrelay {

/// Why the node keeps a link. kRandom and kLowLatency are the links that discovery has dialled.
/// kReserve is an inbound link beyond max_peer_count (ReserveSlots).
enum class PeerRole : std::uint8_t {
  kConfigured,
  kInbound,
  kRandom,
  kLowLatency,
  kReserve,
  kExchangeOnly,
  kClosing
};

struct ManagedPeer {
  LinkId link_id = 0;
  AddressRecord address;
  PeerRole role = PeerRole::kInbound;
  bool is_outbound = false;
  TimePoint connect_time;
  /// When the peer last supplied data that this node lacked.
  TimePoint last_delivery_time = kDistantPast;
  PeerAudit audit;
  /// The state at the admission of an inbound peer, which later peers of its group cannot change.
  bool was_group_penalized = false;
  TimePoint last_address_reply_time = kDistantPast;
  bool is_address_request_pending = false;
  bool has_occupied_slot = false;
  bool has_evicted_peer = false;
  bool has_advertised = false;
  bool has_caused_sampling = false;
  bool is_seed = false;
  WireVersion wire_version = kMinWireVersion;
  bool is_tcp = false;
  /// The peer has dialled over TCP, and its address may be passed on once the link moves to UDP.
  bool awaits_udp_address = false;
  /// The link only measures the RTT of a candidate for a low-latency slot.
  bool is_trial = false;
  /// If set, the node dials the peer for this role once the link has closed.
  std::optional<PeerRole> redial_role;
  /// These three concern a reserve slot at the peer. After the deadline, the peer is too far
  /// away for a node that has enough others.
  bool is_slot_request_pending = false;
  TimePoint slot_reply_deadline = kNoDeadline;
  bool is_slot_borrowed = false;
  /// The peer has asked for a reserve slot.
  bool has_requested_slot = false;
  /// Both NATs were opened for this link, so its address is of no use to other nodes.
  bool was_introduced = false;
  TokenBucket walk_budget;
  std::uint64_t group = get_network_group(address);

  bool is_accepted() const { return role < PeerRole::kExchangeOnly; }
  bool has_inbound_role() const { return role == PeerRole::kInbound || role == PeerRole::kReserve; }
  bool is_replaceable() const { return is_accepted() && role != PeerRole::kConfigured; }
};

class ManagedPeerTable {
 public:
  void add_peer(LinkId link_id, ManagedPeer peer);
  void remove_peer(LinkId link_id);
  ManagedPeer& get_peer(LinkId link_id) { return peers_.at(link_id); }
  ManagedPeer* find_peer(const NodeId& node_id);
  ManagedPeer* find_peer(LinkId link_id) {
    return peers_.contains(link_id) ? &peers_.at(link_id) : nullptr;
  }

  std::size_t count_peers(PeerRole role) const;
  /// Counts the accepted peers that had connected by max_connect_time, except for kReserve.
  std::size_t count_accepted_peers(TimePoint max_connect_time = kNoDeadline) const;
  /// Returns true if the node has dialled a peer over TCP, and has no UDP peer of as wide a scope.
  bool depends_on_tcp() const;

  /// Gives the peer PeerRole::kClosing. Only the first request for a link is returned.
  void request_disconnect(ManagedPeer& peer, std::string_view reason);
  std::optional<DisconnectRequest> poll_disconnect();

  // A range of (link ID, peer) pairs.
  auto begin() { return peers_.begin(); }
  auto end() { return peers_.end(); }
  std::size_t size() const { return peers_.size(); }
  bool empty() const { return peers_.empty(); }

 private:
  std::map<LinkId, ManagedPeer> peers_;
  std::vector<DisconnectRequest> disconnect_requests_;
};

}  // namespace blockrelay
