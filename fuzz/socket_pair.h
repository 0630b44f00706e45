// Passes fuzz input to code that reads a socket.
#pragma once

#include <sys/socket.h>

#include "api/http_connection.h"
#include "base/input_error.h"

namespace blockrelay {

struct SocketPair {
  /// Yields the input, and then the end of the stream.
  UniqueDescriptor input_socket;
  /// Yields what is written to input_socket.
  UniqueDescriptor output_socket;
};

/// The sockets never block. Throws InputError if input might not fit their buffer.
inline SocketPair create_socket_pair(ByteSpan input) {
  check_range("input_bytes", input.size(), 0, 100'000);
  int descriptors[2];
  check_errno(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors), "socketpair");
  SocketPair sockets{UniqueDescriptor(descriptors[0]), UniqueDescriptor(descriptors[1])};
  create_client_connection(sockets.output_socket)->write_parts({input});
  shutdown(sockets.output_socket.get(), SHUT_WR);
  return sockets;
}

}  // namespace blockrelay
