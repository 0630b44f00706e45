// Name resolution that blocks neither the network thread nor shutdown.
#pragma once

#include <map>
#include <memory>

#include "base/logger.h"
#include "net/socket_address.h"

namespace blockrelay {

/// Each query has a detached thread, because getaddrinfo cannot be cancelled, and one name's
/// unreachable server must not delay another name. Thread safety: event loop thread only.
class HostResolver {
 public:
  /// Queues task for the event loop thread. Called from any thread.
  using TaskPoster = std::function<void(std::function<void()> task)>;
  using AddressCallback = std::function<void(const IpAddress& address)>;
  /// Blocks, and throws InputError on failure.
  using AddressQuery = std::function<std::vector<SocketAddress>(const HostPort&, int family)>;

  /// Resolves names to addresses of family. No posted task may run after this object's end.
  HostResolver(TaskPoster post_task, Logger& logger, int family,
               AddressQuery query_addresses = resolve_host);
  /// Abandons the running queries.
  ~HostResolver();

  /// Calls callback at once for an IP literal or a cached name, or else after a successful query.
  /// An expired result remains in use until a query succeeds. Rationale: an outage of the network
  /// also makes queries fail, or block for longer than the outage lasts.
  /// At any interval between calls, each address of a name is used in turn for at least 1 s.
  void resolve_address(TimePoint now, const HostPort& host_port, const AddressCallback& callback);

 private:
  struct CacheEntry {
    /// Sorted, because a name server may reorder its answers.
    std::vector<SocketAddress> addresses;
    /// kNoDeadline while the query runs.
    TimePoint expiry_time = kDistantPast;
    SocketAddress selected_address;
    TimePoint rotation_time = kDistantPast;
  };
  /// Shared with the query threads. post_task is empty after this object's end.
  struct ResultChannel {
    std::mutex mutex;
    TaskPoster post_task;
  };

  void start_query(const HostPort& host_port, const AddressCallback& callback);
  void handle_query_result(const HostPort& host_port, std::vector<SocketAddress> addresses,
                           const std::string& error_message, const AddressCallback& callback);

  const std::shared_ptr<ResultChannel> channel_ = std::make_shared<ResultChannel>();
  Logger& logger_;
  int family_;
  AddressQuery query_addresses_;
  std::map<std::pair<std::string, std::uint16_t>, CacheEntry> cache_;
};

}  // namespace blockrelay
