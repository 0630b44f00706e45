// Chooses the peers that the operator has not named.
#pragma once

#include "base/token_bucket.h"
#include "peers/slot_policy.h"

namespace blockrelay {

/// - Dials until the node has min_peer_count links, half as many of which it chose itself, each in
///   a different network group. Rationale: inbound peers alone must not be able to isolate it.
/// - While it finds too few groups, fills its slots from any, and still dials each further group.
/// - After a refusal, dials nodes that will prefer its link (LinkRanker). Rationale: if a party has
///   filled the correct nodes, random dials succeed only at the party. Other dials stay random,
///   because ranks are public.
/// - Replaces an outbound peer that fails its audit.
/// - Closes surplus outbound links, and those in reserve slots, so that the network keeps free
///   slots for new nodes.
/// - Measures the RTT of further nodes over short links, and dials one for a low-latency slot only
///   if it is clearly nearer. Rationale: every accepted link starts a synchronisation at both ends.
/// - Redials the peers whose outbound links have timed out, and adds or replaces a random link
///   from time to time. Both rejoin the sides of a healed partition. A restored link takes an
///   inbound slot. Rationale: a peer that times out on purpose must not keep its slot while causing
///   new dials.
/// - After each new inbound peer with a public address, collects the addresses of a few random
///   nodes over short links, and confirms those that would make a peer's group dense. Rationale: a
///   party can show each node a different one of its identities.
class Discovery {
 public:
  using DialFilter = std::function<bool(TimePoint now, const NodeId&)>;

  /// Dials only the nodes that pass dial_filter. The references must outlive this object.
  Discovery(const PeerManagerConfig& config, DialFilter dial_filter, ManagedPeerTable& peers,
            AddressBook& book, SlotPolicy& slots, const LinkRanker& ranker, Transport& transport,
            Connector& connector);

  /// Completes the dial of peer, if there is one, and returns the role of its link.
  std::optional<PeerRole> finish_dial(ManagedPeer& peer);
  /// Call when the peer of a trial has answered, one round trip after the handshake.
  void finish_trial(TimePoint now, ManagedPeer& peer, bool is_refused);
  /// Returns the role of a link to a seed that discovery has not dialled itself.
  PeerRole choose_seed_role() const;
  /// Counts the dials whose links will occupy a slot. While the node has few peers, a dial that has
  /// had no answer for a second does not count. Rationale: its node is probably behind a NAT.
  std::size_t count_slot_dials() const;
  /// An overloaded node starts few handshakes, and none by choice.
  bool is_overloaded(TimePoint now) const { return transport_.get_host_load().is_overloaded(now); }
  void request_addresses(LinkId link_id);
  /// Call when a peer refuses a link that has role.
  void record_refusal(PeerRole role);
  /// Call before peer leaves the table.
  void handle_link_down(TimePoint now, const ManagedPeer& peer);
  /// Makes trials frequent again, because low-latency slots have been added.
  void restart_trials();
  void replace_outbound_links(TimePoint now);
  void remove_lost_peer(const NodeId& node_id);
  /// Brings the next deadline forward, because a link has ended or addresses have arrived.
  void schedule_update(TimePoint now) { deadline_ = std::min(deadline_, now); }
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return deadline_; }

 private:
  struct Dial {
    AddressRecord address;
    PeerRole role = PeerRole::kRandom;
    TimePoint next_attempt_time = kDistantPast;
    unsigned attempt_count = 0;
    bool is_trial = false;
    bool is_granted = false;
  };

  struct LostPeer {
    AddressRecord address;
    TimePoint expiry_time;
  };

  std::size_t get_min_random_count() const;
  bool has_few_peers() const;
  bool is_slot_dial(const Dial& dial) const;
  /// Excludes the reserve slots of other nodes. Rationale: this node will leave them, and by then a
  /// party may have filled the slots that its dials would have taken.
  std::size_t count_links_and_dials(PeerRole role) const;
  std::size_t count_borrowed_slots() const;
  enum class Urgency : std::uint8_t { kOptional, kRequired };
  /// Only a required dial without an alternative exceeds the limit of suspects.
  bool start_dial(TimePoint now, PeerRole role, Urgency urgency);
  /// The same in any group, during a shortage of groups.
  bool start_shared_group_dial(TimePoint now, PeerRole role);
  void check_group_shortage(TimePoint now);
  std::optional<AddressRecord> choose_ranked_address(TimePoint now,
                                                     const AddressBook::Filter& filter);
  void fill_slots(TimePoint now);
  void start_optional_dial(TimePoint now);
  void start_sampling_dial(TimePoint now);
  void start_confirming_dial(TimePoint now);
  void advance_dials(TimePoint now);
  void dial_lost_peers(TimePoint now);
  void request_addresses_from_random_peer(TimePoint now);
  void close_failed_links(TimePoint now);
  void close_suspect_link(TimePoint now);
  void close_borrowed_link(TimePoint now);
  void close_surplus_link(TimePoint now);
  void close_excess_inbound_link(TimePoint now);
  void close_worst_peer(TimePoint now, PeerRole role, std::string_view reason);
  void close_peer(TimePoint now, ManagedPeer& peer, std::string_view reason);
  Duration randomize_interval(Duration mean_interval);

  const PeerManagerConfig& config_;
  DialFilter dial_filter_;
  ManagedPeerTable& peers_;
  AddressBook& book_;
  SlotPolicy& slots_;
  const LinkRanker& ranker_;
  Transport& transport_;
  Connector& connector_;
  std::mt19937_64 random_;
  std::vector<Dial> dials_;
  /// The oldest is first.
  std::vector<LostPeer> lost_peers_;
  TimePoint deadline_ = kDistantPast;
  TimePoint settle_time_ = kDistantPast;
  TimePoint next_address_request_time_ = kDistantPast;
  TimePoint next_trial_time_ = kDistantPast;
  Duration trial_interval_;
  std::optional<TimePoint> next_rotation_time_;
  /// Since when every search for an address in a further group has failed.
  TimePoint shortage_start_time_ = kNoDeadline;
  /// The end of the latest short link, such as a refused one.
  TimePoint last_link_time_ = kDistantPast;
  std::size_t pending_sample_count_ = 0;
  /// Limits the dials for empty slots, unless the node has few peers.
  TokenBucket dial_budget_;
  /// This many further dials of each role go to nodes at which the link has a low rank.
  std::map<PeerRole, std::size_t> ranked_dial_counts_;
};

}  // namespace blockrelay
