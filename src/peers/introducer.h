// Connects two nodes behind NATs through the links that they already have.
#pragma once

#include "peers/discovery.h"
#include "peers/peer_message.h"

namespace blockrelay {

/// A node that lacks peers sends its address on a random walk (kIntroduction). The first node with
/// a free slot, from the third on, returns its own address along the same links (kOffer). Both then
/// punch a hole in their NATs, and the first one dials.
/// - Such a link takes an inbound slot at both ends and evicts nobody. Rationale: any node of the
///   walk can choose its result, so it must not replace the links that discovery chooses.
/// - Each address is the one that its owner's peer observes, but no later node can verify that. A
///   node that offers a link therefore sends it only five packets of one byte.
/// - A node behind a symmetric NAT forwards introductions, but neither requests nor accepts any.
/// journal/open-network.md has the measurements.
class Introducer {
 public:
  /// The references must outlive this object.
  Introducer(const PeerManagerConfig& config, Discovery::DialFilter dial_filter,
             ManagedPeerTable& peers, const SlotPolicy& slots, const Discovery& discovery,
             Transport& transport, Connector& connector);

  /// observer, which this node has dialled, reports that the dial came from local_address.
  void add_observation(const AddressRecord& observer, const AddressRecord& local_address);
  bool has_symmetric_nat() const { return has_symmetric_nat_; }

  void handle_introduction(TimePoint now, ManagedPeer& sender, const PeerMessage& message);
  void handle_offer(TimePoint now, const ManagedPeer& sender, const PeerMessage& message);
  /// Returns true if a new link to address is the result of an introduction.
  bool finish_introduction(const AddressRecord& address);
  bool has_free_slot(TimePoint now, std::uint64_t group) const;
  /// Call when the node has gained or lost a peer.
  void handle_peer_change(TimePoint now);
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return deadline_; }

 private:
  /// Returns the offer for one forwarded introduction.
  struct Route {
    NodeId requester_id;
    /// Absent if this node is the requester.
    std::optional<LinkId> upstream_link_id;
    LinkId downstream_link_id;
    TimePoint expiry_time;
  };
  struct Punch {
    AddressRecord address;
    bool is_requester = false;
    TimePoint start_time;
    std::size_t step_index = 0;
  };
  using LinkFilter = std::function<bool(const ManagedPeer&)>;

  void request_introductions(TimePoint now);
  /// Sends to a random peer that passes filter. Returns false if there is none.
  bool forward_introduction(TimePoint now, const PeerMessage& message,
                            std::optional<LinkId> upstream_link_id, const LinkFilter& filter);
  /// Returns false if the node cannot take a link to address.
  bool start_punch(TimePoint now, const AddressRecord& address, bool is_requester);
  void advance_punches(TimePoint now);

  const PeerManagerConfig& config_;
  Discovery::DialFilter dial_filter_;
  ManagedPeerTable& peers_;
  const SlotPolicy& slots_;
  const Discovery& discovery_;
  Transport& transport_;
  Connector& connector_;
  std::mt19937_64 random_;
  /// Both have the oldest first. An observation is a group and the address that it has reported.
  std::vector<Route> routes_;
  std::vector<std::pair<std::uint64_t, AddressRecord>> observations_;
  bool has_symmetric_nat_ = false;
  std::vector<Punch> punches_;
  TokenBucket offer_budget_;
  TimePoint request_time_ = kNoDeadline;
  Duration request_interval_;
  TimePoint deadline_ = kNoDeadline;
};

}  // namespace blockrelay
