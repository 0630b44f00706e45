// Name resolution that never blocks the network thread.
#pragma once

#include <map>

#include "node/event_loop.h"
#include "node/socket_address.h"
#include "node/worker_pool.h"

namespace blockrelay {

/// Thread safety: event loop thread only.
class HostResolver {
 public:
  using AddressCallback = std::function<void(const IpAddress& address)>;
  /// Blocks, and throws InputError on failure.
  using AddressQuery = std::function<std::vector<SocketAddress>(const HostPort&, int family)>;

  /// Resolves names to addresses of family. event_loop must not run after this object's end.
  HostResolver(EventLoop& event_loop, int family, AddressQuery query_addresses = resolve_host)
      : event_loop_(event_loop), family_(family), query_addresses_(std::move(query_addresses)) {}

  /// Calls callback at once for an IP literal or a cached name, or else after a successful query.
  /// An expired result remains in use until a query succeeds. Rationale: an outage of the network
  /// also makes queries fail, or block for longer than the outage lasts.
  /// Over repeated calls, each address of a name gets a turn that suffices for a handshake.
  void resolve_address(TimePoint now, const std::string& host, const AddressCallback& callback);

 private:
  struct CacheEntry {
    std::vector<SocketAddress> addresses;
    /// kNoDeadline while the query runs.
    TimePoint expiry_time = kDistantPast;
  };

  void run_query(const std::string& host, const AddressCallback& callback);

  EventLoop& event_loop_;
  int family_;
  AddressQuery query_addresses_;
  std::map<std::string, CacheEntry> cache_;
  WorkerPool query_pool_{"dns", 4};
};

}  // namespace blockrelay
