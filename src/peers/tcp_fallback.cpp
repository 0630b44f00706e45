#include "peers/tcp_fallback.h"

#include <algorithm>

namespace blockrelay {
namespace {

/// Five first flights have then been lost.
constexpr Duration kUdpSilenceTimeout = 1'500ms;
/// These two exceed one dial of Discovery, which mostly fails because of a NAT.
constexpr Duration kAddressSilenceTimeout = 3s;
constexpr unsigned kMaxUdpOnlyAttemptCount = 3;
/// Exceeds the redial interval of a configured peer.
constexpr Duration kDialHistoryDuration = 10'500ms;
/// Between these limits, the interval is a quarter of the time for which the address has been
/// dialled. It trades the time to reconnect against connection attempts to a stopped node.
constexpr Duration kMinTcpDialInterval = 700ms;
constexpr Duration kMaxTcpDialInterval = 5s;

}  // namespace

void TcpFallback::handle_link_up(const PeerInfo& peer) {
  std::erase_if(dials_, [&](const Dial& dial) {
    return dial.address.node_id == (peer.was_any_id_accepted ? kAnyNodeId : peer.node_id);
  });
  if (!peer.is_tcp) record_udp_answer(peer.ip_address);
}

void TcpFallback::record_udp_answer(const IpAddress& ip_address) {
  silence_start_times_.erase(silence_start_times_.begin(),
                             silence_start_times_.upper_bound(get_address_scope(ip_address)));
}

void TcpFallback::dial_peer(const PeerAddress& address) {
  connector_.dial_peer(address);
  std::erase_if(dials_,
                [&](const Dial& dial) { return now_ - dial.last_time > kDialHistoryDuration; });
  auto dial = std::ranges::find(dials_, address, &Dial::address);
  if (dial == dials_.end()) dial = dials_.insert(dial, {address, now_});
  dial->last_time = now_;

  // A DNS name may have any scope.
  const auto ip_address = parse_ip_address(address.host);
  const AddressScope scope = ip_address ? get_address_scope(*ip_address) : AddressScope::kReserved;
  const bool has_udp_link = std::ranges::any_of(peers_, [&](const auto& entry) {
    return !entry.second.is_tcp && get_address_scope(entry.second.address.ip_address) >= scope;
  });
  const bool is_udp_blocked =
      !has_udp_link &&
      now_ - silence_start_times_.try_emplace(scope, now_).first->second >= kUdpSilenceTimeout;
  const Duration age = now_ - dial->first_time;
  const bool is_silent =
      ++dial->attempt_count > kMaxUdpOnlyAttemptCount && age >= kAddressSilenceTimeout;
  if (now_ < dial->next_tcp_time || !(is_udp_blocked || is_silent)) return;
  dial->next_tcp_time = now_ + std::clamp(age / 4, kMinTcpDialInterval, kMaxTcpDialInterval);
  connector_.dial_tcp_peer(address);
}

}  // namespace blockrelay
