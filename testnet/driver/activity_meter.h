// Samples what each node does while a block spreads.
#pragma once

#include "testnet/driver/run_context.h"

namespace blockrelay::testnet {

/// Fills the block's BlockRecord::activities for the local nodes, from now until the block has its
/// final_usage. A node's usage ends when it holds the block or 90% of the local nodes do, and the
/// producer's at the latter time. context must outlive the cluster's event loop.
void start_activity_measurement(RunContext& context, BlockOrdinal block);

}  // namespace blockrelay::testnet
