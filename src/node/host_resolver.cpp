#include "node/host_resolver.h"

#include "base/input_error.h"
#include "node/log.h"

namespace blockrelay {
namespace {

constexpr Duration kResolverCacheTimeout = 5s;
constexpr Duration kAddressRotationInterval = 1s;

}  // namespace

void HostResolver::resolve_address(TimePoint now, const std::string& host,
                                   const AddressCallback& callback) {
  if (const auto literal = parse_ip_address(host)) return callback(*literal);
  std::erase_if(cache_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  const auto [entry, is_new] = cache_.try_emplace(host);
  if (is_new) query_pool_.submit_task([this, host, callback] { run_query(host, callback); });
  const std::vector<SocketAddress>& addresses = entry->second.addresses;
  if (addresses.empty()) return;
  const std::size_t rotation_count = now.time_since_epoch() / kAddressRotationInterval;
  callback(addresses[rotation_count % addresses.size()].ip_address);
}

void HostResolver::run_query(const std::string& host, const AddressCallback& callback) {
  std::vector<SocketAddress> addresses;
  try {
    addresses = resolve_host({host}, family_);
  } catch (const InputError& error) {
    write_limited_log(LogSeverity::kWarning, "cannot dial peer", {{"reason", error.what()}});
  }
  event_loop_.post_task([this, host, callback, addresses] {
    const TimePoint now = std::chrono::steady_clock::now();
    cache_[host] = {addresses, now + kResolverCacheTimeout};
    resolve_address(now, host, callback);
  });
}

}  // namespace blockrelay
