#include "net/tcp_connections.h"

#include <fcntl.h>
#include <sys/epoll.h>

#include <algorithm>

namespace blockrelay {
namespace {

constexpr Duration kConnectionCheckInterval = 1s;
constexpr Duration kListenRetryInterval = 10s;
/// These two keep a flood from stopping the timers and the sender.
constexpr int kMaxAcceptCount = 16;
constexpr int kMaxEventCount = 32;

}  // namespace

TcpConnections::TcpConnections(const SocketAddress& local_address, std::size_t max_connection_count,
                               Callbacks callbacks, Logger& logger)
    : local_address_(local_address),
      max_connection_count_(max_connection_count),
      callbacks_(std::move(callbacks)),
      logger_(logger),
      epoll_(check_errno(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {}

void TcpConnections::start_listening(TimePoint now) {
  const bool is_retry = std::exchange(listen_time_, kNoDeadline) != kNoDeadline;
  try {
    const int descriptor = listener_.emplace(listen_on_tcp_socket("listen", local_address_)).get();
    check_errno(fcntl(descriptor, F_SETFL, O_NONBLOCK), "fcntl");
    check_errno(watch_socket(EPOLL_CTL_ADD, descriptor, EPOLLIN, nullptr) ? 0 : -1, "epoll_ctl");
    if (is_retry) logger_.write_log(LogSeverity::kInfo, "listening on TCP");
  } catch (const std::system_error& error) {
    listener_.reset();
    listen_time_ = now + kListenRetryInterval;
    if (is_retry) return;
    logger_.write_log(LogSeverity::kWarning, "nodes without UDP cannot dial this one",
                      {{"reason", error.what()}, {"remedy", "free the TCP port"}});
  }
}

bool TcpConnections::watch_socket(int operation, int descriptor, std::uint32_t events,
                                  Entry* entry) {
  epoll_event event{.events = events, .data = {.ptr = entry}};
  return epoll_ctl(epoll_.get(), operation, descriptor, &event) == 0;
}

void TcpConnections::dial_address(TimePoint now, const SocketAddress& address) {
  if (const auto entry = connections_.find(address); entry != connections_.end()) {
    entry->second.expiry_time = now + kUnauthenticatedTimeout;
    return;
  }
  if (connections_.size() > max_connection_count_) return;
  try {
    add_connection(now, address, connect_tcp_socket(local_address_.ip_address, address),
                   /*is_inbound=*/false);
  } catch (const std::system_error& error) {
    logger_.write_limited_log(
        LogSeverity::kInfo, "cannot dial peer",
        {{"address", format_socket_address(address)}, {"reason", error.what()}});
  }
}

void TcpConnections::add_connection(TimePoint now, const SocketAddress& address,
                                    UniqueDescriptor socket, bool is_inbound) {
  const auto [entry, is_new] = connections_.try_emplace(
      address,
      Connection{RecordStream(std::move(socket)), is_inbound, now + kUnauthenticatedTimeout});
  if (is_new &&
      !watch_socket(EPOLL_CTL_ADD, entry->second.stream.get_descriptor(), EPOLLIN, &*entry)) {
    connections_.erase(entry);
  }
  check_time_ = std::min(check_time_, now + kConnectionCheckInterval);
}

MutableByteSpan TcpConnections::allocate_datagram(const SocketAddress& address,
                                                  std::size_t byte_count) {
  const auto entry = connections_.find(address);
  if (entry == connections_.end()) return {};
  return entry->second.stream.allocate_datagram(byte_count, callbacks_.has_link(address)
                                                                ? RecordStream::kMaxQueuedBytes
                                                                : kMaxUnauthenticatedBytes);
}

void TcpConnections::flush_datagrams() {
  for (Entry& entry : connections_) {
    Connection& connection = entry.second;
    if (connection.is_awaiting_output) continue;
    connection.stream.flush_datagrams();
    connection.is_awaiting_output =
        connection.stream.has_queued_bytes() &&
        watch_socket(EPOLL_CTL_MOD, connection.stream.get_descriptor(), EPOLLIN | EPOLLOUT, &entry);
  }
}

void TcpConnections::handle_events(TimePoint now) {
  std::array<epoll_event, kMaxEventCount> events;
  const int event_count = epoll_wait(epoll_.get(), events.data(), events.size(), /*timeout=*/0);
  bool has_new_connections = false;
  for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
    auto* const entry = static_cast<Entry*>(event.data.ptr);
    has_new_connections |= entry == nullptr;
    if (entry == nullptr) continue;
    if (event.events & EPOLLOUT) {
      entry->second.is_awaiting_output = false;
      watch_socket(EPOLL_CTL_MOD, entry->second.stream.get_descriptor(), EPOLLIN, entry);
    }
    if (event.events != EPOLLOUT && !receive_datagrams(*entry)) close_connection(entry->first);
  }
  // Last, because these close connections to which events may refer.
  if (has_new_connections) accept_connections(now);
  if (check_time_ <= now) close_expired_connections(now);
  if (listen_time_ <= now) start_listening(now);
}

bool TcpConnections::receive_datagrams(Entry& entry) {
  const auto read_bytes = entry.second.stream.receive_datagrams(
      [&](auto datagrams) { callbacks_.handle_datagrams(entry.first, datagrams); });
  if (!read_bytes) return false;
  std::size_t& total_bytes = entry.second.unauthenticated_bytes;
  total_bytes = callbacks_.has_link(entry.first) ? 0 : total_bytes + *read_bytes;
  return total_bytes <= kMaxUnauthenticatedBytes;
}

void TcpConnections::accept_connections(TimePoint now) {
  for (int count = 0; count < kMaxAcceptCount; ++count) {
    sockaddr_storage storage;
    socklen_t address_bytes = sizeof storage;
    auto* const source = reinterpret_cast<sockaddr*>(&storage);
    UniqueDescriptor socket(
        accept4(listener_->get(), source, &address_bytes, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.get() < 0) {
      // Without a free descriptor, the listener would stay readable.
      is_listener_paused_ =
          errno != EAGAIN && watch_socket(EPOLL_CTL_MOD, listener_->get(), 0, nullptr);
      check_time_ = std::min(check_time_, now + kConnectionCheckInterval);
      return;
    }
    SocketAddress address = from_native_address(*source);
    address.protocol = IpProtocol::kTcp;
    add_connection(now, address, std::move(socket), /*is_inbound=*/true);
    close_excess_connection();
  }
}

void TcpConnections::close_excess_connection() {
  std::vector<const Entry*> entries;
  std::map<std::uint64_t, std::size_t> counts_by_subnet;
  for (const Entry& entry : connections_) {
    if (!entry.second.is_inbound || callbacks_.has_link(entry.first)) continue;
    entries.push_back(&entry);
    ++counts_by_subnet[get_subnet_id(entry.first.ip_address)];
  }
  // Half of the descriptors remain for links and dials.
  if (entries.empty() ||
      (entries.size() <= std::min(kMaxUnauthenticatedCount, max_connection_count_ / 2) &&
       connections_.size() <= max_connection_count_)) {
    return;
  }
  const auto get_priority = [&](const Entry* entry) {
    return std::pair(entries.size() - counts_by_subnet[get_subnet_id(entry->first.ip_address)],
                     entry->second.expiry_time);
  };
  close_connection(std::ranges::min(entries, {}, get_priority)->first);
}

void TcpConnections::close_expired_connections(TimePoint now) {
  if (is_listener_paused_)
    is_listener_paused_ = !watch_socket(EPOLL_CTL_MOD, listener_->get(), EPOLLIN, nullptr);
  std::vector<SocketAddress> expired_addresses;
  for (auto& [address, connection] : connections_) {
    if (callbacks_.has_link(address)) connection.expiry_time = now + kUnauthenticatedTimeout;
    if (connection.expiry_time <= now) expired_addresses.push_back(address);
  }
  for (const SocketAddress& address : expired_addresses) close_connection(address);
  check_time_ = connections_.empty() ? kNoDeadline : now + kConnectionCheckInterval;
}

void TcpConnections::close_connection(SocketAddress address) {
  connections_.erase(address);
  callbacks_.handle_close(address);
}

}  // namespace blockrelay
