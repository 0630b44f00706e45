// The part of the life cycle in which the ledger tells the nodes its decisions.
#pragma once

#include "testnet/simulator/simulated_ledger.h"

namespace blockrelay::testnet {

/// simulate_decisions uses at most this many of the plan's blocks.
constexpr std::size_t kMaxDecisionPublishCount = 14;

/// Undoes a prune, and then in a random order fails over, reorganises, rejects a branch, and undoes
/// a rejection with an import. Between these it finalizes, with retention on some nodes. A power
/// loss may interrupt or follow each decision. Every node must have delivered the ledger's chain.
void simulate_decisions(SimulatedLedger& ledger);

}  // namespace blockrelay::testnet
