#include "runtime/network_driver.h"

#include <poll.h>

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
                      socket_.queue_datagram(path, datagram);
                    }),
      resolver_(std::bind_front(&EventLoop::post_task, &event_loop), logger,
                has_ipv4_address(listen_address) ? AF_INET : AF_UNSPEC) {}

void NetworkDriver::run_engine(Engine& engine, Transport& transport) {
  transport_ = &transport;
  engine_ = &engine;
  while (!is_stop_requested_) {
    const std::uint64_t previous_bytes = counters_.sent_bytes + counters_.received_bytes;
    process_input();
    // The endpoint is first, because an expired handshake would suppress the engine's dial.
    if (endpoint_.get_next_deadline() <= now_) endpoint_.handle_timeout(now_);
    if (engine.get_next_deadline() <= now_) engine.handle_timeout(now_);
    send_due_packets();
    ++counters_.loop_iteration_count;
    if (counters_.sent_bytes + counters_.received_bytes > previous_bytes) {
      batch_time_ = wakeup_limiter_.add_traffic(wakeup_time_, transport.get_uplink_rate());
    }
  }
}

void NetworkDriver::close_all_links() {
  endpoint_.close_all_links();
  socket_.flush_datagrams();
}

void NetworkDriver::process_input() {
  const TimePoint wait_start_time = steady_clock::now();
  const bool is_batching = wait_start_time < batch_time_;
  const bool is_blocked = socket_.is_blocked();
  TimePoint deadline = batch_time_;
  if (!is_batching) {
    // The sum cannot overflow, because the engine always has a deadline.
    deadline = std::min({engine_->get_next_deadline(), endpoint_.get_next_deadline(),
                         is_blocked ? kNoDeadline : transport_->get_next_deadline()}) +
               WakeupLimiter::get_timer_slack(transport_->get_uplink_rate());
  }
  const EventLoop::Wakeup wakeup =
      event_loop_.process_events(is_batching ? -1 : socket_.get_descriptor(),
                                 is_blocked ? POLLIN | POLLOUT : POLLIN, deadline);
  wakeup_time_ = wakeup.time;
  now_ = steady_clock::now();
  const TimePoint event_time =
      std::min(deadline, wakeup.is_readable ? receive_datagrams() : kNoDeadline);
  if (is_batching) receive_datagrams();
  // The time at which a task was posted is unknown, so its wake-up gives no sample.
  if (event_time <= wakeup.time) {
    wakeup_limiter_.add_scheduling_delay(wakeup.time - std::max(event_time, wait_start_time));
  }
}

TimePoint NetworkDriver::receive_datagrams() {
  // Timers that ran before a backlog was read would mistake it for loss. The limit keeps a
  // flood from stopping the timers and the sender.
  constexpr int kMaxBatchCount = 16;
  TimePoint first_arrival_time = kNoDeadline;
  const BatchedUdpSocket::DatagramHandler handle_datagram =
      [&](TimePoint arrival_time, const NetworkPath& path, ByteSpan datagram) {
        first_arrival_time = std::min(first_arrival_time, arrival_time);
        now_ = std::max(now_, arrival_time);
        counters_.received_bytes += datagram.size();
        endpoint_.handle_datagram(now_, arrival_time, path, datagram);
      };
  for (int index = 0; index < kMaxBatchCount; ++index) {
    if (!socket_.receive_datagrams(handle_datagram)) break;
  }
  now_ = steady_clock::now();
  return first_arrival_time;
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

void NetworkDriver::send_due_packets() {
  const TimePoint now = steady_clock::now();
  if (socket_.is_blocked()) socket_.flush_datagrams();
  if (socket_.is_blocked()) return;
  while (!socket_.is_blocked() && transport_->poll_packet(now, packet_)) {
    WireWriter(packet_.head).write_bytes(packet_.tail.bytes);
    endpoint_.send_packet(packet_.link_id, packet_.head);
    if (packet_.is_probe) socket_.flush_datagrams();
  }
  packet_.tail = {};
  socket_.flush_datagrams();
  if (socket_.is_blocked()) transport_->handle_backpressure(now);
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

void NetworkDriver::handle_link_up(LinkId link_id, const PeerInfo& peer) {
  engine_->handle_link_up(now_, link_id, peer);
}

void NetworkDriver::handle_link_down(LinkId link_id) { engine_->handle_link_down(now_, link_id); }

void NetworkDriver::handle_packet(TimePoint arrival_time, LinkId link_id, ByteSpan packet) {
  const PropagationCounters& counters = engine_->get_propagation_counters();
  const auto count_undeferred_symbols = [&] {
    return counters.accepted_symbol_count - counters.deferral_delay.get_sample_count();
  };
  const std::uint64_t symbol_count = count_undeferred_symbols();
  try {
    transport_->handle_packet(now_, arrival_time, link_id, packet);
  } catch (const InputError& error) {
    engine_->handle_faulty_packet(now_, link_id, error.what());
  }
  if (count_undeferred_symbols() > symbol_count) {
    now_ = steady_clock::now();
    counters_.hop_delay.add_sample(now_ - arrival_time);
  }
}

NetworkCounters NetworkDriver::get_counters() const {
  NetworkCounters counters = counters_;
  counters.hop_delay.add_samples(engine_->get_propagation_counters().deferral_delay);
  counters.socket_drop_count = socket_.get_drop_count();
  counters.send_error_count = socket_.get_send_error_count();
  counters.failed_handshake_count = endpoint_.get_failed_handshake_count();
  counters.duplicate_key_count = endpoint_.get_duplicate_key_count();
  return counters;
}

}  // namespace blockrelay
