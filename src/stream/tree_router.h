// A node's position in the precomputed trees of one producer.
#pragma once

#include <random>

#include "stream/tree_message.h"
#include "transport/link_id.h"

namespace blockrelay {

/// What a node knows of one peer when it updates one producer's trees.
struct TreeNeighbor {
  LinkId link_id = 0;
  /// Half of the measured round trip.
  double latency_ms = 0;
  /// The peer's uplink as a multiple of the mean in its neighbourhood.
  double relative_uplink = 1;
  /// From the PeerHistory.
  double failure_score = 0;
  /// Not null.
  const TreeAdvertisement* advertisement = nullptr;
};

/// A distance-vector protocol with one tree per stripe.
/// - A node takes the parent with the least path latency plus a cost for that parent's load.
///   Rationale: shortest paths alone overload the nodes that have short links.
/// - Latencies and loads are claims, so a peer's failure score adds to its cost.
/// - The load cost is not passed on, and a node makes only some of its profitable moves in each
///   round. Rationale: all neighbours see the same load, and would otherwise oscillate together.
class TreeRouter {
 public:
  /// own_filter has this node's bits of a TreePath::node_filter. Returns true if a profitable move
  /// was postponed to a later call.
  bool select_parents(std::span<const TreeNeighbor> neighbors, std::uint32_t own_filter,
                      std::minstd_rand& random);
  /// For the producer: gives each stripe to one neighbor, its root. Returns the number of stripes
  /// whose root has changed.
  int select_roots(std::span<const TreeNeighbor> neighbors);

  /// Returns the stripes for which the link leads to the parent, or at the producer to the root.
  StripeMask get_selected_stripes(LinkId link_id) const;
  const std::array<TreePath, kMaxStripeCount>& get_paths() const { return paths_; }

 private:
  std::array<std::optional<LinkId>, kMaxStripeCount> selected_links_;
  std::array<TreePath, kMaxStripeCount> paths_;
  /// The consecutive calls in which only the node filters have left the stripe without a parent.
  std::array<std::uint8_t, kMaxStripeCount> blocked_counts_{};
};

}  // namespace blockrelay
