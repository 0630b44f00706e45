// Limits the rate at which one host or subnet can make the node compute handshakes.
#pragma once

#include <map>

#include "base/token_bucket.h"
#include "peers/ip_address.h"

namespace blockrelay {

/// A token bucket for each host (an IPv4 address or an IPv6 /64) and for each subnet. Only the
/// buckets that are not full take memory, so the rate of handshakes bounds their number.
class HandshakeBudget {
 public:
  struct Limit {
    int burst_count;
    Duration interval;
  };
  /// A handshake costs about 1 ms of CPU time. The bursts admit a cluster that starts behind one
  /// address, and the intervals limit a host to 1% of a core and a subnet to 3%.
  static constexpr Limit kHostLimit{128, 100ms};
  static constexpr Limit kSubnetLimit{192, 33ms};

  /// Charges both buckets, or neither and returns false. The sender must have proved its address.
  bool try_charge_handshake(TimePoint now, const IpAddress& address);

 private:
  std::map<IpAddress, TokenBucket> host_buckets_;
  std::map<std::uint64_t, TokenBucket> subnet_buckets_;
};

}  // namespace blockrelay
