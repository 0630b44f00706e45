// The report's figures on a graph that the nodes have formed by discovery.
#pragma once

#include "testnet/report/json.h"
#include "testnet/report/run_record.h"

namespace blockrelay::testnet {

/// Returns a copy of plan whose topology has graph, unless that is empty.
Plan apply_graph(const Plan& plan, const PeerGraph& graph);

/// plan has the block's graph.
Json report_block_graph(const Plan& plan, const RunRecord& record, BlockOrdinal block);
Json report_discovery(const Plan& plan, const RunRecord& record);
/// Returns a row of the printed summary, or an empty string without discovery.
std::string format_discovery(const Json& report);

}  // namespace blockrelay::testnet
