#include "runtime/network_driver.h"

#include <poll.h>

#include "base/time_slice.h"

namespace blockrelay {

using std::chrono::steady_clock;

NetworkDriver::NetworkDriver(const SocketAddress& listen_address, const NodeKey& key,
                             const Hash& chain_id, EventLoop& event_loop, Logger& logger)
    : event_loop_(event_loop),
      logger_(logger),
      socket_(listen_address, logger),
      dtls_context_(key, {.chain_id = chain_id},
                    [this](const NetworkPath& path, ByteSpan datagram) {
                      counters_.sent_bytes += datagram.size();
                      if (auto* socket = select_socket(path))
                        socket->queue_datagram(path, datagram);
                    }),
      resolver_(std::bind_front(&EventLoop::post_task, &event_loop), logger,
                has_ipv4_address(listen_address) ? AF_INET : AF_UNSPEC) {}

void NetworkDriver::run_engine(Engine& engine, Transport& transport) {
  std::optional<TimeSlice> time_slice;
  attach_engine(engine, transport);
  while (!is_stop_requested_) {
    // On a saturated host, prompt wake-ups only make the batches smaller.
    const TimeSlice required_slice =
        transport.get_host_load().is_overloaded(now_) ? TimeSlice::kDefault : TimeSlice::kShort;
    if (std::exchange(time_slice, required_slice) != required_slice) set_time_slice(required_slice);
    const Wait wait = get_next_wait();
    const TimePoint wakeup_time = event_loop_.process_events(
        wait.is_ended_by_packet ? socket_.get_descriptor() : -1,
        socket_.is_blocked() ? POLLIN | POLLOUT : POLLIN,
        std::min(wait.deadline, endpoint_.get_next_deadline()),
        wait.is_ended_by_packet && temporary_socket_ ? temporary_socket_->get_descriptor() : -1);
    run_iteration(wait, wakeup_time);
    ++counters_.loop_iteration_count;
  }
}

void NetworkDriver::close_all_links() {
  endpoint_.close_all_links();
  flush_sockets();
}

BatchedUdpSocket* NetworkDriver::select_socket(const NetworkPath& path) {
  if (!path.has_temporary_port) return &socket_;
  if (temporary_socket_) return temporary_socket_.get();
  try {
    temporary_socket_ =
        std::make_unique<BatchedUdpSocket>(SocketAddress{get_listen_address().ip_address}, logger_);
    temporary_socket_expiry_time_ = now_ + DtlsEndpoint::kHandshakeTimeout;
  } catch (const std::system_error& error) {
    logger_.write_limited_log(LogSeverity::kWarning, "cannot dial peer",
                              {{"reason", error.what()}});
  }
  return temporary_socket_.get();
}

void NetworkDriver::flush_sockets() {
  socket_.flush_datagrams();
  if (temporary_socket_) temporary_socket_->flush_datagrams();
}

void NetworkDriver::receive_from_socket(BatchedUdpSocket& socket) {
  // Timers that ran before a backlog was read would mistake it for loss. The limit keeps a
  // flood from stopping the timers and the sender.
  constexpr int kMaxBatchCount = 16;
  const BatchedUdpSocket::DatagramHandler handle_datagrams =
      [&](TimePoint arrival_time, NetworkPath path, std::span<const MutableByteSpan> datagrams) {
        now_ = std::max(now_, arrival_time);
        path.has_temporary_port = &socket != &socket_;
        for (const ByteSpan datagram : datagrams) counters_.received_bytes += datagram.size();
        endpoint_.handle_datagrams(now_, arrival_time, path, datagrams);
      };
  for (int index = 0; index < kMaxBatchCount; ++index) {
    if (!socket.receive_datagrams(handle_datagrams)) break;
  }
}

void NetworkDriver::receive_packets() {
  receive_from_socket(socket_);
  if (temporary_socket_) {
    receive_from_socket(*temporary_socket_);
    if (temporary_socket_expiry_time_ <= now_ && !endpoint_.is_temporary_port_used()) {
      flush_sockets();
      temporary_socket_.reset();
    }
  }
  now_ = steady_clock::now();
  // Before the engine's timers, because an expired handshake would suppress the engine's dial.
  if (endpoint_.get_next_deadline() <= now_) endpoint_.handle_timeout(now_);
}

void NetworkDriver::execute_handshake_step(std::function<void()> run,
                                           std::function<void(TimePoint)> complete) {
  handshake_pool_.submit_task([this, run = std::move(run), complete = std::move(complete)] {
    try {
      run();
      event_loop_.post_task([this, complete] { complete(now_ = steady_clock::now()); });
    } catch (const std::bad_alloc&) {
      event_loop_.report_allocation_failure();
    }
  });
}

bool NetworkDriver::send_packets(std::span<OutgoingPacket> packets) {
  for (const OutgoingPacket& packet : packets) {
    const NetworkPath& path = endpoint_.get_path(packet.link_id);
    const MutableByteSpan record = select_socket(path)->allocate_datagram(
        path, packet.head.size() + packet.tail.bytes.size() + PacketCipher::kOverheadBytes);
    if (record.empty()) continue;
    std::uint8_t* tail =
        std::copy_n(packet.head.data(), packet.head.size(), &record[PacketCipher::kHeaderBytes]);
    std::copy_n(packet.tail.bytes.data(), packet.tail.bytes.size(), tail);
    endpoint_.encrypt_packet(packet.link_id, record);
    counters_.sent_bytes += record.size();
    if (packet.is_probe) flush_sockets();
  }
  flush_sockets();
  return !socket_.is_blocked();
}

void NetworkDriver::dial_peer(const PeerAddress& address) {
  const auto dial_ip_address = [this, address](const IpAddress& ip_address) {
    const SocketAddress socket_address{ip_address, address.port};
    if (socket_.can_send_to(socket_address)) {
      return endpoint_.dial_peer(steady_clock::now(), socket_address, address.node_id);
    }
    logger_.write_limited_log(
        LogSeverity::kWarning, "cannot dial peer",
        {{"address", format_socket_address(socket_address)},
         {"reason", "an IPv6 peer requires an IPv6 listen address, such as [::]"}});
  };
  resolver_.resolve_address(steady_clock::now(), {address.host, address.port}, dial_ip_address);
}

NetworkCounters NetworkDriver::get_counters() const {
  NetworkCounters counters = counters_;
  counters.hop_delay = get_hop_delays();
  counters.socket_drop_count = socket_.get_drop_count();
  counters.send_error_count = socket_.get_send_error_count();
  counters.failed_handshake_count = endpoint_.get_failed_handshake_count();
  counters.duplicate_key_count = endpoint_.get_duplicate_key_count();
  return counters;
}

}  // namespace blockrelay
