#include "node/host_resolver.h"

#include "base/input_error.h"
#include "node/log.h"

namespace blockrelay {
namespace {

constexpr Duration kResolverCacheTimeout = 5s;
constexpr Duration kAddressRotationInterval = 1s;
/// Four times the limit of configured peers, which are the only source of names.
constexpr std::size_t kMaxCachedHostCount = 256;

}  // namespace

void HostResolver::resolve_address(TimePoint now, const std::string& host,
                                   const AddressCallback& callback) {
  if (const auto literal = parse_ip_address(host)) return callback(*literal);
  if (cache_.size() >= kMaxCachedHostCount) {
    std::erase_if(cache_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  }
  auto& [addresses, expiry_time] = cache_[host];
  if (expiry_time <= now) {
    expiry_time = kNoDeadline;
    query_pool_.submit_task([this, host, callback] { run_query(host, callback); });
  }
  if (addresses.empty()) return;
  const std::size_t rotation_count = now.time_since_epoch() / kAddressRotationInterval;
  callback(addresses[rotation_count % addresses.size()].ip_address);
}

void HostResolver::run_query(const std::string& host, const AddressCallback& callback) {
  std::vector<SocketAddress> addresses;
  try {
    addresses = query_addresses_({host}, family_);
  } catch (const InputError& error) {
    write_limited_log(LogSeverity::kWarning, "cannot dial peer", {{"reason", error.what()}});
  }
  event_loop_.post_task([this, host, callback, addresses] {
    const TimePoint now = std::chrono::steady_clock::now();
    CacheEntry& entry = cache_[host];
    if (!addresses.empty()) entry.addresses = addresses;
    entry.expiry_time = now + kResolverCacheTimeout;
    resolve_address(now, host, callback);
  });
}

}  // namespace blockrelay
