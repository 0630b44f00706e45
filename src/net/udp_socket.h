// A UDP socket that sends and receives in batches, with segmentation offload.
#pragma once

#include <functional>

#include "base/clock.h"
#include "base/logger.h"
#include "base/page_buffer.h"
#include "net/socket.h"
#include "transport/packet_batch.h"

namespace blockrelay {

/// 1,280 B, the minimum IPv6 MTU, less the IPv6 and UDP headers.
constexpr std::size_t kMaxUdpPayloadBytes = 1'232;

/// No function blocks. Thread safety: one thread.
class BatchedUdpSocket {
 public:
  /// arrival_time is the kernel's timestamp. The handler may overwrite the datagrams and call
  /// queue_datagram.
  using DatagramHandler = std::function<void(TimePoint arrival_time, const NetworkPath& path,
                                             std::span<const MutableByteSpan> datagrams)>;

  /// Throws std::system_error.
  BatchedUdpSocket(const SocketAddress& address, Logger& logger);

  int get_descriptor() const { return socket_.get(); }
  SocketAddress get_local_address() const { return get_bound_address(socket_); }
  bool can_send_to(const SocketAddress& address) const {
    return family_ == AF_INET6 || has_ipv4_address(address);
  }

  /// Makes one system call, and returns whether further datagrams may be waiting.
  bool receive_datagrams(const DatagramHandler& handle_datagram);
  /// Queues a datagram, and returns its buffer, which the caller fills before any other call.
  /// Flushes a full queue first. If it stays full, the datagram is lost and the result is empty.
  MutableByteSpan allocate_datagram(const NetworkPath& path, std::size_t byte_count);
  void queue_datagram(const NetworkPath& path, ByteSpan datagram);
  /// Sends byte with this TTL, ahead of the queue, and ignores errors.
  void send_byte(const SocketAddress& address, std::uint8_t byte, int ttl);
  /// Preserves the order within each path. Datagrams for which the send buffer has no room stay
  /// queued. One that the kernel refuses for another reason counts as lost.
  void flush_datagrams();
  /// True if the last flush left datagrams queued. Flush again when the socket is writable.
  bool is_blocked() const { return is_blocked_; }

  /// Returns the number of packets that the kernel dropped because the receive buffer was full,
  /// or 0 if it does not report that.
  std::uint64_t get_drop_count() const;
  std::uint64_t get_send_error_count() const { return send_error_count_; }

 private:
  static constexpr std::size_t kMaxQueuedCount = PacketBatch::kCapacity;

  /// Datagrams of one path that the kernel segments: only the last may be shorter than the first.
  struct SegmentGroup {
    NetworkPath path;
    std::vector<iovec> segments;
  };

  SegmentGroup& select_group(const NetworkPath& path, std::size_t datagram_bytes);
  /// Sends the segments separately if the route cannot segment, and otherwise counts them as lost.
  /// Returns false if the send buffer is full; the unsent segments then remain in group.
  bool handle_send_error(SegmentGroup& group, msghdr message, int error);
  void report_lost_datagrams(const NetworkPath& path, std::size_t datagram_count, int error);

  Logger& logger_;
  UniqueDescriptor socket_;
  int family_;
  PageBuffer receive_buffer_;
  std::vector<MutableByteSpan> received_datagrams_;
  PageBuffer send_buffer_{kMaxQueuedCount * kMaxUdpPayloadBytes};
  std::array<SegmentGroup, kMaxQueuedCount> groups_;
  std::size_t group_count_ = 0;
  std::size_t sent_group_count_ = 0;
  std::size_t queued_count_ = 0;
  bool is_blocked_ = false;
  bool has_segmentation_ = false;
  std::uint64_t send_error_count_ = 0;
};

}  // namespace blockrelay
