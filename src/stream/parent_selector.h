// From which peer a node pulls each stripe.
#pragma once

#include "stream/demand_tracker.h"

namespace blockrelay {

/// - The first peer to offer or send a stripe becomes its parent. Rationale: a parent holds symbols
///   before its children, so the initial trees have no cycle.
/// - A stripe moves to a peer whose lead outweighs that peer's load and RTT. This one rule repairs
///   overload, withholding, crashes and cycles.
class ParentSelector {
 public:
  /// The arguments must outlive this object.
  ParentSelector(StreamState& state, const DemandTracker& demand)
      : state_(state), demand_(demand) {}

  void handle_offers(TimePoint now, StreamLink& link, StripeMask offered);
  void handle_tick(TimePoint now);
  void remove_link(const StreamLink& link);

  /// Sets routed, subscribed and subscriptions.
  void fill_status(const StreamLink& link, StreamStatus& status) const;

 private:
  struct Route {
    StreamLink* parent = nullptr;
    /// The end is the DemandTracker's.
    Subscription subscription;
    /// The parent keeps the stripe at least until its first symbol is due.
    TimePoint data_deadline;
    /// The positions left to the previous parent. Those absent at the deadline are requested again.
    std::uint32_t handover_begin = 0, handover_end = 0;
    TimePoint handover_deadline = kNoDeadline;
  };

  void set_parent(TimePoint now, std::uint32_t stripe, StreamLink& link);
  /// Requests what the node lacks, except in_flight_count positions from the frontier on.
  void reset_subscription(std::uint32_t stripe, std::uint32_t in_flight_count);
  std::uint32_t estimate_in_flight_count(TimePoint now, std::uint32_t stripe) const;
  /// Returns how many more of the stripe's requested symbols the peer claims to hold.
  std::uint32_t get_lead(const StreamLink& link, std::uint32_t stripe) const;
  Duration get_switch_cost(const StreamLink& link) const;
  void switch_best_stripe(TimePoint now);

  StreamState& state_;
  const DemandTracker& demand_;
  StripeMask routed_ = 0;
  std::array<Route, kMaxStripeCount> routes_;
};

}  // namespace blockrelay
