// When a node takes transactions from its peers' pools, and from which.
#pragma once

#include "stream/demand_tracker.h"

namespace blockrelay {

/// Returns no link unless the node needs far more of the block than its peers. Rationale: the
/// stream carries the typical need, and the peers' pools reduce any other to it.
/// - A nearly empty pool does not wait for its match, unless a competitor will supply the block.
/// - The producer is no source, because its uplink limits the stream.
LinkSet find_pool_sources(const StreamState& state, const DemandTracker& demand);

}  // namespace blockrelay
