// Passes fuzz input to code that reads a socket.
#pragma once

#include <sys/socket.h>

#include "base/file_descriptor.h"
#include "fuzz/fuzz_target.h"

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
  const ssize_t sent_bytes = send(sockets.output_socket.get(), input.data(), input.size(), 0);
  check_property(sent_bytes == std::ssize(input), "the input fits the socket's buffer");
  shutdown(sockets.output_socket.get(), SHUT_WR);
  return sockets;
}

}  // namespace blockrelay
