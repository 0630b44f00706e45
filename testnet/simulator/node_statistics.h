// Converts what the engine reports to what a process would answer at /v1/diagnostics.
#pragma once

#include "engine/engine.h"
#include "testnet/report/observations.h"

namespace blockrelay::testnet {

BlockTrace make_block_trace(const BlockSummary& summary);
void copy_node_counters(const Engine& engine, const Transport& transport,
                        NodeStatistics& statistics);

}  // namespace blockrelay::testnet
