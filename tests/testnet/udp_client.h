// A plain UDP socket that takes the place of a node behind the link emulator.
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
      : socket_(check_system_call("socket", socket(AF_INET, SOCK_DGRAM, 0))) {
    set_option(SOL_SOCKET, SO_RCVBUF, 4 << 20);
    const sockaddr local = create_address(node, 0);
    const sockaddr remote = create_address(peer, emulator.get_gateway_port(node));
    check_system_call("bind", bind(socket_.get(), &local, sizeof(local)));
    check_system_call("connect", connect(socket_.get(), &remote, sizeof(remote)));
  }

  void set_option(int level, int name, int value) {
    check_system_call("setsockopt", setsockopt(socket_.get(), level, name, &value, sizeof(value)));
  }

  void send_packet(ByteSpan payload) {
    check_system_call("send", send(socket_.get(), payload.data(), payload.size(), 0));
  }

  std::optional<Bytes> receive_packet(Duration timeout) {
    pollfd entry{.fd = socket_.get(), .events = POLLIN};
    if (poll(&entry, 1, timeout / 1ms) != 1) return std::nullopt;
    Bytes payload(2'000);
    payload.resize(
        check_system_call("recv", recv(socket_.get(), payload.data(), payload.size(), 0)));
    return payload;
  }

 private:
  static sockaddr create_address(NodeIndex node, std::uint16_t port) {
    return std::bit_cast<sockaddr>(
        sockaddr_in{AF_INET, htons(port), {inet_addr(get_node_host(node).c_str())}});
  }

  FileDescriptor socket_;
};

}  // namespace blockrelay::testnet
