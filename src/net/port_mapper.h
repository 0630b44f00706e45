// A client of the Port Control Protocol (RFC 6887), which asks a NAT to forward the node's port.
#pragma once

#include <thread>

#include "base/logger.h"
#include "net/socket_address.h"

namespace blockrelay {

/// Starts a thread that requests the UDP and the TCP port of listen_address from the default IPv4
/// gateway, renews them each minute, and releases them when it is stopped. It logs each change of
/// the outcome. logger must outlive the result. A mapping also applies to outbound packets, so
/// peers observe its address without an advertisement.
std::jthread start_port_mapper(const SocketAddress& listen_address, Logger& logger);

}  // namespace blockrelay
