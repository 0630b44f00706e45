// The network namespace in which real nodes have public addresses.
#pragma once

namespace blockrelay::testnet {

/// Moves the process to a new namespace without any route to other hosts, in which the prefix of
/// the NatModel's addresses is local. Without root, it needs user namespaces, and the process must
/// have one thread. Throws std::system_error.
void enter_private_network();

}  // namespace blockrelay::testnet
