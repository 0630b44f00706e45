// IPv4 and IPv6 socket addresses in one representation.
#pragma once

#include <sys/socket.h>

#include "peers/ip_address.h"
#include "peers/peer_address.h"

namespace blockrelay {

/// Has 16 bits, so that a SocketAddress has no padding.
enum class IpProtocol : std::uint16_t { kUdp, kTcp };

struct SocketAddress {
  IpAddress ip_address{};
  std::uint16_t port = 0;
  /// Distinguishes a peer's two addresses. Sockets ignore it.
  IpProtocol protocol = IpProtocol::kUdp;

  bool is_tcp() const { return protocol == IpProtocol::kTcp; }
  auto operator<=>(const SocketAddress&) const = default;
};

/// Both ends of a flow.
struct NetworkPath {
  SocketAddress remote_address;
  /// A reply must leave from the address that the peer used, which on a host with several addresses
  /// may not be the kernel's choice. All zeros lets the kernel choose.
  IpAddress local_ip_address{};
  /// The local port is a temporary one instead of the listening port.
  bool has_temporary_port = false;

  bool operator==(const NetworkPath&) const = default;
};

/// The offset of an IPv4 address within its IPv4-mapped form.
constexpr std::size_t kMappedIpv4Offset = 12;

bool has_ipv4_address(const SocketAddress& address);
std::string format_socket_address(const SocketAddress& address);

SocketAddress from_native_address(const sockaddr& native_address);
/// Returns the size written.
socklen_t to_native_address(const SocketAddress& address, int family, sockaddr_storage& output);

/// Returns at least one address of family, which may be AF_UNSPEC, or throws InputError. Blocks if
/// the host is a DNS name.
std::vector<SocketAddress> resolve_host(const HostPort& host_port, int family = AF_UNSPEC);

}  // namespace blockrelay
