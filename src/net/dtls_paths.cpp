// The part of DtlsEndpoint that follows and validates changes of a link's path.
#include <algorithm>

#include "crypto/random.h"
#include "net/dtls_endpoint.h"

namespace blockrelay {
namespace {

enum class PathMessageType : std::uint8_t { kChallenge, kResponse };
/// The type, then the nonce.
constexpr std::size_t kPathMessageBytes = 1 + 8;
/// Trades the time lost with one challenge against the packets that a false address receives.
constexpr Duration kPathChallengeInterval = 100ms;
/// Records from unknown addresses get 20,000 decryptions per second, or 1% of a core.
constexpr Duration kTrialDecryptionCost = 50us;
constexpr Duration kMaxTrialDecryptionDebt = 100ms;

}  // namespace

void DtlsEndpoint::try_temporary_port(TimePoint now, const DtlsSession& session) {
  std::erase_if(silent_addresses_, [&](const auto& entry) {
    return now - entry.second.last_dial_time > 2 * kTemporaryPortInterval;
  });
  const SocketAddress& address = session.get_path().remote_address;
  SilentAddress& state =
      silent_addresses_.try_emplace(address, SilentAddress{now + kTemporaryPortInterval})
          .first->second;
  state.last_dial_time = now;
  if (now < state.next_attempt_time) return;
  state.next_attempt_time = now + kTemporaryPortInterval;
  context_.send_datagram({.remote_address = address, .has_temporary_port = true},
                         session.get_client_hello());
}

bool DtlsEndpoint::is_temporary_port_used() const {
  return std::ranges::any_of(
             link_ids_,
             [&](const auto& entry) { return get_path(entry.second).has_temporary_port; }) ||
         std::ranges::any_of(handshakes_, [](const auto& entry) {
           return entry.second.session->get_path().has_temporary_port;
         });
}

bool DtlsEndpoint::handle_moved_record(TimePoint now, TimePoint arrival_time,
                                       const NetworkPath& path, ByteSpan record) {
  for (const auto& [address, link_id] : link_ids_) {
    Link& link = links_[get_link_index(link_id)];
    if (link.session->get_wire_version() < 3 || !link.session->is_sequence_plausible(record))
      continue;
    if (link.new_path != path) {
      if (trial_budget_.get_debt(now) > kMaxTrialDecryptionDebt) continue;
      trial_budget_.take_tokens(now, kTrialDecryptionCost);
    }
    const bool is_newest = link.session->is_sequence_newest(record);
    Bytes copy(record.begin(), record.end());  // A failed decryption overwrites it.
    const ByteSpan packet = link.session->decrypt_packet(copy);
    check_key_use(link);
    if (packet.empty()) continue;
    link.last_packet_time = arrival_time;
    link.redial_time = kNoDeadline;
    if (DtlsContentType{record.front()} == DtlsContentType::kPathValidation) {
      handle_path_message(link, path, packet);
    } else {
      // An older record has only been delayed on an earlier path.
      if (is_newest) challenge_path(now, link, path);
      listener_.handle_packets(arrival_time, link.link_id, std::array{packet});
    }
    return true;
  }
  return false;
}

TimePoint DtlsEndpoint::try_udp_path(TimePoint now, Link& link) {
  const SocketAddress& address = link.session->get_path().remote_address;
  if (!address.is_tcp() || !link.is_outbound) return kNoDeadline;
  if (link.udp_attempt_time <= now) {
    link.udp_attempt_time = now + get_udp_attempt_interval(now - link.start_time);
    challenge_path(now, link, {{address.ip_address, address.port}});
  }
  return link.udp_attempt_time;
}

void DtlsEndpoint::challenge_path(TimePoint now, Link& link, const NetworkPath& path) {
  if (now < link.next_challenge_time || path.remote_address.is_tcp()) return;
  link.next_challenge_time = now + kPathChallengeInterval;
  if (std::exchange(link.new_path, path) != path) fill_random_bytes(link.path_nonce);
  send_path_message(link, path, static_cast<std::uint8_t>(PathMessageType::kChallenge),
                    link.path_nonce);
}

void DtlsEndpoint::handle_path_message(Link& link, const NetworkPath& path, ByteSpan message) {
  if (message.size() != kPathMessageBytes || link.session->get_wire_version() < 3) return;
  const PathMessageType type{message.front()};
  const ByteSpan nonce = message.subspan(1);
  if (type == PathMessageType::kChallenge) {
    return send_path_message(link, path, static_cast<std::uint8_t>(PathMessageType::kResponse),
                             nonce);
  }
  if (type != PathMessageType::kResponse || !link.new_path ||
      link.new_path->remote_address != path.remote_address ||
      !std::ranges::equal(nonce, link.path_nonce)) {
    return;
  }
  link.new_path.reset();
  link.next_challenge_time = kDistantPast;
  link.session->set_path(path);
  std::ranges::find(link_ids_, link.link_id, &decltype(link_ids_)::value_type::second)->first =
      path.remote_address;
  listener_.handle_address_change(link.link_id, path.remote_address.ip_address,
                                  path.remote_address.port);
}

void DtlsEndpoint::send_path_message(Link& link, const NetworkPath& path, std::uint8_t type,
                                     ByteSpan nonce) {
  std::array<std::uint8_t, kShortRecordHeaderBytes + kPathMessageBytes + kRecordTagBytes> record{};
  record[kShortRecordHeaderBytes] = type;
  std::ranges::copy(nonce, &record[kShortRecordHeaderBytes + 1]);
  link.session->encrypt_packet(record, DtlsContentType::kPathValidation);
  context_.send_datagram(path, record);
}

}  // namespace blockrelay
