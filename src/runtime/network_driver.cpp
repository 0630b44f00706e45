#include "runtime/network_driver.h"

#include <sys/resource.h>

#include "base/time_slice.h"

namespace blockrelay {

using std::chrono::steady_clock;

namespace {

/// The API takes up to half of the descriptors, and saving blocks needs some too.
std::size_t compute_max_tcp_connection_count() {
  rlimit limit{};
  check_errno(getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  return std::min<rlim_t>(limit.rlim_cur / 4, 2 * kMaxLinkCount);
}

}  // namespace

NetworkDriver::NetworkDriver(const SocketAddress& listen_address, const NodeKey& key,
                             const Hash& chain_id, std::optional<double> max_upload_rate,
                             EventLoop& event_loop, Logger& logger)
    : event_loop_(event_loop),
      logger_(logger),
      socket_(listen_address, logger),
      tcp_connections_(get_listen_address(), compute_max_tcp_connection_count(),
                       create_tcp_callbacks(), logger),
      dtls_context_(key, {.chain_id = chain_id},
                    [this](const NetworkPath& path, ByteSpan datagram) {
                      if (handshake_queue_) return handshake_queue_->add_datagram(path, datagram);
                      queue_datagram(path, datagram);
                    }),
      resolver_(std::bind_front(&EventLoop::post_task, &event_loop), logger,
                has_ipv4_address(listen_address) ? AF_INET : AF_UNSPEC) {
  if (max_upload_rate) handshake_queue_.emplace(*max_upload_rate / 2);
}

void NetworkDriver::run_engine(Engine& engine, Transport& transport) {
  attach_engine(engine, transport);
  running_transport_ = &transport;
  while (!is_stop_requested_) {
    // On a saturated host, prompt wake-ups only make the batches smaller.
    enable_short_time_slices(!transport.get_host_load().is_overloaded(now_));
    set_time_slice(TimeSlice::kShort);
    const Wait wait = get_next_wait();
    const auto select_descriptor = [&](int descriptor) {
      return wait.is_ended_by_packet ? descriptor : -1;
    };
    std::array<pollfd, EventLoop::kMaxRequestCount> requests{
        {{select_descriptor(socket_.get_descriptor()),
          static_cast<short>(socket_.is_blocked() ? POLLIN | POLLOUT : POLLIN)},
         {select_descriptor(temporary_socket_ ? temporary_socket_->get_descriptor() : -1), POLLIN},
         // Without a connection, an iteration makes no system call for TCP unless this reports one.
         {wait.is_ended_by_packet || tcp_connections_.is_empty() ? tcp_connections_.get_descriptor()
                                                                 : -1,
          POLLIN}}};
    const TimePoint wakeup_time = event_loop_.process_events(
        requests,
        std::min({wait.deadline, endpoint_.get_next_deadline(),
                  tcp_connections_.get_next_deadline(),
                  handshake_queue_ ? handshake_queue_->get_next_deadline() : kNoDeadline}));
    has_tcp_event_ = requests.back().revents != 0;
    run_iteration(wait, wakeup_time);
    ++counters_.loop_iteration_count;
  }
}

void NetworkDriver::close_all_links() {
  const auto queue = std::exchange(handshake_queue_, std::nullopt);  // The notices must not wait.
  endpoint_.close_all_links();
  handshake_queue_ = queue;
  flush_sockets();
}

TcpConnections::Callbacks NetworkDriver::create_tcp_callbacks() {
  return {.has_link = [this](const SocketAddress& address) { return endpoint_.has_link(address); },
          .handle_datagrams =
              [this](const SocketAddress& address, auto datagrams) {
                handle_datagrams(steady_clock::now(), {address}, datagrams);
              },
          .handle_close =
              [this](const SocketAddress& address) { endpoint_.handle_connection_close(address); }};
}

MutableByteSpan NetworkDriver::allocate_datagram(const NetworkPath& path, std::size_t byte_count) {
  MutableByteSpan buffer;
  if (path.remote_address.is_tcp()) {
    buffer = tcp_connections_.allocate_datagram(path.remote_address, byte_count);
  } else if (BatchedUdpSocket* const socket = select_socket(path)) {
    buffer = socket->allocate_datagram(path, byte_count);
  }
  counters_.sent_bytes += buffer.size();
  return buffer;
}

void NetworkDriver::queue_datagram(const NetworkPath& path, ByteSpan datagram) {
  const MutableByteSpan buffer = allocate_datagram(path, datagram.size());
  std::copy_n(datagram.data(), buffer.size(), buffer.data());
}

void NetworkDriver::send_handshake_datagrams() {
  if (!handshake_queue_ || now_ < handshake_queue_->get_next_deadline()) return;
  running_transport_->charge_upload(
      now_, handshake_queue_->send_due_datagrams(
                now_, std::bind_front(&NetworkDriver::queue_datagram, this)));
}

void NetworkDriver::handle_datagrams(TimePoint arrival_time, const NetworkPath& path,
                                     std::span<const MutableByteSpan> datagrams) {
  now_ = std::max(now_, arrival_time);
  for (const ByteSpan datagram : datagrams) counters_.received_bytes += datagram.size();
  endpoint_.handle_datagrams(now_, arrival_time, path, datagrams);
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
  tcp_connections_.flush_datagrams();
}

void NetworkDriver::receive_from_socket(BatchedUdpSocket& socket) {
  // Timers that ran before a backlog was read would mistake it for loss. The limit keeps a
  // flood from stopping the timers and the sender.
  constexpr int kMaxBatchCount = 16;
  const BatchedUdpSocket::DatagramHandler handle_batch =
      [&](TimePoint arrival_time, NetworkPath path, std::span<const MutableByteSpan> datagrams) {
        path.has_temporary_port = &socket != &socket_;
        handle_datagrams(arrival_time, path, datagrams);
      };
  for (int index = 0; index < kMaxBatchCount; ++index) {
    if (!socket.receive_datagrams(handle_batch)) break;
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
  if (has_tcp_event_ || !tcp_connections_.is_empty() ||
      tcp_connections_.get_next_deadline() <= now_)
    tcp_connections_.handle_events(now_);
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
  send_handshake_datagrams();
  for (const OutgoingPacket& packet : packets) {
    const NetworkPath& path = endpoint_.get_path(packet.link_id);
    const std::size_t header_bytes =
        get_record_header_bytes(endpoint_.get_wire_version(packet.link_id));
    const MutableByteSpan record = allocate_datagram(
        path, header_bytes + packet.head.size() + packet.tail.bytes.size() + kRecordTagBytes);
    if (record.empty()) continue;
    std::uint8_t* tail = std::copy_n(packet.head.data(), packet.head.size(), &record[header_bytes]);
    std::copy_n(packet.tail.bytes.data(), packet.tail.bytes.size(), tail);
    endpoint_.encrypt_packet(packet.link_id, record);
    if (packet.is_probe) flush_sockets();
  }
  flush_sockets();
  return !socket_.is_blocked();
}

void NetworkDriver::dial_host(const PeerAddress& address, IpProtocol protocol) {
  const auto dial_ip_address = [this, address, protocol](const IpAddress& ip_address) {
    const SocketAddress socket_address{ip_address, address.port, protocol};
    if (endpoint_.is_connected(socket_address, address.node_id)) return;
    if (socket_.can_send_to(socket_address)) {
      if (socket_address.is_tcp())
        tcp_connections_.dial_address(steady_clock::now(), socket_address);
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
