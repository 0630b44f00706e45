#include "net/socket.h"

#include <fmt/core.h>
#include <netinet/in.h>

namespace blockrelay {

UniqueDescriptor bind_socket(std::string_view field_name, const SocketAddress& address, int type) {
  const std::string description =
      fmt::format("cannot bind {}={}", field_name, format_socket_address(address));
  const int family = has_ipv4_address(address) ? AF_INET : AF_INET6;
  UniqueDescriptor socket(check_errno(::socket(family, type | SOCK_CLOEXEC, 0), description));
  if (family == AF_INET6) set_socket_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  // A restart must not wait for TIME_WAIT. For UDP, the option would let two nodes share a port.
  if (type == SOCK_STREAM) set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  sockaddr_storage native_address;
  const socklen_t address_bytes = to_native_address(address, family, native_address);
  check_errno(bind(socket.get(), reinterpret_cast<sockaddr*>(&native_address), address_bytes),
              description);
  return socket;
}

UniqueDescriptor listen_on_tcp_socket(std::string_view field_name, const SocketAddress& address) {
  UniqueDescriptor socket = bind_socket(field_name, address, SOCK_STREAM);
  const std::string description = fmt::format("cannot listen on {}", field_name);
  check_errno(listen(socket.get(), SOMAXCONN), description);
  return socket;
}

SocketAddress get_bound_address(const UniqueDescriptor& socket) {
  sockaddr_storage storage;
  socklen_t address_bytes = sizeof storage;
  auto* native_address = reinterpret_cast<sockaddr*>(&storage);
  check_errno(getsockname(socket.get(), native_address, &address_bytes), "getsockname");
  return from_native_address(*native_address);
}

}  // namespace blockrelay
