// Decides which peers deserve a node's limited links.
#pragma once

#include "peers/address_book.h"
#include "peers/link_ranker.h"
#include "peers/peer_table.h"

namespace blockrelay {

/// An unconfigured peer is suspect if it fails its audit (PeerAuditor), if its network group is
/// dense (AddressBook::is_dense_group), or if it connected while its group was penalized for an
/// evicted suspect. Suspects jointly get a quarter of min_peer_count links, and further ones only
/// while the node has no alternative.
///
/// A newcomer takes a free inbound slot while most peers have passed an audit. Otherwise it evicts
/// an inbound peer that
/// - has failed its audit, or
/// - is suspect while the newcomer is not, or
/// - is in a group with more than its share, or
/// - contributes least, if the newcomer's link is preferred (LinkRanker). The preferred links are
///   those with the lowest ranks, in at most half of the inbound slots. For an hour after an
///   eviction, the group's rank evicts only peers that have connected since. Rationale: otherwise
///   it could free one slot after another for its party, by reconnecting.
///
/// The limits on full and dense groups are lifted while the node can find peers in only a few
/// groups. Rationale: three links per node do not keep a network within one subnet connected.
///
/// Configured and outbound links are never evicted for a newcomer, nor is a contributing peer while
/// a block is in transit. Rationale: anybody can be a newcomer, as often as they like.
/// journal/discovery.md has the measurements.
class SlotPolicy {
 public:
  using PeerFilter = std::function<bool(const ManagedPeer&)>;

  /// The arguments must outlive this object.
  SlotPolicy(const PeerManagerConfig& config, ManagedPeerTable& peers, const AddressBook& book,
             const LinkRanker& ranker)
      : config_(config), peers_(peers), book_(book), ranker_(ranker) {}

  /// dial_count is the number of slots that running dials reserve.
  bool has_inbound_slot(TimePoint now, std::uint64_t group, std::size_t dial_count) const;
  /// The same for an introduced peer, which may also take an empty low-latency slot. pending_count
  /// further ones are expected. Suspects do not block a peer that this node has requested, since it
  /// is their replacement.
  bool has_introduced_slot(TimePoint now, std::uint64_t group, bool is_requested,
                           std::size_t dial_count, std::size_t pending_count = 0) const;
  /// Returns false if a public link would take one of the last slots without having a low rank.
  /// Rationale: a party that dials every node would take them all, and the node would then close
  /// its surplus outbound links.
  bool admits_rank(TimePoint now, const AddressRecord& newcomer) const;
  /// Returns false if a public peer that has dialled over TCP must use the reserve. Rationale: no
  /// node passes such addresses on, so a party's dense subnets would go unnoticed.
  bool admits_tcp_peer(const AddressRecord& newcomer) const;
  /// Applies the limits of subnets, suspects and unproven peers. The subnet must have no link yet.
  bool admits_reserve_peer(TimePoint now, std::uint64_t group) const;
  /// Evicts the peer that newcomer may replace. Returns false if there is none.
  bool evict_for_newcomer(TimePoint now, const AddressRecord& newcomer);
  /// Returns true if group has reached its limit of links, in both directions together.
  bool is_full_group(std::uint64_t group) const;
  std::size_t count_group_peers(std::uint64_t group) const;
  /// Counts the groups of the accepted peers, apart from those in the reserve.
  std::size_t count_groups() const;
  /// Call when the address book offers no node in a further group.
  void record_group_shortage() { has_group_shortage_ = true; }
  /// Ends that state once the peers are in as many groups as there are outbound slots.
  void update_group_shortage();
  bool has_group_shortage() const { return has_group_shortage_; }
  /// Returns true if the group has more links than its limit, after a shortage.
  bool is_overfull_group(std::uint64_t group) const;
  /// Returns the inbound peer that another link to a full group may replace, or null.
  /// Rationale: inbound peers must not prevent the node from choosing a peer in their group.
  ManagedPeer* find_evictable_group_peer(TimePoint now, std::uint64_t group) const;
  /// Evicts that peer if group is full. Returns false if it is full and has no such peer.
  bool make_room_in_group(TimePoint now, std::uint64_t group);
  /// Returns the unconfigured peer that passes filter and contributes least, or null.
  ManagedPeer* find_worst_peer(TimePoint now, const PeerFilter& filter) const;
  /// Disconnects peer, and penalizes its group if it is suspect.
  void evict_peer(TimePoint now, ManagedPeer& peer, std::string_view reason);

  bool is_penalized_group(TimePoint now, std::uint64_t group) const;
  bool is_suspect_group(TimePoint now, std::uint64_t group) const;
  bool is_suspect_peer(TimePoint now, const ManagedPeer& peer) const;
  /// Returns how many more links may go to suspects; negative if the limit is exceeded.
  std::ptrdiff_t count_free_suspect_slots(TimePoint now) const;

  /// Only the first call has an effect. See PeerManager::end_start.
  void begin_start(TimePoint now);
  void end_start() { start_end_time_ = kDistantPast; }
  bool is_starting(TimePoint now) const { return config_.waits_for_start && now < start_end_time_; }

  void record_block_start(TimePoint now);
  void record_verified_block(TimePoint now);
  bool is_block_in_transit(TimePoint now) const;

 private:
  struct Penalty {
    std::uint64_t group = 0;
    TimePoint expiry_time;
  };

  /// A rank evicts only peers that connected at min_connect_time or later.
  ManagedPeer* find_evictable_peer(TimePoint now, const AddressRecord& newcomer,
                                   TimePoint min_connect_time) const;
  static void add_penalty(std::vector<Penalty>& penalties, TimePoint now, std::uint64_t group);
  static const Penalty* find_penalty(const std::vector<Penalty>& penalties, TimePoint now,
                                     std::uint64_t group);
  std::size_t get_inbound_slot_count() const;
  bool is_protected_by_transit(TimePoint now, const ManagedPeer& peer) const;
  /// Returns true for the oldest inbound peers without discovery that took a free slot, in at most
  /// half of the inbound slots. No rank evicts them, because they cannot dial any other node.
  bool is_protected_leaf(const ManagedPeer& peer) const;
  /// Returns true if no other unconfigured peer has the IP version of address. Such a link is
  /// preferred at any rank, because a refusal may suggest no address that the peer can reach.
  bool is_sole_peer_of_ip_version(const AddressRecord& address) const;
  bool applies_public_limits(const AddressRecord& newcomer) const;
  bool is_dense_group(std::uint64_t group) const;
  bool admits_group(TimePoint now, std::uint64_t group) const;
  /// Returns false if a newcomer would end the majority of the peers that are neither suspect nor
  /// in their first audit.
  bool admits_unproven_peer(TimePoint now) const;
  /// Returns the rank below which an inbound link is preferred, once newcomer is a peer.
  double get_rank_limit(const AddressRecord& newcomer) const;
  void set_transit_end(TimePoint now, Duration delay);

  const PeerManagerConfig& config_;
  ManagedPeerTable& peers_;
  const AddressBook& book_;
  const LinkRanker& ranker_;
  /// The oldest is first.
  std::vector<Penalty> penalties_;
  /// The groups whose newcomers have evicted a peer, in the same order.
  std::vector<Penalty> eviction_penalties_;
  bool has_group_shortage_ = false;
  TimePoint start_end_time_ = kNoDeadline;
  TimePoint transit_start_time_ = kDistantPast;
  TimePoint transit_end_time_ = kDistantPast;
};

/// Returns the number of links that discovery always chooses itself.
std::size_t get_outbound_slot_count(const PeerManagerConfig& config);

}  // namespace blockrelay
