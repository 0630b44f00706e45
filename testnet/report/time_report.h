// The parts of report.json that show where a block's time goes.
#pragma once

#include "testnet/report/json.h"
#include "testnet/report/statistics.h"

namespace blockrelay::testnet {

/// Returns the block's fields phases, usage, last_nodes, full_downlinks and received_bytes_ratio.
Json report_block_time(const Plan& plan, const RunRecord& record, BlockOrdinal block,
                       const BlockCoverage& coverage);

/// Returns t95 for each class that has an eligible node. A node may be in several classes.
Json report_t95_by_class(const Plan& plan, const RunRecord& record, BlockOrdinal block,
                         const BlockCoverage& coverage);

}  // namespace blockrelay::testnet
