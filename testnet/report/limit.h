// The capacity-aware estimate of a block's least t95. docs/limit.md has the definition.
//
// The inputs are the plan, the pools' misses and the fault schedule. No measurement of the relay
// enters it, because a slower relay would then raise its own limit.
#pragma once

#include "testnet/report/run_record.h"

namespace blockrelay::testnet {

/// The cost of a fault during a block, and a third of the fixed cost of a recovery.
constexpr double kFaultRoundTripMs = 250;

/// Returns limit_ms for each BlockOrdinal: NaN for a block that is unpublished or has no eligible
/// node, and infinity if more than 5% of its eligible nodes have no path from the producer.
/// Complexity: one shortest-path search per block, and a pass over the nodes per competitor.
std::vector<double> compute_limits_ms(const Plan& plan, const RunRecord& record);

}  // namespace blockrelay::testnet
