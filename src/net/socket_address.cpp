#include "net/socket_address.h"

#include <fmt/core.h>
#include <netdb.h>
#include <netinet/in.h>

#include <cstring>

#include "base/check.h"
#include "base/input_error.h"

namespace blockrelay {

bool has_ipv4_address(const SocketAddress& address) {
  const IpAddress prefix = make_ipv4_address(0);
  return std::memcmp(address.ip_address.data(), prefix.data(), kMappedIpv4Offset) == 0;
}

std::string format_socket_address(const SocketAddress& address) {
  return format_host_port(format_ip_address(address.ip_address), address.port) +
         (address.is_tcp() ? "/tcp" : "");
}

SocketAddress from_native_address(const sockaddr& native_address) {
  if (native_address.sa_family == AF_INET) {
    sockaddr_in ipv4;
    std::memcpy(&ipv4, &native_address, sizeof ipv4);
    return {make_ipv4_address(ntohl(ipv4.sin_addr.s_addr)), ntohs(ipv4.sin_port)};
  }
  sockaddr_in6 ipv6;
  std::memcpy(&ipv6, &native_address, sizeof ipv6);
  SocketAddress address{.port = ntohs(ipv6.sin6_port)};
  std::memcpy(address.ip_address.data(), &ipv6.sin6_addr, sizeof ipv6.sin6_addr);
  return address;
}

socklen_t to_native_address(const SocketAddress& address, int family, sockaddr_storage& output) {
  if (family == AF_INET) {
    BLOCKRELAY_DEBUG_CHECK(has_ipv4_address(address));
    sockaddr_in ipv4{.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&ipv4.sin_addr, &address.ip_address[kMappedIpv4Offset], sizeof ipv4.sin_addr);
    std::memcpy(&output, &ipv4, sizeof ipv4);
    return sizeof ipv4;
  }
  sockaddr_in6 ipv6{.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
  std::memcpy(&ipv6.sin6_addr, address.ip_address.data(), sizeof ipv6.sin6_addr);
  std::memcpy(&output, &ipv6, sizeof ipv6);
  return sizeof ipv6;
}

std::vector<SocketAddress> resolve_host(const HostPort& host_port, int family) {
  const addrinfo hints{.ai_family = family, .ai_socktype = SOCK_DGRAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(host_port.host.c_str(), nullptr, &hints, &entries)) {
    throw InputError(
        fmt::format("cannot resolve host={}: {}", quote_text(host_port.host), gai_strerror(error)));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(entries, freeaddrinfo);
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back({from_native_address(*entry->ai_addr).ip_address, host_port.port});
  }
  return addresses;
}

}  // namespace blockrelay
