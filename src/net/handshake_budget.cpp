#include "net/handshake_budget.h"

#include <algorithm>

#include "net/socket_address.h"

namespace blockrelay {

bool HandshakeBudget::try_charge_handshake(TimePoint now, const IpAddress& address) {
  constexpr std::size_t kIpv6HostBytes = 8;
  IpAddress host = address;
  if (!has_ipv4_address({address})) std::fill(host.begin() + kIpv6HostBytes, host.end(), 0);
  const auto has_token = [&](const auto& buckets, const auto& key, const Limit& limit) {
    const auto entry = buckets.find(key);
    return entry == buckets.end() ||
           entry->second.get_debt(now) <= (limit.burst_count - 1) * limit.interval;
  };
  const auto take_token = [&](auto& buckets, const auto& key, const Limit& limit) {
    std::erase_if(buckets, [&](const auto& entry) { return entry.second.get_full_time() <= now; });
    buckets[key].take_tokens(now, limit.interval);
  };
  const std::uint64_t subnet_id = get_subnet_id(address);
  if (!has_token(host_buckets_, host, kHostLimit) ||
      !has_token(subnet_buckets_, subnet_id, kSubnetLimit)) {
    return false;
  }
  take_token(host_buckets_, host, kHostLimit);
  take_token(subnet_buckets_, subnet_id, kSubnetLimit);
  return true;
}

}  // namespace blockrelay
