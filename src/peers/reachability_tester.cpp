#include "peers/reachability_tester.h"

#include <algorithm>
#include <utility>

namespace blockrelay {
namespace {

/// One lost probe, or one false reply, must not decide a test.
constexpr std::size_t kWalkCountPerTest = 3;
constexpr std::size_t kMinProbeReplyCount = 2;
/// Lets the first peer's advertisement arrive.
constexpr Duration kFirstTestDelay = 400ms;
constexpr Duration kTestDuration = 1'500ms;
/// The interval grows by half with each test. A test that gets no replies is repeated soon at
/// first.
constexpr Duration kMinTestInterval = 1s;
constexpr Duration kMinConclusiveTestInterval = 30s;
constexpr Duration kMaxTestInterval = 15min;
/// A node sends 4 probes per second after a burst of 8, whichever peers ask.
constexpr Duration kProbeCost = 250ms;
constexpr Duration kMaxProbeDebt = 7 * kProbeCost;
constexpr std::size_t kMaxPortObservationCount = 5;
/// A redial within this time may reuse its flow, whose port is not that of the latest one.
constexpr Duration kFlowLifetime = 2min;
/// A NAT that has reused a port for half of the recent flows is not symmetric, even if collisions
/// then change it often.
constexpr Duration kSharedPortMemory = 15min;

}  // namespace

ReachabilityTester::ReachabilityTester(const PeerManagerConfig& config, ManagedPeerTable& peers,
                                       WalkRouter& walks, Transport& transport,
                                       ContactLog& connector)
    : peers_(peers),
      walks_(walks),
      transport_(transport),
      connector_(connector),
      is_enabled_(!config.advertised_address),
      test_interval_(kMinTestInterval) {}

void ReachabilityTester::add_observation(TimePoint now, const AddressRecord& observer,
                                         const AddressRecord& local_address) {
  if (!is_ipv4_address(observer.ip_address)) return;
  const std::uint64_t group = get_network_group(observer);
  std::erase_if(flow_times_, [&](const auto& entry) { return now - entry.second > kFlowLifetime; });
  if (!flow_times_.insert_or_assign(group, now).second &&
      std::ranges::count(observations_, local_address,
                         &decltype(observations_)::value_type::second) > 0)
    return;
  std::erase_if(observations_, [&](const auto& entry) { return entry.first == group; });
  if (observations_.size() == kMaxPortObservationCount) observations_.erase(observations_.begin());
  observations_.emplace_back(group, local_address);
  walks_.set_external_port(local_address.port);
  const auto is_shared = [&](const auto& entry) {
    const auto is_equal = [&](const auto& other) { return other.second == entry.second; };
    return std::ranges::count_if(observations_, is_equal) > 1;
  };
  // Over many flows, a symmetric NAT draws one port twice by chance.
  const std::size_t shared_count = std::ranges::count_if(observations_, is_shared);
  if (2 * shared_count >= observations_.size()) shared_port_time_ = now;
  has_varying_port_ = observations_.size() > 1 && shared_port_time_ < now - kSharedPortMemory;
}

Reachability ReachabilityTester::get_reachability() const {
  if (peers_.depends_on_tcp()) return Reachability::kTcp;
  if (is_reachable_ == true) return Reachability::kPublic;
  if (has_varying_port_) return Reachability::kSymmetricNat;
  return is_reachable_ ? Reachability::kNat : Reachability::kUnknown;
}

void ReachabilityTester::handle_link_up(TimePoint now, const ManagedPeer& peer) {
  const AddressRecord& address = peer.address;
  if (!peer.is_outbound && !peer.was_introduced && !peer.is_tcp &&
      get_address_scope(address.ip_address) == AddressScope::kPublic &&
      !connector_.contains_contact(address.ip_address, address.port)) {
    has_been_dialled_ = true;
    is_reachable_ = true;
  }
  send_verdict(peer);
  if (is_enabled_ && deadline_ == kNoDeadline && peer.is_accepted())
    deadline_ = now + kFirstTestDelay;
}

void ReachabilityTester::handle_walk(TimePoint now, ManagedPeer& sender,
                                     const PeerMessage& message) {
  walks_.handle_walk(now, sender, message, [&](const AddressRecord& requester) {
    if (probe_budget_.get_debt(now) > kMaxProbeDebt ||
        connector_.contains_contact(requester.ip_address, requester.port))
      return false;
    probe_budget_.take_tokens(now, kProbeCost);
    connector_.send_probe(requester);
    return true;
  });
}

void ReachabilityTester::handle_reply(TimePoint now, const ManagedPeer& sender,
                                      const PeerMessage& message) {
  reply_count_ += walks_.handle_reply(now, sender, message).has_value();
}

void ReachabilityTester::handle_probe(const IpAddress& ip_address, std::uint16_t port) {
  if (!is_testing_) return;
  if (connector_.contains_contact(ip_address, port)) {
    has_received_void_probe_ = true;
    return;
  }
  has_received_probe_ = true;
  is_reachable_ = true;
}

void ReachabilityTester::handle_timeout(TimePoint now) {
  if (now < deadline_) return;
  if (is_testing_) return finish_test(now);
  if (peers_.count_accepted_peers() == 0) {
    deadline_ = kNoDeadline;
    test_interval_ = kMinTestInterval;
    return;
  }
  if (peers_.depends_on_tcp()) {
    deadline_ = now + kMinConclusiveTestInterval;
    return;
  }
  is_testing_ = true;
  has_received_probe_ = has_received_void_probe_ = false;
  reply_count_ = 0;
  deadline_ = now + kTestDuration;
  for (std::size_t count = 0; count < kWalkCountPerTest; ++count)
    walks_.start_walk(now, PeerMessage::Type::kProbe);
}

void ReachabilityTester::finish_test(TimePoint now) {
  is_testing_ = false;
  has_received_probe_ |= std::exchange(has_been_dialled_, false);
  if (has_received_probe_ || (reply_count_ >= kMinProbeReplyCount && !has_received_void_probe_)) {
    test_interval_ = std::max(test_interval_, kMinConclusiveTestInterval);
    if (std::exchange(is_reachable_, has_received_probe_) != has_received_probe_) {
      for (const auto& [link_id, peer] : peers_) send_verdict(peer);
    }
  }
  deadline_ = now + test_interval_;
  test_interval_ = std::min(test_interval_ * 3 / 2, kMaxTestInterval);
}

void ReachabilityTester::send_verdict(const ManagedPeer& peer) {
  constexpr auto kType = PeerMessage::Type::kUnreachable;
  // A peer infers Reachability::kTcp from the link.
  const Reachability reachability = get_reachability();
  if ((reachability == Reachability::kNat || reachability == Reachability::kSymmetricNat) &&
      is_enabled_ && is_message_supported(kType, peer.wire_version))
    send_peer_message(transport_, peer.link_id, {kType});
}

}  // namespace blockrelay
