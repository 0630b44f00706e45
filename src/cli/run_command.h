// `blockrelay run`.
#pragma once

#include "node/config.h"
#include "node/extensions.h"

namespace blockrelay {

/// Runs a node and its API until SIGINT or SIGTERM.
void run_node_until_signal(const NodeConfig& config, const NodeExtensions& extensions);

}  // namespace blockrelay
