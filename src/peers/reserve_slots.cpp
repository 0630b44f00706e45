#include "peers/reserve_slots.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "peers/peer_message.h"

namespace blockrelay {
namespace {

/// The reserve that is open to a node, by its number of peers. Trades the share of unreachable
/// nodes that a network can carry against the uplink of its reachable ones.
constexpr std::array<std::size_t, ReserveSlots::kSufficientPeerCount> kReserveSizes{16, 10, 8, 6};
/// Exceeds a dial with two retries.
constexpr Duration kGrantTimeout = 4s;
/// Such a link is nearly always preferred anyway, and refused nodes dial these ranks first.
constexpr double kMinReserveRankLimit = kPreferredRankLimit / 4;
/// In a small network, about this many nodes admit any one subnet.
constexpr double kReserveNodeCountPerGroup = 4;
/// A reachable node lacks peers only briefly, as at the start of a network.
constexpr Duration kRequestDemandDuration = 30s;
constexpr Duration kUnreachableDemandDuration = 1h;
/// Trades the RTT of a node on TCP against the number of slots that it borrows.
constexpr double kMaxNearerRttShare = 0.6;

}  // namespace

bool ReserveSlots::request_slot(TimePoint now, ManagedPeer& peer) {
  take_grant(received_grants_, now, peer.address.node_id);
  std::size_t peer_count = received_grants_.size();
  for (const auto& [link_id, other] : peers_) {
    peer_count += link_id != peer.link_id && (other.is_slot_request_pending || other.is_accepted());
  }
  if (!peer.is_outbound || peer.was_introduced ||
      !is_message_supported(PeerMessage::Type::kSlotRequest, peer.wire_version)) {
    return false;
  }
  if (peer_count >= kSufficientPeerCount) {
    const std::optional<Duration> max_rtt = find_max_useful_rtt(peer);
    if (!max_rtt) return false;
    peer.slot_reply_deadline = now + *max_rtt;
    peer_count = kSufficientPeerCount - 1;
  }
  peer.is_slot_request_pending = true;
  send_peer_message(
      transport_, peer.link_id,
      {.type = PeerMessage::Type::kSlotRequest, .count = static_cast<std::uint8_t>(peer_count)});
  return true;
}

std::optional<Duration> ReserveSlots::find_max_useful_rtt(const ManagedPeer& candidate) const {
  if (!config_.is_discovery_enabled || !peers_.depends_on_tcp()) return std::nullopt;
  std::vector<Duration> rtts;
  for (const auto& [link_id, peer] : peers_) {
    if (link_id != candidate.link_id && peer.is_accepted())
      rtts.push_back(transport_.get_link_statistics(link_id).min_rtt);
  }
  if (rtts.empty() || rtts.size() >= config_.min_peer_count) return std::nullopt;
  return from_seconds(kMaxNearerRttShare * to_seconds(std::ranges::min(rtts)));
}

void ReserveSlots::handle_reply(TimePoint now, ManagedPeer& peer, bool is_granted) {
  if (!std::exchange(peer.is_slot_request_pending, false)) return;
  const bool has_few_peers =
      peers_.count_accepted_peers() + received_grants_.size() < kSufficientPeerCount;
  if (is_granted && (has_few_peers || now <= peer.slot_reply_deadline)) {
    peer.redial_role = PeerRole::kRandom;
    received_grants_.push_back({peer.address.node_id, now + kGrantTimeout});
  }
  peers_.request_disconnect(peer, "the peer refused the link");
}

void ReserveSlots::handle_request(TimePoint now, ManagedPeer& peer, std::size_t peer_count) {
  if (peer.role != PeerRole::kExchangeOnly || std::exchange(peer.has_requested_slot, true)) return;
  take_grant(grants_, now, peer.address.node_id);
  record_demand(now, peer.group, kRequestDemandDuration);
  const bool is_granted =
      config_.is_discovery_enabled && !config_.max_inbound_peer_count &&
      peer_count < kReserveSizes.size() &&
      peers_.count_peers(PeerRole::kReserve) + grants_.size() < kReserveSizes[peer_count] &&
      slots_.admits_reserve_peer(now, peer.group) &&
      (slots_.has_group_shortage() ||
       ranker_.get_inbound_rank(peer.address) <= compute_rank_limit());
  if (is_granted) grants_.push_back({peer.address.node_id, now + kGrantTimeout});
  send_peer_message(transport_, peer.link_id,
                    {.type = PeerMessage::Type::kSlotReply, .count = is_granted});
}

void ReserveSlots::record_unreachable_peer(TimePoint now, std::uint64_t group) {
  record_demand(now, group, kUnreachableDemandDuration);
}

void ReserveSlots::record_demand(TimePoint now, std::uint64_t group, Duration duration) {
  std::erase_if(demand_times_, [&](const auto& entry) { return entry.second <= now; });
  if (demand_times_.size() < AddressBook::kMaxEntryCount || demand_times_.contains(group))
    demand_times_[group] = std::max(demand_times_[group], now + duration);
}

double ReserveSlots::compute_rank_limit() const {
  const double reachable_count =
      std::max<std::size_t>(1, book_.count_reachable_groups([&](std::uint64_t group) {
        return !demand_times_.contains(group);
      }));
  // The cube keeps a party with 30% of the subnets below kPreferredRankLimit.
  return std::max({kMinReserveRankLimit, kReserveNodeCountPerGroup / reachable_count,
                   std::pow(demand_times_.size() / reachable_count, 3)});
}

bool ReserveSlots::claim_slot(TimePoint now, const ManagedPeer& newcomer) {
  return take_grant(grants_, now, newcomer.address.node_id) &&
         slots_.admits_reserve_peer(now, newcomer.group);
}

bool ReserveSlots::take_grant(std::vector<Grant>& grants, TimePoint now, const NodeId& node_id) {
  std::erase_if(grants, [&](const Grant& grant) { return grant.expiry_time <= now; });
  return std::erase_if(grants, [&](const Grant& grant) { return grant.node_id == node_id; }) > 0;
}

}  // namespace blockrelay
