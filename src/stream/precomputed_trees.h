// The stripe trees that nodes build for the likely producers while the links are idle.
#pragma once

#include "base/token_bucket.h"
#include "propagation/propagation.h"
#include "stream/peer_history.h"
#include "stream/tree_router.h"

namespace blockrelay {

/// The subscriptions with which both ends of a link start a stream.
struct PrecomputedLink {
  StripeMask parent_stripes = 0;
  StripeMask child_stripes = 0;
  /// The stripes for which the peer has some parent.
  StripeMask peer_routed = 0;
  /// This node's paths.
  std::array<TreePath, kMaxStripeCount> paths;
  /// The peer's claimed uplink over the mean of this node and its peers, or 1 if it is unknown.
  double relative_uplink = 1;
};

/// Selects the producers, runs a TreeRouter for each in rounds, and sends the changes to the peers
/// within a byte budget. It is silent once the trees have converged. A tree is only a stream's
/// initial state, so a false or stale one costs a timeout and never a block.
/// Among more producers than trees, only one that gives notice or has frequent turns gets new
/// trees, and only its trees are improved after a block. Rationale: the others would hardly ever be
/// used.
class PrecomputedTrees {
 public:
  /// The arguments must outlive this object.
  PrecomputedTrees(Transport& transport, const PeerHistory& peer_history)
      : transport_(transport), peer_history_(peer_history) {}

  /// The node keeps no tree before this call.
  void set_context(ProducerContext context);
  void add_link(TimePoint now, LinkId link_id);
  void remove_link(TimePoint now, LinkId link_id);
  /// Throws InputError.
  void handle_message(TimePoint now, LinkId link_id, ByteSpan message);
  /// If this node has the producer's key, its trees get the priority of height.
  void signal_turn(TimePoint now, const PublicKey& producer_key, std::uint64_t height);
  /// Call for each stream that this node produces.
  void handle_own_stream(TimePoint now, const PublicKey& producer_key, std::uint64_t height);
  /// Makes this node the source of the producer's trees, even without its key.
  void give_notice(TimePoint now, const TurnNotice& notice);
  /// Call when a stream starts, which then has the links to itself unless its block closely follows
  /// another. Rationale: such a chain leaves no idle time in which the trees could be repaired.
  void handle_stream_start(TimePoint now, std::uint64_t height);
  /// Call after each block, because the tip, the producer set and the PeerHistory may have changed.
  void refresh_trees(TimePoint now);
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return round_deadline_; }

  /// Returns true if this node is that producer, and its trees have had time to form.
  bool has_own_trees(TimePoint now, const PublicKey& producer_key) const;
  /// Returns the mean of this node and its peers, in bytes per second.
  double get_mean_uplink_rate() const { return 1e3 * mean_uplink_; }
  /// Returns no stripes if the node has no trees for the producer.
  PrecomputedLink get_link(const PublicKey& producer_key, LinkId link_id) const;
  /// Returns what the node knows of the link for a stream that uses no trees.
  PrecomputedLink get_link_without_trees(LinkId link_id) const;

 private:
  struct Tree {
    TreeBeacon beacon;
    /// When the trees will presumably have formed.
    TimePoint ready_time;
    TreeRouter router;
    int subscription_count = 0;
    bool needs_update = true;
    /// The beacon followed the producer's previous one closely.
    bool has_frequent_turns = false;
    /// Differs after each update_tree, and among trees.
    std::uint64_t revision = 0;
  };
  struct Slot {
    TreeBeacon beacon;
    TreeAdvertisement advertisement;
    /// The Tree::revision that was last compared with a sent slot.
    std::uint64_t revision = 0;
  };
  struct Peer {
    std::uint32_t uplink = 0, mean_uplink = 0;
    std::uint32_t sent_uplink = 0, sent_mean_uplink = 0;
    /// Indexed by the peer's slots and by this node's slots, respectively.
    std::vector<Slot> received_slots, sent_slots;

    const TreeAdvertisement& get_advertisement(const PublicKey& producer_key) const;
  };

  bool is_own_key(const PublicKey& producer_key) const {
    return own_beacons_.contains(producer_key);
  }
  bool has_signing_key(const PublicKey& producer_key) const;
  void add_own_beacon(TimePoint now, const TreeBeacon& beacon);
  bool verify_beacon(const TreeBeacon& beacon) const;
  bool can_carry_tree(LinkId link_id, const Tree& tree) const;
  const Tree* find_tree(const PublicKey& producer_key) const;
  /// Returns false if the beacon would have been kept but has an invalid signature.
  bool offer_beacon(TimePoint now, const TreeBeacon& beacon);
  void postpone_round(TimePoint now);
  void schedule_round(TimePoint now);
  void schedule_all_trees(TimePoint now);
  /// Schedules the trees whose producer is likely to publish soon.
  void schedule_likely_trees(TimePoint now);
  void update_uplinks();
  void update_tree(TimePoint now, Tree& tree);
  /// Returns the bytes sent.
  std::size_t send_changes(LinkId link_id, Peer& peer);

  Transport& transport_;
  const PeerHistory& peer_history_;
  std::optional<ProducerContext> context_;
  /// The highest beacon of each producer for which this node publishes.
  std::map<PublicKey, TreeBeacon> own_beacons_;
  std::minstd_rand random_;
  std::uint32_t own_filter_ = 0;
  LinkMap<Peer> peers_;
  /// Indexed by slot.
  std::vector<Tree> trees_;
  std::uint64_t last_revision_ = 0;
  /// The height of the latest stream for the key of this node, or 0.
  std::uint64_t own_turn_height_ = 0;
  /// In kB/s, as advertised.
  std::uint32_t uplink_ = 0, mean_uplink_ = 0;
  TimePoint round_deadline_ = kNoDeadline;
  TimePoint earliest_round_time_ = kDistantPast;
  TimePoint last_round_time_ = kDistantPast;
  /// The height of the latest stream, and when the first stream of that height started.
  std::uint64_t stream_height_ = 0;
  TimePoint stream_start_time_ = kDistantPast;
  bool is_chain_dense_ = false;
  TokenBucket budget_;
};

}  // namespace blockrelay
