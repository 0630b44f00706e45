// From which peer a node pulls each stripe.
#pragma once

#include "stream/demand_tracker.h"

namespace blockrelay {

/// - A standing parent keeps its stripe unless the first symbol is overdue.
/// - Otherwise the first peer to offer or send a stripe becomes its parent. Rationale: a parent
///   holds symbols before its children, so the initial trees have no cycle.
/// - A stripe moves to a peer whose lead outweighs that peer's load and RTT. This one rule repairs
///   overload, withholding, crashes and cycles.
/// - A peer's claims win it kUnearnedStripeCount stripes, and none that is arriving. Each further
///   stripe is earned by delivered symbols.
/// - A node that receives nothing asks its parents to repeat what it lacks.
class ParentSelector {
 public:
  /// The arguments must outlive this object.
  ParentSelector(StreamState& state, const DemandTracker& demand)
      : state_(state), demand_(demand) {}

  /// delay is the expected time until the stripe's first symbol. It is negative if the parent
  /// claims a shorter path than the announcement took, and the stripe is then overdue at once.
  void set_standing_parent(TimePoint now, std::uint32_t stripe, StreamLink& link, Duration delay);
  void handle_offers(TimePoint now, StreamLink& link);
  /// Call for the first symbol of a stripe, which implies an offer.
  void handle_first_symbol(TimePoint now, StreamLink& link, std::uint32_t stripe);
  void handle_tick(TimePoint now);
  void remove_link(const StreamLink& link);

  /// Sets routed, subscribed, subscriptions and retry_count.
  void fill_status(const StreamLink& link, StreamStatus& status) const;

 private:
  struct Route {
    StreamLink* parent = nullptr;
    /// The parent keeps the stripe at least until its first symbol is due.
    TimePoint data_deadline;
    /// When the symbols that were left to the previous parent are due.
    TimePoint handover_deadline = kNoDeadline;
  };
  struct Request {
    /// The end is the DemandTracker's.
    Subscription subscription;
    /// The positions left to the previous parent. Those absent at the deadline are requested again.
    std::uint32_t handover_begin = 0, handover_end = 0;
  };

  void set_parent(TimePoint now, std::uint32_t stripe, StreamLink& link);
  void check_route(TimePoint now, std::uint32_t stripe);
  void request_retry(TimePoint now);
  /// Requests what the node lacks, except in_flight_count positions from the frontier on.
  void reset_subscription(std::uint32_t substream, std::uint32_t in_flight_count);
  std::uint32_t estimate_in_flight_count(TimePoint now, std::uint32_t substream) const;
  /// Returns how many more of the stripe's requested symbols the peer claims to hold.
  std::uint32_t get_lead(const StreamLink& link, std::uint32_t stripe) const;
  bool has_earned_another_stripe(const StreamLink& link) const;
  Duration get_switch_cost(const StreamLink& link) const;
  /// Returns whether a stripe has moved.
  bool switch_best_stripe(TimePoint now, StripeMask candidates);

  StreamState& state_;
  const DemandTracker& demand_;
  StripeMask routed_ = 0;
  /// Routed stripes whose parent has missed its deadline. They accept offers again.
  StripeMask overdue_ = 0;
  /// The stripes that still have their standing parent.
  StripeMask standing_ = 0;
  std::array<Route, kMaxStripeCount> routes_;
  std::array<Request, kSubstreamCount> requests_;
  std::uint32_t retry_count_ = 0;
  TimePoint retry_time_ = kDistantPast;
};

}  // namespace blockrelay
