// From which peer a node pulls each stripe.
#pragma once

#include "stream/demand_tracker.h"

namespace blockrelay {

/// - A precomputed parent keeps its stripe unless the first symbol is overdue.
/// - Otherwise the first peer to offer or send a stripe becomes its parent. Rationale: a node
///   has a parent before it has children, so the initial trees have no cycle.
/// - A stripe whose first symbol is overdue goes to the next peer that holds and offers it.
/// - A stripe that is not arriving moves to a peer whose lead outweighs that peer's queue and RTT.
///   This one rule repairs congestion, withholding, crashes and cycles.
/// - A peer's stripe quota is kInitialStripeQuota. Only delivered symbols raise it.
/// - An overloaded node keeps each parent that responds. Rationale: a lead then mostly shows which
///   process ran last, and the duplicates of a switch add to the load.
/// - While its deficit would last several round trips, a node moves even arriving stripes to peers
///   that have regenerated them. Rationale: those are not bound to the producer's rate.
/// - A node whose downlink is saturated, or is known to be the bottleneck, keeps each parent that
///   sends, in a backlog on any stream. Rationale: the pauses come from its own queue, and the
///   duplicates of a switch would displace new symbols.
/// - A node that receives nothing asks its parents to repeat what it lacks.
/// A segment's stripe also goes to its first offer. It moves only if it is late relative to the
/// segment's first whole stripe, by more than the new parent's queue, or if its parent has failed
/// in any segment. Rationale: under a backlog, a long pause is the send order and not a fault.
class ParentSelector {
 public:
  /// The arguments must outlive this object.
  ParentSelector(StreamState& state, const DemandTracker& demand)
      : state_(state), demand_(demand) {}

  /// delay is the expected time until the stripe's first symbol. It is negative if the parent
  /// claims a shorter path than the announcement took, and the stripe is then overdue at once.
  void set_precomputed_parent(TimePoint now, std::uint32_t stripe, StreamLink& link,
                              Duration delay);
  void handle_offers(TimePoint now, StreamLink& link);
  /// Call for the first symbol of a stripe, which implies an offer.
  void handle_first_symbol(TimePoint now, StreamLink& link, std::uint32_t stripe);
  /// Passes the retry on if the subscriber may be waiting for a gap of this node.
  void handle_subscriber_retry(TimePoint now, const StreamLink& link);
  void handle_tick(TimePoint now);
  void remove_link(const StreamLink& link);
  /// Ends the requests for the positions below regenerated_position_count.
  void skip_regenerated_positions();

  StripeMask get_routed_stripes() const;
  StripeMask get_subscribed_stripes(const StreamLink& link) const;
  std::uint32_t get_retry_count() const { return retry_count_; }
  /// Sets routed, subscribed, subscriptions and retry_count.
  void fill_status(const StreamLink& link, StreamStatus& status) const;

 private:
  struct Route {
    StreamLink* parent = nullptr;
    /// The parent keeps the stripe at least until its first symbol is due.
    TimePoint data_deadline;
    /// For a segment: since when the parent has claimed symbols that this node lacks.
    TimePoint lead_time = kDistantPast;
  };

  void set_parent(TimePoint now, std::uint32_t stripe, StreamLink& link);
  bool is_first_offer(std::uint32_t stripe) const;
  void accept_offer(TimePoint now, std::uint32_t stripe, StreamLink& link);
  void check_route(TimePoint now, std::uint32_t stripe);
  /// Does nothing unless the stream has stalled.
  void request_retry(TimePoint now);
  /// Requests what the node lacks of the stripes.
  void reset_subscriptions(StripeMask stripes);
  bool is_kept_under_overload(TimePoint now, std::uint32_t stripe) const;
  bool is_kept_under_saturation(TimePoint now, std::uint32_t stripe) const;
  /// Returns how many more of the stripe's requested symbols the peer claims to hold.
  std::uint32_t get_lead(const StreamLink& link, std::uint32_t stripe) const;
  bool is_below_stripe_quota(const StreamLink& link) const;
  void move_stripe_to_holder(TimePoint now);
  /// Returns whether a stripe has moved.
  bool switch_best_stripe(TimePoint now, StripeMask candidates);

  // parent_selector_segments.cpp
  void accept_segment_offer(TimePoint now, std::uint32_t stripe, StreamLink& link);
  void handle_segment_tick(TimePoint now);
  /// Returns for how long the stripe's parent has had requested symbols and has sent none of any
  /// segment.
  Duration get_withheld_duration(TimePoint now, std::uint32_t stripe) const;
  void check_segment_route(TimePoint now, std::uint32_t stripe);
  /// Returns by how much the stripe has exceeded its timeout. It keeps its parent unless that is
  /// positive.
  Duration get_lateness(TimePoint now, std::uint32_t stripe) const;
  void move_late_stripe(TimePoint now, std::uint32_t stripe);

  StreamState& state_;
  const DemandTracker& demand_;
  StripeMask routed_ = 0;
  /// Routed stripes whose parent has missed its deadline. They accept offers again.
  StripeMask overdue_ = 0;
  /// The stripes that still have their precomputed parent.
  StripeMask precomputed_ = 0;
  std::array<Route, kMaxStripeCount> routes_;
  /// The ends are the DemandTracker's.
  std::array<Subscription, kSubstreamCount> subscriptions_;
  std::uint32_t retry_count_ = 0;
  TimePoint retry_time_ = kDistantPast;
};

}  // namespace blockrelay
