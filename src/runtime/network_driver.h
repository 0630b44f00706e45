// Connects the sans-I/O engine and transport to the sockets and the clock.
#pragma once

#include "base/worker_pool.h"
#include "engine/node_loop.h"
#include "net/dtls_endpoint.h"
#include "net/handshake_queue.h"
#include "net/host_resolver.h"
#include "net/tcp_connections.h"
#include "net/udp_socket.h"
#include "runtime/event_loop.h"
#include "runtime/node_report.h"

namespace blockrelay {

/// Thread safety: event loop thread only.
class NetworkDriver final : public Connector, private NodeLoop {
 public:
  /// Binds the socket. Handshakes get at most half of max_upload_rate, in bytes per second. The
  /// references must outlive this object.
  NetworkDriver(const SocketAddress& listen_address, const NodeKey& key, const Hash& chain_id,
                std::optional<double> max_upload_rate, EventLoop& event_loop, Logger& logger);

  /// Runs the event loop until request_stop is called.
  void run_engine(Engine& engine, Transport& transport);
  /// Notifies every peer, but not the engine.
  void close_all_links();
  /// Allocates nothing. Thread safety: any thread.
  void request_stop() {
    is_stop_requested_ = true;
    event_loop_.wake_loop();
  }

  void listen_on_tcp() { tcp_connections_.start_listening(read_clock()); }

  void dial_peer(const PeerAddress& address) override { dial_host(address, IpProtocol::kUdp); }
  void dial_tcp_peer(const PeerAddress& address) override { dial_host(address, IpProtocol::kTcp); }
  void punch_hole(const AddressRecord& address, int ttl) override {
    socket_.send_byte({address.ip_address, address.port}, kHolePunchByte, ttl);
  }
  void send_probe(const AddressRecord& address) override {
    socket_.send_byte({address.ip_address, address.port}, kProbeByte, /*ttl=*/64);
  }
  void close_link(LinkId link_id) override { endpoint_.close_link(link_id); }

  NetworkCounters get_counters() const;
  /// Thread safety: any thread may call these two functions.
  const NodeId& get_node_id() const { return dtls_context_.get_node_id(); }
  SocketAddress get_listen_address() const { return socket_.get_local_address(); }

 private:
  TimePoint read_clock() const override { return std::chrono::steady_clock::now(); }
  void receive_packets() override;
  bool send_packets(std::span<OutgoingPacket> packets) override;
  void dial_host(const PeerAddress& address, IpProtocol protocol);
  TcpConnections::Callbacks create_tcp_callbacks();
  /// Returns an empty span if the datagram is lost.
  MutableByteSpan allocate_datagram(const NetworkPath& path, std::size_t byte_count);
  void queue_datagram(const NetworkPath& path, ByteSpan datagram);
  void send_handshake_datagrams();
  void handle_datagrams(TimePoint arrival_time, const NetworkPath& path,
                        std::span<const MutableByteSpan> datagrams);
  /// Opens the temporary socket on demand. Returns null if that fails.
  BatchedUdpSocket* select_socket(const NetworkPath& path);
  void receive_from_socket(BatchedUdpSocket& socket);
  void flush_sockets();
  void execute_handshake_step(std::function<void()> run, std::function<void(TimePoint)> complete);

  EventLoop& event_loop_;
  Logger& logger_;
  BatchedUdpSocket socket_;
  /// For NetworkPath::has_temporary_port. It closes when unused, so a later one has another port.
  std::unique_ptr<BatchedUdpSocket> temporary_socket_;
  TimePoint temporary_socket_expiry_time_;
  TcpConnections tcp_connections_;
  bool has_tcp_event_ = false;
  /// Present with an upload limit.
  std::optional<HandshakeQueue> handshake_queue_;
  /// That of run_engine.
  Transport* running_transport_ = nullptr;
  DtlsContext dtls_context_;
  DtlsEndpoint endpoint_{dtls_context_, *this, logger_,
                         std::bind_front(&NetworkDriver::execute_handshake_step, this)};
  /// One thread, so that handshakes from any number of hosts take at most one core.
  WorkerPool handshake_pool_{"handshake", 1};
  HostResolver resolver_;
  NetworkCounters counters_;
  std::atomic<bool> is_stop_requested_ = false;
};

}  // namespace blockrelay
