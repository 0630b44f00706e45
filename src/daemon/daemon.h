// `blockrelay run`.
#pragma once

#include "daemon/config.h"
#include "runtime/extensions.h"

namespace blockrelay {

/// Runs a node and its API until SIGINT or SIGTERM.
void run_node_until_signal(NodeConfig config, const NodeExtensions& extensions);

}  // namespace blockrelay
