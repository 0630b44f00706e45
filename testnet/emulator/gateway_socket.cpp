#include "testnet/emulator/gateway_socket.h"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>

#include "net/control_message.h"
#include "net/socket.h"
#include "testnet/emulator/posix_clock.h"

namespace blockrelay::testnet {
namespace {

constexpr std::uint32_t kFirstNodeAddress = 0x7f4d0001;  // 127.77.0.1
constexpr int kRequestedBufferBytes = 16 << 20;
/// Messages per system call.
constexpr std::size_t kBatchSize = 32;
/// With GRO, a message holds all segments that a node sent in one call.
constexpr std::size_t kMaxReceivedBytes = 1 << 16;
/// Linux limits a GSO message to 64 segments and to the size of one IP packet.
constexpr std::size_t kMaxSegmentCount = 64;
constexpr std::size_t kMaxSegmentedBytes = 60'000;

struct MessageStorage {
  sockaddr_in address;
  alignas(cmsghdr) std::array<char, 128> control;
};

NodeIndex to_node_index(in_addr address) { return ntohl(address.s_addr) - kFirstNodeAddress; }

std::string format_host(in_addr address) {
  std::array<char, INET_ADDRSTRLEN> text;
  return inet_ntop(AF_INET, &address, text.data(), text.size());
}

msghdr create_message(MessageStorage& storage, std::span<iovec> vectors) {
  return {.msg_name = &storage.address,
          .msg_namelen = sizeof(storage.address),
          .msg_iov = vectors.data(),
          .msg_iovlen = vectors.size(),
          .msg_control = storage.control.data()};
}

/// Returns what converts a kernel timestamp, which is wall-clock time, to monotonic time.
Duration measure_clock_offset() {
  while (true) {
    const TimePoint before = std::chrono::steady_clock::now();
    const Duration wall_time = std::chrono::system_clock::now().time_since_epoch();
    // A preemption between the reads would shift the timestamps.
    if (std::chrono::steady_clock::now() - before < 20us)
      return before.time_since_epoch() - wall_time;
  }
}

void append_segments(mmsghdr& message, Duration clock_offset,
                     std::span<std::atomic<std::uint16_t>> node_ports, PayloadPool::Cache& payloads,
                     std::vector<Packet>& packets) {
  msghdr& header = message.msg_hdr;
  const auto& source_address = *static_cast<const sockaddr_in*>(header.msg_name);
  const NodeIndex source = to_node_index(source_address.sin_addr);
  const auto [destination, destination_port, is_tcp] =
      to_node_port(find_control_message<in_pktinfo>(header, IPPROTO_IP, IP_PKTINFO)
                       .value_or(in_pktinfo{})
                       .ipi_addr);
  if (source >= node_ports.size() || destination >= node_ports.size()) return;
  const std::uint16_t port = ntohs(source_address.sin_port);
  if (node_ports[source] == 0) node_ports[source] = port;
  if (node_ports[source] != port) return;

  const TimePoint time(
      to_duration(find_control_message<timespec>(header, SOL_SOCKET, SCM_TIMESTAMPNS)
                      .value_or(timespec{})) +
      clock_offset);
  const std::size_t segment_bytes = find_control_message<int>(header, SOL_UDP, UDP_GRO).value_or(0);
  const std::uint8_t ttl = find_control_message<int>(header, IPPROTO_IP, IP_TTL).value_or(0);
  ByteSpan data(static_cast<const std::uint8_t*>(header.msg_iov->iov_base), message.msg_len);
  do {
    const std::size_t size =
        segment_bytes == 0 ? data.size() : std::min(segment_bytes, data.size());
    packets.push_back({time, source, destination, payloads.copy_payload(data.first(size)), 0,
                       static_cast<std::uint8_t>(destination_port), ttl, is_tcp});
    data = data.subspan(size);
  } while (!data.empty());
}

/// Returns how many packets at the start of packets form one GSO message.
std::size_t count_segments(std::span<const Packet> packets) {
  const Packet& first = packets.front();
  if (first.payload.empty()) return 1;
  const std::size_t max_count =
      std::min({packets.size(), kMaxSegmentCount, kMaxSegmentedBytes / first.payload.size()});
  std::size_t count = 1;
  while (count < max_count && packets[count].source == first.source &&
         packets[count].source_port == first.source_port &&
         packets[count].destination == first.destination && !packets[count].payload.empty() &&
         packets[count].payload.size() <= first.payload.size()) {
    // Only the last segment may be shorter.
    if (packets[count++].payload.size() < first.payload.size()) break;
  }
  return count;
}

void send_messages(const UniqueDescriptor& socket, std::span<mmsghdr> messages) {
  while (!messages.empty()) {
    const int count =
        TEMP_FAILURE_RETRY(sendmmsg(socket.get(), messages.data(), messages.size(), 0));
    messages = messages.subspan(check_errno(count, "sendmmsg"));
  }
}

/// Returns the bound port.
std::uint16_t bind_any_address(const UniqueDescriptor& socket, std::uint16_t port) {
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  check_errno(bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
              "bind");
  return get_bound_address(socket).port;
}

}  // namespace

in_addr to_address(NodeIndex node) { return {htonl(kFirstNodeAddress + node)}; }

in_addr to_public_address(const NatModel& nats, NodePort node_port) {
  return {htonl(nats.get_public_address(
      node_port.node, (node_port.node + 1) * kEmulatedPortCount + node_port.port))};
}

NodePort to_node_port(in_addr address) {
  const std::uint32_t value = ntohl(address.s_addr);
  if (value - kFirstPublicAddress >= kPublicSubnetCount << 16) return {to_node_index(address)};
  return {value % 65'536 / kEmulatedPortCount - 1,
          static_cast<std::uint16_t>(value % kEmulatedPortCount)};
}

std::string get_node_host(NodeIndex node) { return format_host(to_address(node)); }

std::string get_public_host(const NatModel& nats, NodeIndex node) {
  return format_host(to_public_address(nats, {node}));
}

void bind_shared_port(const UniqueDescriptor& socket, bool is_tcp, SharedPort& shared_port) {
  set_socket_option(socket, SOL_SOCKET, SO_REUSEPORT, 1);
  shared_port.port = bind_any_address(socket, shared_port.port);
  if (is_tcp) check_errno(listen(socket.get(), SOMAXCONN), "listen");
  std::array<sock_filter, 5> instructions{
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS,
                static_cast<std::uint32_t>(SKF_NET_OFF + offsetof(iphdr, saddr))),
       BPF_STMT(BPF_ALU | BPF_SUB | BPF_K, kFirstNodeAddress),
       BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, shared_port.socket_count),
       BPF_STMT(BPF_ALU | BPF_DIV | BPF_K, shared_port.node_count), BPF_STMT(BPF_RET | BPF_A, 0)}};
  set_socket_option(socket, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF,
                    sock_fprog{instructions.size(), instructions.data()});
}

