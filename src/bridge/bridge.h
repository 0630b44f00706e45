// Relays the blocks of an unmodified node that has Bitcoin's RPC interface.
#pragma once

#include "bridge/bridge_options.h"

namespace blockrelay {

/// Starts the bridge's threads, which run until the process ends. If the node or the relay refuses
/// the credentials, prints that and exits with status 1.
[[noreturn]] void run_bridge(const BridgeOptions& options);

}  // namespace blockrelay
