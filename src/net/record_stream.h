// One TCP connection that carries datagrams, each after its u16 length.
#pragma once

#include <functional>

#include "net/socket.h"

namespace blockrelay {

/// No function blocks. Thread safety: one thread.
class RecordStream {
 public:
  /// Further datagrams are lost, as at a full router. Trades repairs during TCP's slow start
  /// against the delay of a control message behind the queue.
  static constexpr std::size_t kMaxQueuedBytes = 256 << 10;

  /// The handler may overwrite the datagrams and queue others, but must not destroy the stream.
  using DatagramHandler = std::function<void(std::span<const MutableByteSpan> datagrams)>;

  /// socket is connected or connecting, and does not block.
  explicit RecordStream(UniqueDescriptor socket);

  int get_descriptor() const { return socket_.get(); }
  /// Returns the datagram's buffer, which the caller fills before any other call, or an empty span
  /// if more than max_queued_bytes are waiting.
  MutableByteSpan allocate_datagram(std::size_t byte_count,
                                    std::size_t max_queued_bytes = kMaxQueuedBytes);
  /// If this is true after a flush, flush again when the socket is writable.
  bool has_queued_bytes() const { return !output_.empty(); }
  /// Leaves a failure of the connection to receive_datagrams.
  void flush_datagrams();
  /// Makes one system call. Returns the number of bytes read, or std::nullopt if the connection has
  /// ended or a length is invalid.
  std::optional<std::size_t> receive_datagrams(const DatagramHandler& handle_datagrams);

 private:
  UniqueDescriptor socket_;
  Bytes output_;
  /// The start of a datagram, with its length.
  Bytes partial_input_;
};

/// Starts a connection, from any port of local_ip_address. Throws std::system_error.
UniqueDescriptor connect_tcp_socket(const IpAddress& local_ip_address,
                                    const SocketAddress& remote_address);

}  // namespace blockrelay