GatewaySocket::GatewaySocket(const NatModel* nats, SharedPort& shared_port)
    : nats_(nats), socket_(check_errno(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket")) {
  set_socket_option(socket_, SOL_SOCKET, SO_BINDTODEVICE, "lo");
  set_socket_option(socket_, SOL_SOCKET, SO_RCVBUF, kRequestedBufferBytes);
  set_socket_option(socket_, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set_socket_option(socket_, IPPROTO_IP, IP_PKTINFO, 1);
  if (nats) set_socket_option(socket_, IPPROTO_IP, IP_RECVTTL, 1);
  // Packets that are never fragmented need no IP ID, which costs a hash and a shared counter.
  set_socket_option(socket_, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  set_socket_option(socket_, SOL_UDP, UDP_GRO, 1);
  if (nats) bind_shared_port(socket_, /*is_tcp=*/false, shared_port);
  port_ = nats ? shared_port.port : bind_any_address(socket_, /*port=*/0);
}

std::size_t GatewaySocket::get_receive_buffer_bytes() const {
  int bytes = 0;
  socklen_t size = sizeof(bytes);
  check_errno(getsockopt(socket_.get(), SOL_SOCKET, SO_RCVBUF, &bytes, &size), "getsockopt");
  return bytes;
}

void GatewaySocket::receive_packets(std::span<std::atomic<std::uint16_t>> node_ports,
                                    PayloadPool::Cache& payloads, std::vector<Packet>& packets) {
  thread_local Bytes buffer(kBatchSize * kMaxReceivedBytes);
  std::array<MessageStorage, kBatchSize> storage;
  std::array<iovec, kBatchSize> vectors;
  std::array<mmsghdr, kBatchSize> messages;
  const Duration clock_offset = measure_clock_offset();
  for (int count = kBatchSize; count == kBatchSize;) {
    for (std::size_t index = 0; index < kBatchSize; ++index) {
      vectors[index] = {&buffer[index * kMaxReceivedBytes], kMaxReceivedBytes};
      messages[index].msg_hdr = create_message(storage[index], {&vectors[index], 1});
      messages[index].msg_hdr.msg_controllen = storage[index].control.size();
    }
    count = recvmmsg(socket_.get(), messages.data(), kBatchSize, MSG_DONTWAIT, nullptr);
    if (count < 0 && errno == EAGAIN) return;
    for (mmsghdr& message : std::span(messages).first(check_errno(count, "recvmmsg"))) {
      append_segments(message, clock_offset, node_ports, payloads, packets);
    }
  }
}

void GatewaySocket::send_packets(std::span<const std::atomic<std::uint16_t>> node_ports,
                                 std::span<Packet> packets) {
  std::vector<iovec> vectors;
  vectors.reserve(packets.size());
  for (Packet& packet : packets) vectors.push_back({packet.payload.data(), packet.payload.size()});
  std::array<MessageStorage, kBatchSize> storage;
  std::array<mmsghdr, kBatchSize> messages;
  std::size_t message_count = 0;
  for (std::size_t index = 0, segment_count = 0; index < packets.size(); index += segment_count) {
    segment_count = count_segments(packets.subspan(index));
    const Packet& packet = packets[index];
    const std::uint16_t port = node_ports[packet.destination];
    if (port == 0) continue;
    storage[message_count] = {.address = {AF_INET, htons(port), to_address(packet.destination)}};
    msghdr& header = messages[message_count].msg_hdr;
    header = create_message(storage[message_count], {&vectors[index], segment_count});
    append_control_message(
        header, IPPROTO_IP, IP_PKTINFO,
        in_pktinfo{.ipi_spec_dst =
                       nats_ ? to_public_address(*nats_, {packet.source, packet.source_port})
                             : to_address(packet.source)});
    if (segment_count > 1) {
      append_control_message<std::uint16_t>(header, SOL_UDP, UDP_SEGMENT, packet.payload.size());
    }
    if (++message_count < kBatchSize) continue;
    send_messages(socket_, messages);
    message_count = 0;
  }
  send_messages(socket_, std::span(messages).first(message_count));
}

}  // namespace blockrelay::testnet
