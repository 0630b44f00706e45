// The faulty behaviors, for processes and for simulated nodes.
#pragma once

#include <atomic>

#include "testnet/driver/cluster.h"
#include "transport/transport.h"

namespace blockrelay::testnet {

/// Depending on behavior, inverts the last byte of every symbol and of every message with block
/// data, or discards them, applies ClaimForger and RequestFlooder, and counts each action in
/// action_count. The references must outlive the result.
std::unique_ptr<Transport> create_faulty_transport(std::unique_ptr<Transport> inner,
                                                   const std::atomic<NodeBehavior>& behavior,
                                                   std::atomic<std::uint64_t>& action_count);

}  // namespace blockrelay::testnet
