// Connects two nodes behind NATs through the links that they already have.
#pragma once

#include "peers/discovery.h"
#include "peers/reachability_tester.h"

namespace blockrelay {

/// A node that lacks peers sends its address on a random walk (kIntroduction). The first node with
/// a free slot, from the third on, returns its own address along the same links (kOffer). Both then
/// punch a hole in their NATs, and the first one dials.
/// - Such a link takes an inbound slot at both ends and evicts nobody. Rationale: any node of the
///   walk can choose its result, so it must not replace the links that discovery chooses.
/// - A node that offers a link cannot verify the address, so it sends it only five packets of one
///   byte.
/// - A node behind a symmetric NAT or without UDP forwards introductions, but neither requests nor
///   accepts any. journal/open-network.md has the measurements.
class Introducer {
 public:
  /// The references must outlive this object.
  Introducer(const PeerManagerConfig& config, Discovery::DialFilter dial_filter,
             ManagedPeerTable& peers, const SlotPolicy& slots, const Discovery& discovery,
             const ReachabilityTester& tester, WalkRouter& walks, ContactLog& connector);

  void handle_introduction(TimePoint now, ManagedPeer& sender, const PeerMessage& message);
  void handle_offer(TimePoint now, const ManagedPeer& sender, const PeerMessage& message);
  /// Returns true if a new link to address is the result of an introduction.
  bool finish_introduction(const AddressRecord& address);
  bool has_free_slot(TimePoint now, const ManagedPeer& peer) const;
  /// Call when the node has gained or lost a peer.
  void handle_peer_change(TimePoint now);
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return deadline_; }

 private:
  struct Punch {
    AddressRecord address;
    bool is_requester = false;
    TimePoint start_time;
    std::size_t step_index = 0;
  };

  void request_introductions(TimePoint now);
  /// Returns false if the node cannot take a link to address.
  bool start_punch(TimePoint now, const AddressRecord& address, bool is_requester);
  void advance_punches(TimePoint now);

  const PeerManagerConfig& config_;
  Discovery::DialFilter dial_filter_;
  ManagedPeerTable& peers_;
  const SlotPolicy& slots_;
  const Discovery& discovery_;
  const ReachabilityTester& tester_;
  WalkRouter& walks_;
  ContactLog& connector_;
  std::vector<Punch> punches_;
  TokenBucket offer_budget_;
  TimePoint request_time_ = kNoDeadline;
  Duration request_interval_;
  /// Since when the node has had some peers, but too few.
  TimePoint shortage_start_time_ = kNoDeadline;
  TimePoint deadline_ = kNoDeadline;
};

}  // namespace blockrelay
