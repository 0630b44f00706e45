// The parts of report.json that rest on the nodes' own statistics.
#pragma once

#include "testnet/report/json.h"
#include "testnet/report/statistics.h"

namespace blockrelay::testnet {

/// Returns the fields of a block: its stage times, and how many nodes needed no fetch.
Json report_block_diagnostics(const Plan& plan, const RunRecord& record, BlockOrdinal block,
                              const BlockCoverage& coverage);

/// Returns each node's rates, and in a small network also each link's nodes and RTT.
Json report_topology(const Plan& plan, const RunRecord& record);

/// Returns the fields of the summary.
Json report_node_diagnostics(const Plan& plan, const RunRecord& record);

}  // namespace blockrelay::testnet
