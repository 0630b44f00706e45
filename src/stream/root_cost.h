// Which peer a producer prefers as a stripe's root, in precomputed trees and during a stream.
#pragma once

#include <algorithm>

#include "stream/parameters.h"

namespace blockrelay {

/// Returns the cost of one more stripe at a peer that is the root of stripe_count stripes.
/// relative_uplink is a claim, so it can lose the peer stripes but wins it no more than 1 does.
inline double get_root_cost_ms(double latency_ms, int stripe_count, double relative_uplink) {
  return latency_ms + (stripe_count + 1) * kStripeCostMs / std::min(relative_uplink, 1.0);
}

}  // namespace blockrelay
