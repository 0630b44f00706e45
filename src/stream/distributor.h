// To which peers a node offers and sends each stripe.
#pragma once

#include "stream/send_queue.h"

namespace blockrelay {

class Distributor {
 public:
  virtual ~Distributor() = default;
  /// Makes new offers, and appends the flows that should now run to flows.
  virtual void plan_flows(TimePoint now, std::size_t queued_symbol_count,
                          std::vector<Flow>& flows) = 0;
};

/// - A relay offers the stripes that it holds or has a parent for to the peers that lack one,
///   shortest path first, until the expected subscriptions fill its budget. Rationale: offers that
///   do not wait for symbols overlap the round trips of all hops.
/// - Near its root, a rare stripe follows the offer without waiting for the answer. Rationale: the
///   offer is almost sure to be accepted. Further away, most such symbols would be duplicates.
/// state must outlive the result.
std::unique_ptr<Distributor> create_relay_distributor(StreamState& state);

/// - The producer gives each stripe to one peer, its root, so that its uplink sends nothing twice.
/// - A stripe's share of the uplink follows the symbols that most peers confirm.
/// - A stripe gets a further root if it stops spreading, or if the uplink would be idle.
/// - While no symbol has reached any peer, each stripe returns to its first root.
/// - Of a segment it sends the typical need, and more only when no segment has such symbols left.
///   Rationale: the roots' limits are the highest of all nodes, including every wrong estimate.
/// state must outlive the result.
std::unique_ptr<Distributor> create_producer_distributor(StreamState& state);

}  // namespace blockrelay
