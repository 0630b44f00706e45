#include "peers/introducer.h"

#include <algorithm>

namespace blockrelay {
namespace {

/// Lets the running dials complete, which suffice where most nodes are reachable.
constexpr Duration kFirstRequestDelay = 500ms;
/// A node that is not known to be behind a NAT, and has several peers, first relies on its dials.
/// Rationale: a party has less influence on those.
constexpr Duration kReachableNodeRequestDelay = 4s;
/// The interval grows by half with each round, until the node gains or loses a peer.
constexpr Duration kMinRequestInterval = 1s;
constexpr Duration kMaxRequestInterval = 1min;
constexpr Duration kSuspectCheckInterval = 3s;
constexpr std::size_t kMaxRequestCountPerRound = 6;
/// Includes the punches that are still running.
constexpr std::size_t kMaxOverloadedRequestCount = 2;
/// A node makes one offer per second after a burst of 4, whichever peers ask.
constexpr Duration kOfferCost = 1s;
constexpr Duration kMaxOfferDebt = 3 * kOfferCost;

struct PunchStep {
  Duration delay;
  /// kDial stands for a dial, and kEnd for the timeout.
  int ttl;
};
constexpr int kDial = 0, kEnd = -1;
/// A packet that reaches a Linux NAT before its node has sent one makes that NAT choose another
/// port. The first packets therefore expire between the two NATs. The last two of the offering node
/// open a NAT that is further away, such as a carrier's.
constexpr PunchStep kRequesterSteps[] = {{0ms, 1},       {40ms, 2},        {80ms, 4},
                                         {120ms, kDial}, {1'120ms, kDial}, {3s, kEnd}};
constexpr PunchStep kOfferSteps[] = {{0ms, 1},      {40ms, 2},     {80ms, 4},
                                     {1'200ms, 64}, {2'200ms, 64}, {4s, kEnd}};

}  // namespace

Introducer::Introducer(const PeerManagerConfig& config, Discovery::DialFilter dial_filter,
                       ManagedPeerTable& peers, const SlotPolicy& slots, const Discovery& discovery,
                       const ReachabilityTester& tester, WalkRouter& walks, ContactLog& connector)
    : config_(config),
      dial_filter_(std::move(dial_filter)),
      peers_(peers),
      slots_(slots),
      discovery_(discovery),
      tester_(tester),
      walks_(walks),
      connector_(connector),
      request_interval_(kMinRequestInterval) {}

void Introducer::handle_introduction(TimePoint now, ManagedPeer& sender,
                                     const PeerMessage& message) {
  // Its walks would take the free slots, and the offers, of the nodes that they reach.
  if (sender.audit.has_failed(now)) return;
  walks_.handle_walk(now, sender, message, [&](const AddressRecord& requester) {
    // The requester can dial such a node. Walks find free slots far sooner than dials do, so a
    // party would take them all.
    if (tester_.get_reachability() == Reachability::kPublic &&
        peers_.count_accepted_peers() >= config_.min_peer_count) {
      return false;
    }
    if (offer_budget_.get_debt(now) > kMaxOfferDebt || !slots_.admits_rank(now, requester) ||
        std::ranges::count(connector_.get_attempts(), requester, &ContactLog::Attempt::address) >
            0 ||
        !start_punch(now, requester, /*is_requester=*/false)) {
      return false;
    }
    offer_budget_.take_tokens(now, kOfferCost);
    return true;
  });
}

void Introducer::handle_offer(TimePoint now, const ManagedPeer& sender,
                              const PeerMessage& message) {
  const auto address = walks_.handle_reply(now, sender, message);
  if (!address || start_punch(now, *address, /*is_requester=*/true)) return;
  // The other node's packets are on their way, and must not reserve this node's port.
  connector_.punch_hole(*address, /*ttl=*/2);
}

bool Introducer::finish_introduction(const AddressRecord& address) {
  return std::erase_if(punches_, [&](const Punch& punch) {
           return punch.address.node_id == address.node_id;
         }) > 0;
}

bool Introducer::has_free_slot(TimePoint now, const ManagedPeer& peer) const {
  return slots_.has_introduced_slot(now, peer.group, /*is_requested=*/peer.is_outbound,
                                    discovery_.count_slot_dials());
}

void Introducer::handle_peer_change(TimePoint now) {
  request_interval_ = kMinRequestInterval;
  request_time_ = std::min(request_time_, now + kFirstRequestDelay);
  deadline_ = std::min(deadline_, request_time_);
}

void Introducer::handle_timeout(TimePoint now) {
  if (now < deadline_) return;
  if (request_time_ <= now) request_introductions(now);
  deadline_ = request_time_;
  advance_punches(now);
}

void Introducer::request_introductions(TimePoint now) {
  const std::size_t peer_count = peers_.count_accepted_peers();
  // Discovery closes a suspect once another peer has replaced it.
  const std::size_t required_count =
      config_.min_peer_count + (slots_.count_free_suspect_slots(now) < 0 ? 2 : 0);
  if (peer_count == 0 || peer_count >= required_count) {
    request_time_ = peer_count == 0 ? kNoDeadline : now + kSuspectCheckInterval;
    shortage_start_time_ = kNoDeadline;
    return;
  }
  shortage_start_time_ = std::min(shortage_start_time_, now);
  request_time_ = now + request_interval_;
  const Reachability reachability = tester_.get_reachability();
  const bool is_urgent =
      reachability == Reachability::kNat ||
      (reachability == Reachability::kUnknown && peer_count < config_.min_peer_count / 2);
  if (!is_urgent && now - shortage_start_time_ < kReachableNodeRequestDelay) return;
  request_interval_ = std::min(request_interval_ * 3 / 2, kMaxRequestInterval);
  if (reachability >= Reachability::kSymmetricNat) return;
  const std::size_t expected_count = peer_count + punches_.size();
  const std::size_t end_count = std::min(
      required_count, discovery_.is_overloaded(now) ? peer_count + kMaxOverloadedRequestCount
                                                    : expected_count + kMaxRequestCountPerRound);
  std::vector<NodeId> excluded_ids;
  const std::span attempts = connector_.get_attempts();
  for (const auto& attempt : attempts.last(std::min(attempts.size(), kMaxExcludedNodeCount)))
    excluded_ids.push_back(attempt.address.node_id);
  for (std::size_t count = expected_count; count < end_count; ++count)
    walks_.start_walk(now, PeerMessage::Type::kIntroduction, excluded_ids);
}

bool Introducer::start_punch(TimePoint now, const AddressRecord& address, bool is_requester) {
  const auto is_same_node = [&](const Punch& punch) {
    return punch.address.node_id == address.node_id;
  };
  if (tester_.get_reachability() >= Reachability::kSymmetricNat ||
      !dial_filter_(now, address.node_id) || peers_.find_peer(address.node_id) ||
      std::ranges::any_of(punches_, is_same_node) ||
      !slots_.has_introduced_slot(now, get_network_group(address), is_requester,
                                  discovery_.count_slot_dials(), punches_.size())) {
    return false;
  }
  punches_.push_back({address, is_requester, now});
  deadline_ = std::min(deadline_, now);
  return true;
}

void Introducer::advance_punches(TimePoint now) {
  for (auto punch = punches_.begin(); punch != punches_.end();) {
    const PunchStep& step =
        (punch->is_requester ? kRequesterSteps : kOfferSteps)[punch->step_index];
    const AddressRecord& address = punch->address;
    if (now < punch->start_time + step.delay) {
      deadline_ = std::min(deadline_, punch->start_time + step.delay);
      ++punch;
    } else if (step.ttl == kEnd) {
      punch = punches_.erase(punch);
    } else {
      ++punch->step_index;
      if (step.ttl == kDial) {
        connector_.dial_peer(to_peer_address(address));
      } else {
        connector_.punch_hole(address, step.ttl);
      }
    }
  }
}

}  // namespace blockrelay
