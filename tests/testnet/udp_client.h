// A plain UDP socket that acts as a node behind the link emulator.
#pragma once

#include <arpa/inet.h>
#include <poll.h>

#include "testnet/emulator/gateway_socket.h"
#include "testnet/emulator/link_emulator.h"

namespace blockrelay::testnet {

class UdpClient {
 public:
  /// Accepts only packets whose source address is the one at which node reaches peer.
  UdpClient(const LinkEmulator& emulator, NodeIndex node, NodeIndex peer)
      : socket_(check_errno(socket(AF_INET, SOCK_DGRAM, 0), "socket")) {
    set_option(SOL_SOCKET, SO_RCVBUF, 4 << 20);
    const sockaddr local = create_address(node, 0);
    const sockaddr remote = create_address(peer, emulator.get_gateway_port(node));
    check_errno(bind(socket_.get(), &local, sizeof(local)), "bind");
    check_errno(connect(socket_.get(), &remote, sizeof(remote)), "connect");
  }

  void set_option(int level, int name, int value) {
    check_errno(setsockopt(socket_.get(), level, name, &value, sizeof(value)), "setsockopt");
  }

  void send_packet(ByteSpan payload) {
    check_errno(send(socket_.get(), payload.data(), payload.size(), 0), "send");
  }

  std::optional<Bytes> receive_packet(Duration timeout) {
    pollfd entry{.fd = socket_.get(), .events = POLLIN};
    if (poll(&entry, 1, timeout / 1ms) != 1) return std::nullopt;
    Bytes payload(2'000);
    payload.resize(check_errno(recv(socket_.get(), payload.data(), payload.size(), 0), "recv"));
    return payload;
  }

 private:
  static sockaddr create_address(NodeIndex node, std::uint16_t port) {
    return std::bit_cast<sockaddr>(
        sockaddr_in{AF_INET, htons(port), {inet_addr(get_node_host(node).c_str())}});
  }

  UniqueDescriptor socket_;
};

}  // namespace blockrelay::testnet
