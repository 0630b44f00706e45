#include "net/udp_socket.h"

#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/udp.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/check.h"
#include "net/control_message.h"

namespace blockrelay {
namespace {

/// The kernel silently reduces this to net.core.rmem_max and net.core.wmem_max.
constexpr int kSocketBufferBytes = 4 << 20;
constexpr std::size_t kReceiveBatchCount = 16;
/// The largest result of receive offload.
constexpr std::size_t kReceiveSlotBytes = 64 << 10;
/// Timestamps use the wall clock. A greater age means that the clock was set.
constexpr Duration kMaxTimestampAge = 60s;

struct alignas(cmsghdr) ControlBuffer {
  std::uint8_t bytes[CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(in6_pktinfo)) +
                     CMSG_SPACE(sizeof(int))];
};

void append_source_address(msghdr& message, int family, const IpAddress& address) {
  if (family == AF_INET6) {
    append_control_message(message, IPPROTO_IPV6, IPV6_PKTINFO,
                           in6_pktinfo{.ipi6_addr = std::bit_cast<in6_addr>(address)});
    return;
  }
  in_pktinfo info{};
  std::memcpy(&info.ipi_spec_dst, &address[kMappedIpv4Offset], sizeof info.ipi_spec_dst);
  append_control_message(message, IPPROTO_IP, IP_PKTINFO, info);
}

struct ReceiveMetadata {
  Duration wall_clock_time{};
  IpAddress local_ip_address{};
  std::size_t segment_bytes = kReceiveSlotBytes;
};

ReceiveMetadata read_metadata(msghdr& message) {
  ReceiveMetadata metadata;
  if (const auto time = find_control_message<timespec>(message, SOL_SOCKET, SCM_TIMESTAMPNS)) {
    metadata.wall_clock_time = std::chrono::seconds(time->tv_sec) + Duration(time->tv_nsec);
  }
  if (const auto segment_bytes = find_control_message<int>(message, SOL_UDP, UDP_GRO)) {
    metadata.segment_bytes = std::max(1, *segment_bytes);
  }
  if (const auto ipv4 = find_control_message<in_pktinfo>(message, IPPROTO_IP, IP_PKTINFO)) {
    metadata.local_ip_address = make_ipv4_address(ntohl(ipv4->ipi_addr.s_addr));
  } else if (const auto ipv6 =
                 find_control_message<in6_pktinfo>(message, IPPROTO_IPV6, IPV6_PKTINFO)) {
    metadata.local_ip_address = std::bit_cast<IpAddress>(ipv6->ipi6_addr);
  }
  return metadata;
}

}  // namespace

