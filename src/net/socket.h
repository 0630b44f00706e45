// Creation and configuration of sockets.
#pragma once

#include "base/file_descriptor.h"
#include "net/socket_address.h"

namespace blockrelay {

/// Returns a socket of type, such as SOCK_DGRAM, that is bound to address. An IPv6 socket also
/// carries IPv4. Throws a std::system_error that names field_name and address.
UniqueDescriptor bind_socket(std::string_view field_name, const SocketAddress& address, int type);
UniqueDescriptor listen_on_tcp_socket(std::string_view field_name, const SocketAddress& address);
SocketAddress get_bound_address(const UniqueDescriptor& socket);

/// For an option that only improves speed or accuracy, and that some kernels and emulators lack.
template <typename Value>
bool try_set_socket_option(const UniqueDescriptor& socket, int level, int option,
                           const Value& value) {
  return setsockopt(socket.get(), level, option, &value, sizeof value) == 0;
}

template <typename Value>
void set_socket_option(const UniqueDescriptor& socket, int level, int option, const Value& value) {
  check_errno(setsockopt(socket.get(), level, option, &value, sizeof value),
              "cannot set socket option " + std::to_string(option));
}

}  // namespace blockrelay
