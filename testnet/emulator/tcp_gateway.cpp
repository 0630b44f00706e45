#include "testnet/emulator/tcp_gateway.h"

#include <poll.h>

#include <cstring>

namespace blockrelay::testnet {
namespace {

IpAddress to_ip_address(in_addr address) { return make_ipv4_address(ntohl(address.s_addr)); }

}  // namespace

TcpGateway::TcpGateway(const NatModel& nats, SharedPort& shared_port)
    : nats_(nats),
      listener_(
          check_errno(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket")) {
  bind_shared_port(listener_, /*is_tcp=*/true, shared_port);
}

void TcpGateway::receive_packets(std::size_t node_count, PayloadPool::Cache& payloads,
                                 std::vector<Packet>& packets) {
  std::vector<pollfd> requests{{listener_.get(), POLLIN}};
  for (auto& [key, stream] : streams_) {
    stream.flush_datagrams();
    requests.push_back({stream.get_descriptor(), POLLIN});
  }
  if (poll(requests.data(), requests.size(), /*timeout=*/0) <= 0) return;
  const TimePoint now = std::chrono::steady_clock::now();
  auto entry = streams_.begin();
  for (const pollfd& request : std::span(requests).subspan(1)) {
    const auto append_packet = [&](ByteSpan payload) {
      const auto [source, destination] = entry->first;
      packets.push_back({now, source, destination.node, payloads.copy_payload(payload), 0,
                         static_cast<std::uint8_t>(destination.port), NatModel::kDefaultTtl,
                         /*is_tcp=*/true});
    };
    const bool is_open =
        request.revents == 0 || entry->second.receive_datagrams([&](auto datagrams) {
          std::ranges::for_each(datagrams, append_packet);
        });
    if (!is_open) append_packet({});
    entry = is_open ? std::next(entry) : streams_.erase(entry);
  }
  if (requests.front().revents == 0) return;
  sockaddr_in source_address{};
  socklen_t address_bytes = sizeof source_address;
  UniqueDescriptor socket(accept4(listener_.get(), reinterpret_cast<sockaddr*>(&source_address),
                                  &address_bytes, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (socket.get() < 0) return;
  in_addr destination_address;
  std::memcpy(&destination_address, &get_bound_address(socket).ip_address[kMappedIpv4Offset],
              sizeof destination_address);
  const std::pair key(to_node_port(source_address.sin_addr).node,
                      to_node_port(destination_address));
  if (key.first >= node_count || key.second.node >= node_count) return;
  streams_.erase(key);
  streams_.emplace(key, std::move(socket));
}

void TcpGateway::send_packet(const Packet& packet, std::uint16_t node_port) {
  const std::pair key(packet.destination, NodePort{packet.source, packet.source_port});
  if (packet.payload.empty()) {
    streams_.erase(key);
    return;
  }
  if (!streams_.contains(key)) {
    streams_.emplace(key, connect_tcp_socket(to_ip_address(to_public_address(nats_, key.second)),
                                             {to_ip_address(to_address(key.first)), node_port}));
  }
  RecordStream& stream = streams_.at(key);
  const MutableByteSpan buffer = stream.allocate_datagram(packet.payload.size());
  std::copy_n(packet.payload.data(), buffer.size(), buffer.data());
  stream.flush_datagrams();
}

}  // namespace blockrelay::testnet
