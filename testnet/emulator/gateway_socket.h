// The UDP socket through which a group of nodes exchanges all its packets with the emulator.
#pragma once

#include <netinet/in.h>

#include <span>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "testnet/emulator/payload_pool.h"
#include "testnet/network/network_model.h"

namespace blockrelay::testnet {

/// Returns the loopback address that identifies node, such as "127.77.0.1".
std::string get_node_host(NodeIndex node);

/// All nodes use one gateway port, so the low 16 bits of a public address hold the node's index and
/// its NodePort::port instead.
constexpr std::uint16_t kEmulatedPortCount = 64;
constexpr std::size_t kMaxEmulatedNatCount = 1'024 - 2;
std::string get_public_host(const NatModel& nats, NodeIndex node);
in_addr to_address(NodeIndex node);
in_addr to_public_address(const NatModel& nats, NodePort node_port);
/// Takes the result of either function.
NodePort to_node_port(in_addr address);

struct Packet {
  /// When the packet reaches its next stage: the uplink, the downlink or the destination.
  TimePoint time;
  NodeIndex source = 0;
  NodeIndex destination = 0;
  Bytes payload;
  /// Used only with NATs.
  std::uint8_t source_port = 0, destination_port = 0, ttl = 0;
  bool is_tcp = false;
};

/// Nodes with NATs pass addresses on, so the sockets of all threads must have one port.
struct SharedPort {
  /// 0 until the first socket is bound.
  std::uint16_t port = 0;
  std::uint32_t socket_count = 1, node_count = 1;
};

/// Binds socket to the port on every address, and lets a TCP socket listen. The i-th socket of each
/// protocol gets the input from the i-th of socket_count equal ranges of nodes.
void bind_shared_port(const UniqueDescriptor& socket, bool is_tcp, SharedPort& shared_port);

/// One port on every address of the loopback interface, and on no other interface. A node reaches a
/// peer at the peer's host and this port, and receives that peer's packets from the same address.
/// Thread safety: get_port may be called concurrently with any method.
class GatewaySocket {
 public:
  /// With nats, which must outlive this object, a peer has its public address instead, and the
  /// socket uses shared_port.
  GatewaySocket(const NatModel* nats, SharedPort& shared_port);

  std::uint16_t get_port() const { return port_; }
  int get_descriptor() const { return socket_.get(); }
  /// Returns what net.core.rmem_max has allowed.
  std::size_t get_receive_buffer_bytes() const;

  /// Appends the pending packets, each with the time at which its source sent it. node_ports has
  /// one element per node, which receives its source's port if it is 0. Ignores packets from other
  /// ports, and from or to other hosts.
  void receive_packets(std::span<std::atomic<std::uint16_t>> node_ports,
                       PayloadPool::Cache& payloads, std::vector<Packet>& packets);
  /// Adjacent packets of one size and path share one pass through the kernel. Drops packets to a
  /// node whose port is still 0.
  void send_packets(std::span<const std::atomic<std::uint16_t>> node_ports,
                    std::span<Packet> packets);

 private:
  const NatModel* nats_;
  UniqueDescriptor socket_;
  std::uint16_t port_ = 0;
};

}  // namespace blockrelay::testnet
