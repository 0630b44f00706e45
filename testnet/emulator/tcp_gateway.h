// The TCP connections through which nodes exchange records with the emulator.
#pragma once

#include <map>

#include "net/record_stream.h"
#include "testnet/emulator/gateway_socket.h"

namespace blockrelay::testnet {

/// Ends each connection of a node, so that the link model can delay its records like packets. A
/// packet without a payload stands for the end of its connection.
class TcpGateway {
 public:
  /// Listens at shared_port on every address, so it requires a private network namespace. nats must
  /// outlive this object.
  TcpGateway(const NatModel& nats, SharedPort& shared_port);

  /// Appends the pending records, and sends those that a full socket has left.
  void receive_packets(std::size_t node_count, PayloadPool::Cache& payloads,
                       std::vector<Packet>& packets);
  /// Connects to the destination at node_port if it has no connection with the source.
  void send_packet(const Packet& packet, std::uint16_t node_port);

 private:
  const NatModel& nats_;
  UniqueDescriptor listener_;
  /// By the node at the other end of the socket, and the peer that it stands for.
  std::map<std::pair<NodeIndex, NodePort>, RecordStream> streams_;
};

}  // namespace blockrelay::testnet
