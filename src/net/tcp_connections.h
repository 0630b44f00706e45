// A node's TCP connections, which carry the same datagrams as its UDP socket.
#pragma once

#include <map>

#include "base/clock.h"
#include "base/logger.h"
#include "net/record_stream.h"

namespace blockrelay {

/// A connection is unauthenticated while it carries no link.
/// - It then ends after kUnauthenticatedTimeout, or once it has received kMaxUnauthenticatedBytes,
///   and queues no more than that.
/// - Beyond kMaxUnauthenticatedCount inbound ones, the subnet with the most loses its oldest.
///   Rationale: a flood then displaces only its own connections.
/// No function blocks. Thread safety: one thread.
class TcpConnections {
 public:
  static constexpr std::size_t kMaxUnauthenticatedCount = 64;
  /// Several handshakes with their retransmissions.
  static constexpr std::size_t kMaxUnauthenticatedBytes = 32 << 10;
  /// Exceeds DtlsEndpoint::kHandshakeTimeout.
  static constexpr Duration kUnauthenticatedTimeout = 5s;

  /// The functions may call dial_address and allocate_datagram. Each address has IpProtocol::kTcp.
  struct Callbacks {
    std::function<bool(const SocketAddress&)> has_link;
    std::function<void(const SocketAddress&, std::span<const MutableByteSpan>)> handle_datagrams;
    std::function<void(const SocketAddress&)> handle_close;
  };

  /// Connections use the IP address of local_address. logger must outlive this object.
  TcpConnections(const SocketAddress& local_address, std::size_t max_connection_count,
                 Callbacks callbacks, Logger& logger);

  /// Accepts connections at local_address from now on. A failure is logged, and retried every 10 s.
  void start_listening(TimePoint now);
  /// Starts a connection, or renews the timeout of an existing one. A failure is only logged.
  void dial_address(TimePoint now, const SocketAddress& address);
  /// See RecordStream. The result is also empty if address has no connection.
  MutableByteSpan allocate_datagram(const SocketAddress& address, std::size_t byte_count);
  void flush_datagrams();

  /// Is readable while handle_events has work.
  int get_descriptor() const { return epoll_.get(); }
  bool is_empty() const { return connections_.empty(); }
  TimePoint get_next_deadline() const { return std::min(check_time_, listen_time_); }
  /// Accepts, receives, and closes the connections that have ended or expired.
  void handle_events(TimePoint now);

 private:
  struct Connection {
    RecordStream stream;
    bool is_inbound = false;
    TimePoint expiry_time;
    std::size_t unauthenticated_bytes = 0;
    bool is_awaiting_output = false;
  };
  using Entry = std::pair<const SocketAddress, Connection>;

  /// entry is null for the listener. Returns false on failure.
  bool watch_socket(int operation, int descriptor, std::uint32_t events, Entry* entry);
  void add_connection(TimePoint now, const SocketAddress& address, UniqueDescriptor socket,
                      bool is_inbound);
  void accept_connections(TimePoint now);
  void close_excess_connection();
  /// Returns false if the connection must close.
  bool receive_datagrams(Entry& entry);
  void close_expired_connections(TimePoint now);
  void close_connection(SocketAddress address);

  const SocketAddress local_address_;
  const std::size_t max_connection_count_;
  const Callbacks callbacks_;
  Logger& logger_;
  UniqueDescriptor epoll_;
  std::optional<UniqueDescriptor> listener_;
  /// Until check_time_, after a failure to accept.
  bool is_listener_paused_ = false;
  std::map<SocketAddress, Connection> connections_;
  TimePoint check_time_ = kNoDeadline;
  /// The next attempt to listen, after a failure.
  TimePoint listen_time_ = kNoDeadline;
};

}  // namespace blockrelay
