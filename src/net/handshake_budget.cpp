#include "net/handshake_budget.h"

#include <algorithm>

#include "net/socket_address.h"

namespace blockrelay {

bool HandshakeBudget::try_charge_handshake(TimePoint now, const IpAddress& address) {
  constexpr std::size_t kIpv6HostBytes = 8;
  IpAddress host = address;
  if (!has_ipv4_address({address})) std::fill(host.begin() + kIpv6HostBytes, host.end(), 0);
  const auto has_token = [&](const auto& refill_times, const auto& key, const Limit& limit) {
    const auto entry = refill_times.find(key);
    return entry == refill_times.end() ||
           entry->second - now <= (limit.burst_count - 1) * limit.interval;
  };
  const auto take_token = [&](auto& refill_times, const auto& key, const Limit& limit) {
    std::erase_if(refill_times, [&](const auto& entry) { return entry.second <= now; });
    refill_times.try_emplace(key, now).first->second += limit.interval;
  };
  const std::uint64_t subnet_id = get_subnet_id(address);
  if (!has_token(host_refill_times_, host, kHostLimit) ||
      !has_token(subnet_refill_times_, subnet_id, kSubnetLimit)) {
    return false;
  }
  take_token(host_refill_times_, host, kHostLimit);
  take_token(subnet_refill_times_, subnet_id, kSubnetLimit);
  return true;
}

}  // namespace blockrelay