BatchedUdpSocket::BatchedUdpSocket(const SocketAddress& address, Logger& logger)
    : logger_(logger),
      socket_(bind_socket("listen", address, SOCK_DGRAM)),
      family_(has_ipv4_address(address) ? AF_INET : AF_INET6),
      receive_buffer_(kReceiveBatchCount * kReceiveSlotBytes) {
  try_set_socket_option(socket_, SOL_SOCKET, SO_RCVBUF, kSocketBufferBytes);
  try_set_socket_option(socket_, SOL_SOCKET, SO_SNDBUF, kSocketBufferBytes);
  try_set_socket_option(socket_, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  try_set_socket_option(socket_, SOL_UDP, UDP_GRO, 1);
  has_segmentation_ = try_set_socket_option(socket_, SOL_UDP, UDP_SEGMENT, 0);
  // Datagrams fit the minimum MTU, so ICMP messages that claim a smaller one are ignored.
  try_set_socket_option(socket_, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_OMIT);
  if (family_ == AF_INET6) {
    try_set_socket_option(socket_, IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_OMIT);
  }
  if (address.ip_address == IpAddress{}) {
    set_socket_option(socket_, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
  } else if (address.ip_address == make_ipv4_address(INADDR_ANY)) {
    set_socket_option(socket_, IPPROTO_IP, IP_PKTINFO, 1);
  }
}

bool BatchedUdpSocket::receive_datagrams(const DatagramHandler& handle_datagrams) {
  std::array<mmsghdr, kReceiveBatchCount> messages;
  std::array<iovec, kReceiveBatchCount> slots;
  std::array<sockaddr_storage, kReceiveBatchCount> sources;
  std::array<ControlBuffer, kReceiveBatchCount> controls;
  for (std::size_t index = 0; index < kReceiveBatchCount; ++index) {
    slots[index] = {receive_buffer_.data() + index * kReceiveSlotBytes, kReceiveSlotBytes};
    messages[index].msg_hdr = {.msg_name = &sources[index],
                               .msg_namelen = sizeof(sockaddr_storage),
                               .msg_iov = &slots[index],
                               .msg_iovlen = 1,
                               .msg_control = &controls[index],
                               .msg_controllen = sizeof(ControlBuffer)};
  }
  const int message_count =
      recvmmsg(socket_.get(), messages.data(), messages.size(), MSG_DONTWAIT, nullptr);
  const Duration wall_clock_now = std::chrono::system_clock::now().time_since_epoch();
  const TimePoint now = std::chrono::steady_clock::now();
  for (int index = 0; index < message_count; ++index) {
    const ReceiveMetadata metadata = read_metadata(messages[index].msg_hdr);
    const Duration age = wall_clock_now - metadata.wall_clock_time;
    const TimePoint arrival_time = age > 0s && age < kMaxTimestampAge ? now - age : now;
    const NetworkPath path{from_native_address(*reinterpret_cast<sockaddr*>(&sources[index])),
                           metadata.local_ip_address};
    MutableByteSpan payload(static_cast<std::uint8_t*>(slots[index].iov_base),
                            messages[index].msg_len);
    received_datagrams_.clear();
    while (!payload.empty()) {
      const auto datagram = payload.first(std::min(payload.size(), metadata.segment_bytes));
      if (datagram.size() <= kMaxUdpPayloadBytes) received_datagrams_.push_back(datagram);
      payload = payload.subspan(datagram.size());
    }
    handle_datagrams(arrival_time, path, received_datagrams_);
  }
  return message_count == kReceiveBatchCount;
}

BatchedUdpSocket::SegmentGroup& BatchedUdpSocket::select_group(const NetworkPath& path,
                                                               std::size_t datagram_bytes) {
  for (std::size_t index = group_count_; has_segmentation_ && index-- > sent_group_count_;) {
    SegmentGroup& group = groups_[index];
    if (group.path != path) continue;
    const std::size_t segment_bytes = group.segments.front().iov_len;
    if (group.segments.back().iov_len == segment_bytes && datagram_bytes <= segment_bytes) {
      return group;
    }
    break;
  }
  SegmentGroup& group = groups_[group_count_];
  group.path = path;
  group.segments.clear();
  group.segments.reserve(1);  // A failed allocation must not leave an empty group in the queue.
  ++group_count_;
  return group;
}

MutableByteSpan BatchedUdpSocket::allocate_datagram(const NetworkPath& path,
                                                    std::size_t byte_count) {
  BLOCKRELAY_CHECK(byte_count > 0 && byte_count <= kMaxUdpPayloadBytes);
  if (queued_count_ == kMaxQueuedCount) flush_datagrams();
  if (queued_count_ == kMaxQueuedCount) {
    report_lost_datagrams(path, 1, EAGAIN);
    return {};
  }
  std::uint8_t* slot = send_buffer_.data() + queued_count_++ * kMaxUdpPayloadBytes;
  select_group(path, byte_count).segments.push_back({slot, byte_count});
  return {slot, byte_count};
}

void BatchedUdpSocket::queue_datagram(const NetworkPath& path, ByteSpan datagram) {
  const MutableByteSpan slot = allocate_datagram(path, datagram.size());
  std::copy_n(datagram.data(), slot.size(), slot.data());
}

void BatchedUdpSocket::send_byte(const SocketAddress& address, std::uint8_t byte, int ttl) {
  if (!can_send_to(address)) return;
  iovec payload{&byte, sizeof byte};
  sockaddr_storage destination;
  ControlBuffer control;
  msghdr message{.msg_name = &destination,
                 .msg_namelen = to_native_address(address, family_, destination),
                 .msg_iov = &payload,
                 .msg_iovlen = 1,
                 .msg_control = &control};
  if (has_ipv4_address(address)) {
    append_control_message(message, IPPROTO_IP, IP_TTL, ttl);
  } else {
    append_control_message(message, IPPROTO_IPV6, IPV6_HOPLIMIT, ttl);
  }
  sendmsg(socket_.get(), &message, MSG_DONTWAIT);
}

void BatchedUdpSocket::flush_datagrams() {
  std::array<mmsghdr, kMaxQueuedCount> messages;
  std::array<sockaddr_storage, kMaxQueuedCount> destinations;
  std::array<ControlBuffer, kMaxQueuedCount> controls;
  for (std::size_t index = sent_group_count_; index < group_count_; ++index) {
    auto& [path, segments] = groups_[index];
    msghdr& message = messages[index].msg_hdr;
    message = {.msg_name = &destinations[index],
               .msg_namelen = to_native_address(path.remote_address, family_, destinations[index]),
               .msg_iov = segments.data(),
               .msg_iovlen = segments.size(),
               .msg_control = &controls[index]};
    if (path.local_ip_address != IpAddress{}) {
      append_source_address(message, family_, path.local_ip_address);
    }
    if (segments.size() > 1) {
      append_control_message(message, SOL_UDP, UDP_SEGMENT,
                             static_cast<std::uint16_t>(segments.front().iov_len));
    }
  }
  is_blocked_ = false;
  for (std::size_t& index = sent_group_count_; index < group_count_;) {
    const int sent_count =
        sendmmsg(socket_.get(), &messages[index], group_count_ - index, MSG_DONTWAIT);
    is_blocked_ =
        sent_count <= 0 && !handle_send_error(groups_[index], messages[index].msg_hdr, errno);
    if (is_blocked_) return;
    index += std::max(sent_count, 1);
  }
  group_count_ = sent_group_count_ = queued_count_ = 0;
}

bool BatchedUdpSocket::handle_send_error(SegmentGroup& group, msghdr message, int error) {
  if (error == EAGAIN) return false;
  auto& [path, segments] = group;
  // UDP_SEGMENT fails with EIO on a route without checksum offload, and with EMSGSIZE (EINVAL
  // before Linux 6.14) on an interface that would have to fragment the segments.
  if (segments.size() == 1 || (error != EIO && error != EMSGSIZE && error != EINVAL)) {
    report_lost_datagrams(path, segments.size(), error);
    return true;
  }
  message.msg_controllen -= CMSG_SPACE(sizeof(std::uint16_t));  // UDP_SEGMENT is the last value.
  message.msg_iovlen = 1;
  for (; !segments.empty(); segments.erase(segments.begin())) {
    if (sendmsg(socket_.get(), &message, MSG_DONTWAIT) >= 0) continue;
    if (errno == EAGAIN) return false;
    report_lost_datagrams(path, 1, errno);
  }
  return true;
}

void BatchedUdpSocket::report_lost_datagrams(const NetworkPath& path, std::size_t datagram_count,
                                             int error) {
  send_error_count_ += datagram_count;
  logger_.write_limited_log(LogSeverity::kWarning, "cannot send datagram",
                            {{"address", format_socket_address(path.remote_address)},
                             {"error", std::generic_category().message(error)}});
}

std::uint64_t BatchedUdpSocket::get_drop_count() const {
  std::array<std::uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t value_bytes = sizeof values;
  if (getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, values.data(), &value_bytes) < 0) return 0;
  return values[SK_MEMINFO_DROPS];
}

}  // namespace blockrelay
