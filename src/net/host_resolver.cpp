#include "net/host_resolver.h"

#include <algorithm>
#include <thread>

#include "base/background_thread.h"
#include "base/best_effort.h"
#include "crypto/random.h"

namespace blockrelay {
namespace {

/// Trades queries against the time until a changed record takes effect.
constexpr Duration kResolverCacheTimeout = 5s;
/// Suffices for a handshake, and bounds the time lost on an unreachable address.
constexpr Duration kAddressRotationInterval = 1s;
/// Four times the limit of configured peers. They and the seeds are the only sources of names.
constexpr std::size_t kMaxCachedHostCount = 256;
constexpr Duration kAllocationRetryDelay = 250ms;

}  // namespace

HostResolver::HostResolver(TaskPoster post_task, Logger& logger, int family,
                           AddressQuery query_addresses)
    : logger_(logger), family_(family), query_addresses_(std::move(query_addresses)) {
  channel_->post_task = std::move(post_task);
}

HostResolver::~HostResolver() {
  const std::lock_guard lock(channel_->mutex);
  channel_->post_task = nullptr;
}

void HostResolver::resolve_address(TimePoint now, const HostPort& host_port,
                                   const AddressCallback& callback) {
  if (const auto literal = parse_ip_address(host_port.host)) return callback(*literal);
  if (cache_.size() >= kMaxCachedHostCount) {
    std::erase_if(cache_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  }
  CacheEntry& entry = cache_[{host_port.host, host_port.port}];
  if (entry.expiry_time <= now) {
    try {
      start_query(host_port, callback);
      entry.expiry_time = kNoDeadline;
    } catch (const std::system_error& error) {
      return handle_query_result(host_port, {}, error.what(), callback);
    }
  }
  if (entry.addresses.empty()) return;
  if (entry.rotation_time <= now ||
      !std::ranges::binary_search(entry.addresses, entry.selected_address)) {
    const auto next = std::ranges::upper_bound(entry.addresses, entry.selected_address);
    entry.selected_address = next == entry.addresses.end() ? entry.addresses.front() : *next;
    entry.rotation_time = now + kAddressRotationInterval;
  }
  callback(entry.selected_address.ip_address);
}

void HostResolver::start_query(const HostPort& host_port, const AddressCallback& callback) {
  std::thread([this, host_port, callback, channel = channel_, query_addresses = query_addresses_,
               family = family_] {
    configure_background_thread("dns");
    const auto run_query = [&] {
      std::vector<SocketAddress> addresses;
      std::string error_message;
      try {
        addresses = query_addresses(host_port, family);
      } catch (const std::exception& error) {
        error_message = error.what();
      }
      const std::lock_guard lock(channel->mutex);
      if (!channel->post_task) return;
      channel->post_task(
          [=, this] { handle_query_result(host_port, addresses, error_message, callback); });
    };
    // No other query for this host starts before the result has arrived.
    while (!try_allocating(run_query)) std::this_thread::sleep_for(kAllocationRetryDelay);
  }).detach();
}

void HostResolver::handle_query_result(const HostPort& host_port,
                                       std::vector<SocketAddress> addresses,
                                       const std::string& error_message,
                                       const AddressCallback& callback) {
  const TimePoint now = std::chrono::steady_clock::now();
  CacheEntry& entry = cache_[{host_port.host, host_port.port}];
  entry.expiry_time = now + kResolverCacheTimeout;
  if (addresses.empty()) {
    logger_.write_limited_log(LogSeverity::kWarning, "cannot dial peer",
                              {{"reason", error_message}});
  } else {
    std::ranges::sort(addresses);
    if (entry.addresses.empty()) {
      // Otherwise every node would start with the same one of a name's seeds.
      entry.selected_address = addresses[generate_random_integer() % addresses.size()];
    }
    entry.addresses = std::move(addresses);
  }
  resolve_address(now, host_port, callback);
}

}  // namespace blockrelay
