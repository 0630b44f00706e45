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

  /// Resolves names to addresses of family. event_loop must not run after this object's end.
  HostResolver(EventLoop& event_loop, int family) : event_loop_(event_loop), family_(family) {}

  /// Calls callback at once for an IP literal or a cached name, or else after a successful query.
  /// Over repeated calls, each address of a name gets a turn that suffices for a handshake.
  void resolve_address(TimePoint now, const std::string& host, const AddressCallback& callback);

 private:
  struct CacheEntry {
    std::vector<SocketAddress> addresses;
    /// kNoDeadline while the query runs.
    TimePoint expiry_time = kNoDeadline;
  };

  void run_query(const std::string& host, const AddressCallback& callback);

  EventLoop& event_loop_;
  int family_;
  std::map<std::string, CacheEntry> cache_;
  WorkerPool query_pool_{"dns", 4};
};

}  // namespace blockrelay
