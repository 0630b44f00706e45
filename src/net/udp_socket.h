// A UDP socket that sends and receives in batches, with segmentation offload.
#pragma once

#include <functional>

#include "base/clock.h"
#include "base/logger.h"
#include "base/page_buffer.h"
#include "net/socket.h"

namespace blockrelay {

/// 1,280 B, the minimum IPv6 MTU, less the IPv6 and UDP headers.
constexpr std::size_t kMaxUdpPayloadBytes = 1'232;

/// No function blocks. Thread safety: one thread.
class BatchedUdpSocket {
 public:
  /// arrival_time is the kernel's timestamp. The handler may call queue_datagram.
  using DatagramHandler =
      std::function<void(TimePoint arrival_time, const NetworkPath& path, ByteSpan datagram)>;

  /// Throws std::system_error.
  BatchedUdpSocket(const SocketAddress& address, Logger& logger);

  int get_descriptor() const { return socket_.get(); }
  SocketAddress get_local_address() const { return get_bound_address(socket_); }
  bool can_send_to(const SocketAddress& address) const {
    return family_ == AF_INET6 || has_ipv4_address(address);
  }

  /// Makes one system call, and returns whether further datagrams may be waiting.
  bool receive_datagrams(const DatagramHandler& handle_datagram);
  /// Copies datagram, and flushes if the queue is full.
  /// Precondition: 0 < datagram.size() <= kMaxUdpPayloadBytes, and can_send_to the remote address.
  void queue_datagram(const NetworkPath& path, ByteSpan datagram);
  /// Preserves the order within each path. A datagram that the kernel refuses counts as lost.
  void flush_datagrams();

  /// Returns the number of packets that the kernel dropped because the receive buffer was full.
  std::uint64_t get_drop_count() const;
  std::uint64_t get_send_error_count() const { return send_error_count_; }

 private:
  /// Keeps one segmented message below the 65,507 B limit of a UDP payload.
  static constexpr std::size_t kMaxQueuedCount = 48;

  /// Datagrams of one path that the kernel segments: only the last may be shorter than the first.
  struct SegmentGroup {
    NetworkPath path;
    std::vector<iovec> segments;
  };

  SegmentGroup& select_group(const NetworkPath& path, std::size_t datagram_bytes);
  /// Sends the segments separately if the route cannot segment, and otherwise counts them as lost.
  void handle_send_error(const NetworkPath& path, msghdr message, int error);

  Logger& logger_;
  UniqueDescriptor socket_;
  int family_;
  PageBuffer receive_buffer_;
  PageBuffer send_buffer_{kMaxQueuedCount * kMaxUdpPayloadBytes};
  std::array<SegmentGroup, kMaxQueuedCount> groups_;
  std::size_t group_count_ = 0;
  std::size_t queued_count_ = 0;
  std::uint64_t send_error_count_ = 0;
};

}  // namespace blockrelay
