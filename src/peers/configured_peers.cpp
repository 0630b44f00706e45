#include "peers/configured_peers.h"

#include <algorithm>

#include "base/input_error.h"

namespace blockrelay {
namespace {

constexpr std::size_t kMaxConfiguredPeerCount = kMaxLinkCount / 2;
/// Every address is then dialled within 3.2 s.
constexpr std::size_t kMaxAddressCountPerPeer = 8;
/// These three trade the time to reconnect against the handshake traffic to a stopped peer.
constexpr Duration kMinRedialInterval = 400ms;
constexpr Duration kMaxRedialInterval = 10s;
constexpr Duration kFastRedialPeriod = 60s;

Duration get_redial_interval(Duration outage_duration) {
  if (outage_duration < kFastRedialPeriod) return kMinRedialInterval;
  return std::min(outage_duration / 60, kMaxRedialInterval);
}

}  // namespace

void ConfiguredPeers::add_address(const PeerAddress& address, bool is_connected) {
  if (!contains_peer(address.node_id)) {
    check_range("configured_peer_count", peers_.size() + 1, 0, kMaxConfiguredPeerCount);
  }
  Peer& peer = peers_[address.node_id];
  if (std::ranges::count(peer.addresses, address) > 0) return;
  check_range("peer_address_count", peer.addresses.size() + 1, 1, kMaxAddressCountPerPeer);
  peer.addresses.push_back(address);
  peer.is_connected = is_connected;
  deadline_ = kDistantPast;
}

std::vector<PeerAddress> ConfiguredPeers::get_addresses() const {
  std::vector<PeerAddress> addresses;
  for (const auto& [node_id, peer] : peers_) {
    std::ranges::copy(peer.addresses, std::back_inserter(addresses));
  }
  return addresses;
}

void ConfiguredPeers::set_connected(const NodeId& node_id, bool is_connected) {
  if (!contains_peer(node_id)) return;
  Peer& peer = peers_.at(node_id);
  peer.is_connected = is_connected;
  peer.first_dial_time = kNoDeadline;
  peer.next_dial_time = peer.min_dial_time;
  if (!is_connected) deadline_ = std::min(deadline_, peer.next_dial_time);
}

void ConfiguredPeers::defer_dial(const NodeId& node_id, TimePoint next_dial_time) {
  if (!contains_peer(node_id)) return;
  Peer& peer = peers_.at(node_id);
  peer.next_dial_time = peer.min_dial_time = std::max(peer.min_dial_time, next_dial_time);
}

void ConfiguredPeers::set_refused(const NodeId& node_id, bool has_refused) {
  if (contains_peer(node_id)) peers_.at(node_id).has_refused = has_refused;
}

void ConfiguredPeers::cancel_deferral(TimePoint now, const NodeId& node_id) {
  if (!contains_peer(node_id)) return;
  Peer& peer = peers_.at(node_id);
  peer.next_dial_time = peer.min_dial_time = std::min(peer.min_dial_time, now + kMinRedialInterval);
  deadline_ = std::min(deadline_, peer.next_dial_time);
}

void ConfiguredPeers::set_backoff_enabled(bool is_enabled) {
  is_backoff_enabled_ = is_enabled;
  if (is_enabled) return;
  for (auto& [node_id, peer] : peers_) peer.next_dial_time = peer.min_dial_time;
  deadline_ = kDistantPast;
}

void ConfiguredPeers::dial_due_peers(TimePoint now, Connector& connector) {
  if (now < deadline_) return;
  deadline_ = kNoDeadline;
  for (auto& [node_id, peer] : peers_) {
    if (peer.is_connected) continue;
    if (peer.next_dial_time <= now) {
      peer.first_dial_time = std::min(peer.first_dial_time, now);
      peer.next_dial_time =
          now + (is_backoff_enabled_ ? get_redial_interval(now - peer.first_dial_time)
                                     : kMinRedialInterval);
      peer.min_dial_time = now + kMinRedialInterval;
      connector.dial_peer(peer.addresses[peer.dial_count++ % peer.addresses.size()]);
    }
    deadline_ = std::min(deadline_, peer.next_dial_time);
  }
}

}  // namespace blockrelay
