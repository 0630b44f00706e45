#include "peers/introducer.h"

#include <algorithm>

namespace blockrelay {
namespace {

/// A link to a peer's peer would add hardly any path. The upper limit bounds a walk's cost.
constexpr std::uint8_t kMinWalkLinkCount = 3;
constexpr std::uint8_t kMaxWalkLinkCount = 6;
/// Exceeds the round trip of the longest walk.
constexpr Duration kRouteTimeout = 2s;
/// Lets the running dials complete, which suffice where most nodes are reachable.
constexpr Duration kFirstRequestDelay = 500ms;
/// The interval grows by half with each round, until the node gains or loses a peer.
constexpr Duration kMinRequestInterval = 1s;
constexpr Duration kMaxRequestInterval = 1min;
constexpr std::size_t kMaxRequestCountPerRound = 6;
/// A peer may send 4 introductions per second after a burst of 12.
constexpr Duration kIntroductionCost = 250ms;
constexpr Duration kMaxIntroductionDebt = 11 * kIntroductionCost;
/// A node makes one offer per second after a burst of 4, whichever peers ask.
constexpr Duration kOfferCost = 1s;
constexpr Duration kMaxOfferDebt = 3 * kOfferCost;
constexpr std::size_t kMaxPortObservationCount = 5;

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
                       Transport& transport, Connector& connector)
    : config_(config),
      dial_filter_(std::move(dial_filter)),
      peers_(peers),
      slots_(slots),
      discovery_(discovery),
      transport_(transport),
      connector_(connector),
      random_(config.random_seed + 3),
      request_interval_(kMinRequestInterval) {}

void Introducer::add_observation(const AddressRecord& observer,
                                 const AddressRecord& local_address) {
  if (!is_ipv4_address(observer.ip_address)) return;
  const std::uint64_t group = get_network_group(observer);
  std::erase_if(observations_, [&](const auto& entry) { return entry.first == group; });
  if (observations_.size() == kMaxPortObservationCount) observations_.erase(observations_.begin());
  observations_.emplace_back(group, local_address);
  has_symmetric_nat_ = std::ranges::none_of(observations_, [&](const auto& entry) {
    const auto is_equal = [&](const auto& other) { return other.second == entry.second; };
    return 2 * std::ranges::count_if(observations_, is_equal) > std::ssize(observations_);
  });
}

void Introducer::handle_introduction(TimePoint now, ManagedPeer& sender,
                                     const PeerMessage& message) {
  if (!sender.is_accepted() || sender.introduction_budget.get_debt(now) > kMaxIntroductionDebt)
    return;
  sender.introduction_budget.take_tokens(now, kIntroductionCost);
  const bool is_first_link = message.records.front().node_id == sender.address.node_id;
  const AddressRecord requester = is_first_link ? sender.address : message.records.front();
  if (!is_address_permitted(requester, sender.address.ip_address)) return;
  const int link_count = is_first_link ? 1 : std::max(2, message.count + 1);
  const auto offer_link = [&] {
    if (is_first_link || offer_budget_.get_debt(now) > kMaxOfferDebt ||
        !start_punch(now, requester, /*is_requester=*/false)) {
      return false;
    }
    offer_budget_.take_tokens(now, kOfferCost);
    send_peer_message(transport_, sender.link_id,
                      {PeerMessage::Type::kOffer, {requester, {config_.local_node_id}}});
    return true;
  };
  if ((link_count >= kMinWalkLinkCount && offer_link()) || link_count >= kMaxWalkLinkCount) return;
  const auto is_next_peer = [&](const ManagedPeer& peer) {
    return peer.link_id != sender.link_id && peer.address.node_id != requester.node_id &&
           is_address_permitted(requester, peer.address.ip_address);
  };
  const PeerMessage next_message{
      PeerMessage::Type::kIntroduction, {requester}, static_cast<std::uint8_t>(link_count)};
  if (!forward_introduction(now, next_message, sender.link_id, is_next_peer)) offer_link();
}

void Introducer::handle_offer(TimePoint now, const ManagedPeer& sender,
                              const PeerMessage& message) {
  const AddressRecord& requester = message.records.front();
  const auto route = std::ranges::find_if(routes_, [&](const Route& other) {
    return other.requester_id == requester.node_id && other.downstream_link_id == sender.link_id &&
           now < other.expiry_time;
  });
  if (route == routes_.end()) return;
  const std::optional<LinkId> upstream_link_id = route->upstream_link_id;
  routes_.erase(route);
  const bool is_first_link = message.records.back().node_id == sender.address.node_id;
  const AddressRecord address = is_first_link ? sender.address : message.records.back();
  if (!is_address_permitted(address, sender.address.ip_address)) return;
  if (!upstream_link_id) {
    start_punch(now, address, /*is_requester=*/true);
  } else if (const ManagedPeer* peer = peers_.find_peer(*upstream_link_id);
             peer && is_address_permitted(address, peer->address.ip_address)) {
    send_peer_message(transport_, peer->link_id, {PeerMessage::Type::kOffer, {requester, address}});
  }
}

bool Introducer::finish_introduction(const AddressRecord& address) {
  return std::erase_if(punches_, [&](const Punch& punch) {
           return punch.address.node_id == address.node_id;
         }) > 0;
}

bool Introducer::has_free_slot(TimePoint now, std::uint64_t group) const {
  return slots_.has_introduced_slot(now, group, discovery_.count_slot_dials());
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
  if (peer_count == 0 || peer_count >= config_.min_peer_count) {
    request_time_ = kNoDeadline;
    return;
  }
  request_time_ = now + request_interval_;
  request_interval_ = std::min(request_interval_ * 3 / 2, kMaxRequestInterval);
  if (has_symmetric_nat_) return;
  const PeerMessage message{PeerMessage::Type::kIntroduction, {{config_.local_node_id}}};
  const auto is_chosen = [](const ManagedPeer& peer) {
    return peer.is_outbound || peer.role == PeerRole::kConfigured;
  };
  const std::size_t expected_count = peer_count + punches_.size();
  const std::size_t end_count =
      std::min(config_.min_peer_count, expected_count + kMaxRequestCountPerRound);
  for (std::size_t count = expected_count; count < end_count; ++count) {
    if (!forward_introduction(now, message, std::nullopt, is_chosen)) return;
  }
}

bool Introducer::forward_introduction(TimePoint now, const PeerMessage& message,
                                      std::optional<LinkId> upstream_link_id,
                                      const LinkFilter& filter) {
  std::vector<LinkId> link_ids;
  for (const auto& [link_id, peer] : peers_) {
    // A peer without an advertisement has no discovery.
    if (peer.is_accepted() && peer.has_advertised &&
        is_message_supported(message.type, peer.wire_version) && filter(peer)) {
      link_ids.push_back(link_id);
    }
  }
  if (link_ids.empty()) return false;
  const LinkId link_id = link_ids[random_() % link_ids.size()];
  std::erase_if(routes_, [&](const Route& route) { return route.expiry_time <= now; });
  routes_.push_back(
      {message.records.front().node_id, upstream_link_id, link_id, now + kRouteTimeout});
  send_peer_message(transport_, link_id, message);
  return true;
}

bool Introducer::start_punch(TimePoint now, const AddressRecord& address, bool is_requester) {
  const auto is_same_node = [&](const Punch& punch) {
    return punch.address.node_id == address.node_id;
  };
  if (has_symmetric_nat_ || !dial_filter_(now, address.node_id) ||
      peers_.find_peer(address.node_id) || std::ranges::any_of(punches_, is_same_node) ||
      !slots_.has_introduced_slot(now, get_network_group(address), discovery_.count_slot_dials(),
                                  punches_.size())) {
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
