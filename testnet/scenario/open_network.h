// The scenario keys of topology = "discovery", and what the seed draws from them.
#pragma once

#include "testnet/scenario/plan.h"

namespace blockrelay::testnet {

class TableReader;

/// reader has the table [network], whose other keys network has received already.
void read_discovery_keys(TableReader& reader, NetworkSettings& network);
void read_churn_keys(TableReader& reader, Scenario& scenario);

/// Returns one element per node with discovery, and otherwise none. A node that is unreachable at
/// one percentage is also unreachable at every higher one.
std::vector<NatSettings> draw_nats(const Scenario& scenario);
/// Appends a fault for each node that stops, and sets plan.rebindings. Requires the rest of plan.
void plan_churn(Plan& plan);

}  // namespace blockrelay::testnet
