#include "peers/slot_policy.h"

#include <algorithm>
#include <set>

namespace blockrelay {
namespace {

/// Fewer random links would let the low-latency links partition the network into regions.
constexpr std::size_t kMinRandomPeerCount = 2;
/// Trades one subnet's share of a node against the peer count of a network with few subnets.
constexpr std::size_t kMaxPeersPerGroup = 3;
/// Trades a party's share of the links against the refusals before a newcomer finds a slot.
constexpr std::size_t kRankedSlotCount = 2;
/// Three times the demand if 4% of the nodes lack UDP and 30% are public.
constexpr std::ptrdiff_t kMaxInboundTcpPeerCount = 2;
/// A new peer is suspect if its first audit takes longer. This allows one request for each sample.
constexpr Duration kFirstAuditTimeout = 5s;
/// Trades the rate at which a party's subnets get a new chance against the time for which the
/// correct nodes of a penalized subnet are suspect.
constexpr Duration kPenaltyDuration = 1h;
constexpr std::size_t kMaxPenaltyCount = 1'024;
/// Exceeds the timeout of a startup, but not a long catch-up.
constexpr Duration kMaxStartDuration = 90s;
/// Peers may still depend on a node for this long after it has verified a block.
constexpr Duration kForwardingDuration = 2s;
/// Neither a withheld block nor a sequence of blocks postpones evictions for longer.
constexpr Duration kMaxTransitDuration = 10s;

}  // namespace

std::size_t get_outbound_slot_count(const PeerManagerConfig& config) {
  return std::max(config.min_peer_count / 2, config.low_latency_slot_count + kMinRandomPeerCount);
}

bool SlotPolicy::has_inbound_slot(TimePoint now, std::uint64_t group,
                                  std::size_t dial_count) const {
  return admits_group(now, group) &&
         peers_.count_peers(PeerRole::kInbound) < get_inbound_slot_count() &&
         (!config_.is_discovery_enabled ||
          (peers_.count_accepted_peers() + dial_count < config_.max_peer_count &&
           admits_unproven_peer(now)));
}

bool SlotPolicy::has_introduced_slot(TimePoint now, std::uint64_t group, bool is_requested,
                                     std::size_t dial_count, std::size_t pending_count) const {
  const std::size_t slot_count = config_.max_inbound_peer_count.value_or(
      get_inbound_slot_count() + config_.low_latency_slot_count);
  return peers_.count_peers(PeerRole::kInbound) + pending_count < slot_count &&
         peers_.count_accepted_peers() + dial_count + pending_count < config_.max_peer_count &&
         admits_group(now, group) && (is_requested || admits_unproven_peer(now));
}

bool SlotPolicy::admits_rank(TimePoint now, const AddressRecord& newcomer) const {
  // Suspects must not keep a correct node out.
  const std::size_t peer_count = std::ranges::count_if(peers_, [&](const auto& entry) {
    const ManagedPeer& peer = entry.second;
    return peer.is_accepted() && peer.role != PeerRole::kReserve && !is_suspect_peer(now, peer);
  });
  return !applies_public_limits(newcomer) ||
         peer_count + kRankedSlotCount < config_.max_peer_count ||
         ranker_.get_inbound_rank(newcomer) < kPreferredRankLimit;
}

bool SlotPolicy::admits_tcp_peer(const AddressRecord& newcomer) const {
  const auto is_tcp_peer = [](const auto& entry) {
    return entry.second.is_tcp && entry.second.role == PeerRole::kInbound;
  };
  return !applies_public_limits(newcomer) ||
         std::ranges::count_if(peers_, is_tcp_peer) < kMaxInboundTcpPeerCount;
}

bool SlotPolicy::applies_public_limits(const AddressRecord& newcomer) const {
  return config_.is_discovery_enabled && !config_.max_inbound_peer_count && !has_group_shortage_ &&
         get_address_scope(newcomer.ip_address) == AddressScope::kPublic;
}

bool SlotPolicy::admits_reserve_peer(TimePoint now, std::uint64_t group) const {
  return admits_group(now, group) && admits_unproven_peer(now) &&
         (has_group_shortage_ || count_group_peers(group) == 0);
}

bool SlotPolicy::evict_for_newcomer(TimePoint now, const AddressRecord& newcomer) {
  const std::uint64_t group = get_network_group(newcomer);
  const Penalty* penalty = find_penalty(eviction_penalties_, now, group);
  ManagedPeer* peer = find_evictable_peer(
      now, newcomer, penalty ? penalty->expiry_time - kPenaltyDuration : kDistantPast);
  if (peer == nullptr) return false;
  add_penalty(eviction_penalties_, now, group);
  evict_peer(now, *peer, "evicted for a new peer");
  return true;
}

ManagedPeer* SlotPolicy::find_evictable_peer(TimePoint now, const AddressRecord& newcomer,
                                             TimePoint min_connect_time) const {
  const std::uint64_t group = get_network_group(newcomer);
  if (!admits_group(now, group)) return nullptr;
  const double rank_limit = get_rank_limit(newcomer);
  const bool has_preferred_slots = config_.is_discovery_enabled && get_inbound_slot_count() > 1;
  const auto is_preferred = [&](const AddressRecord& address) {
    return ranker_.get_inbound_rank(address) < rank_limit ||
           (has_preferred_slots && is_sole_peer_of_ip_version(address));
  };
  const std::size_t group_count = count_group_peers(group);
  const bool is_newcomer_preferred =
      group_count == 0 && is_preferred(newcomer) && !is_starting(now);
  return find_worst_peer(now, [&](const ManagedPeer& peer) {
    if (peer.role != PeerRole::kInbound) return false;
    if (peer.audit.has_failed(now)) return true;
    if (is_protected_by_transit(now, peer)) return false;
    const bool is_suspect = is_suspect_peer(now, peer);
    if (is_suspect != is_suspect_group(now, group)) return is_suspect;
    return count_group_peers(peer.group) > group_count + 1 ||
           (is_newcomer_preferred && peer.connect_time >= min_connect_time &&
            !is_preferred(peer.address) && !is_protected_leaf(peer));
  });
}

bool SlotPolicy::is_full_group(std::uint64_t group) const {
  return !has_group_shortage_ && count_group_peers(group) >= kMaxPeersPerGroup;
}

bool SlotPolicy::is_overfull_group(std::uint64_t group) const {
  return !has_group_shortage_ && count_group_peers(group) > kMaxPeersPerGroup;
}

std::size_t SlotPolicy::count_groups() const {
  std::set<std::uint64_t> groups;
  for (const auto& [link_id, peer] : peers_) {
    if (peer.is_accepted() && peer.role != PeerRole::kReserve) groups.insert(peer.group);
  }
  return groups.size();
}

void SlotPolicy::update_group_shortage() {
  has_group_shortage_ = has_group_shortage_ && count_groups() < get_outbound_slot_count(config_);
}

ManagedPeer* SlotPolicy::find_evictable_group_peer(TimePoint now, std::uint64_t group) const {
  return find_worst_peer(now, [&](const ManagedPeer& peer) {
    if (!peer.has_inbound_role() || peer.group != group) return false;
    if (peer.audit.has_failed(now)) return true;
    return !is_protected_by_transit(now, peer) && !is_protected_leaf(peer);
  });
}

bool SlotPolicy::make_room_in_group(TimePoint now, std::uint64_t group) {
  if (!is_full_group(group)) return true;
  ManagedPeer* peer = find_evictable_group_peer(now, group);
  if (peer == nullptr) return false;
  evict_peer(now, *peer, "evicted for an outbound peer of the same subnet");
  return true;
}

ManagedPeer* SlotPolicy::find_worst_peer(TimePoint now, const PeerFilter& filter) const {
  const auto get_retention_priority = [&](const ManagedPeer& peer) {
    return std::tuple(!peer.audit.has_failed(now), !is_suspect_peer(now, peer),
                      kMaxLinkCount - count_group_peers(peer.group), peer.last_delivery_time,
                      now - peer.connect_time);
  };
  ManagedPeer* worst_peer = nullptr;
  for (auto& [link_id, peer] : peers_) {
    if (peer.is_replaceable() && filter(peer) &&
        (!worst_peer || get_retention_priority(peer) < get_retention_priority(*worst_peer))) {
      worst_peer = &peer;
    }
  }
  return worst_peer;
}

void SlotPolicy::evict_peer(TimePoint now, ManagedPeer& peer, std::string_view reason) {
  if (is_suspect_peer(now, peer)) add_penalty(penalties_, now, peer.group);
  peers_.request_disconnect(peer, reason);
}

void SlotPolicy::add_penalty(std::vector<Penalty>& penalties, TimePoint now, std::uint64_t group) {
  if (find_penalty(penalties, now, group) != nullptr) return;
  if (penalties.size() == kMaxPenaltyCount) penalties.erase(penalties.begin());
  penalties.push_back({group, now + kPenaltyDuration});
}

const SlotPolicy::Penalty* SlotPolicy::find_penalty(const std::vector<Penalty>& penalties,
                                                    TimePoint now, std::uint64_t group) {
  const auto first_active = std::ranges::upper_bound(penalties, now, {}, &Penalty::expiry_time);
  const auto penalty = std::ranges::find(first_active, penalties.end(), group, &Penalty::group);
  return penalty == penalties.end() ? nullptr : &*penalty;
}

bool SlotPolicy::is_penalized_group(TimePoint now, std::uint64_t group) const {
  return find_penalty(penalties_, now, group) != nullptr;
}

bool SlotPolicy::is_dense_group(std::uint64_t group) const {
  return !has_group_shortage_ && book_.is_dense_group(group);
}

bool SlotPolicy::is_suspect_group(TimePoint now, std::uint64_t group) const {
  return is_dense_group(group) || is_penalized_group(now, group);
}

bool SlotPolicy::is_suspect_peer(TimePoint now, const ManagedPeer& peer) const {
  const PeerAudit& audit = peer.audit;
  return peer.is_replaceable() &&
         (peer.was_group_penalized || is_dense_group(peer.group) || audit.has_failed(now) ||
          (!audit.has_ever_passed && audit.start_time <= now - kFirstAuditTimeout));
}

std::ptrdiff_t SlotPolicy::count_free_suspect_slots(TimePoint now) const {
  return static_cast<std::ptrdiff_t>(config_.min_peer_count / 4) -
         std::ranges::count_if(
             peers_, [&](const auto& entry) { return is_suspect_peer(now, entry.second); });
}

void SlotPolicy::begin_start(TimePoint now) {
  start_end_time_ = std::min(start_end_time_, now + kMaxStartDuration);
}

void SlotPolicy::record_block_start(TimePoint now) { set_transit_end(now, kMaxTransitDuration); }

void SlotPolicy::record_verified_block(TimePoint now) { set_transit_end(now, kForwardingDuration); }

void SlotPolicy::set_transit_end(TimePoint now, Duration delay) {
  if (transit_end_time_ <= now) transit_start_time_ = now;
  transit_end_time_ = now + delay;
}

bool SlotPolicy::is_block_in_transit(TimePoint now) const {
  return now < std::min(transit_end_time_, transit_start_time_ + kMaxTransitDuration);
}

std::size_t SlotPolicy::get_inbound_slot_count() const {
  const std::size_t configured_count = peers_.count_peers(PeerRole::kConfigured);
  if (!config_.is_discovery_enabled) {
    return config_.max_inbound_peer_count.value_or(kMaxInboundPeerLimit - configured_count);
  }
  const std::size_t outbound_count =
      std::min(config_.max_peer_count, get_outbound_slot_count(config_));
  return config_.max_inbound_peer_count.value_or(config_.max_peer_count - outbound_count);
}

bool SlotPolicy::is_protected_by_transit(TimePoint now, const ManagedPeer& peer) const {
  return peer.audit.has_ever_passed && is_block_in_transit(now);
}

bool SlotPolicy::is_protected_leaf(const ManagedPeer& peer) const {
  const auto is_leaf = [](const ManagedPeer& other) {
    return other.role == PeerRole::kInbound && !other.has_advertised && !other.has_evicted_peer;
  };
  const std::size_t older_count = std::ranges::count_if(peers_, [&](const auto& entry) {
    const ManagedPeer& other = entry.second;
    return is_leaf(other) &&
           std::tie(other.connect_time, other.link_id) < std::tie(peer.connect_time, peer.link_id);
  });
  return is_leaf(peer) && older_count < get_inbound_slot_count() / 2;
}

bool SlotPolicy::is_sole_peer_of_ip_version(const AddressRecord& address) const {
  return std::ranges::none_of(peers_, [&](const auto& entry) {
    const AddressRecord& other = entry.second.address;
    return entry.second.is_replaceable() && other.node_id != address.node_id &&
           is_ipv4_address(other.ip_address) == is_ipv4_address(address.ip_address);
  });
}

std::size_t SlotPolicy::count_group_peers(std::uint64_t group) const {
  return std::count_if(peers_.begin(), peers_.end(), [&](const auto& entry) {
    return entry.second.is_accepted() && entry.second.group == group;
  });
}

/// Without discovery, the operators choose the topology, which may lie in one subnet.
bool SlotPolicy::admits_group(TimePoint now, std::uint64_t group) const {
  if (!config_.is_discovery_enabled) return true;
  return !is_full_group(group) &&
         (!is_suspect_group(now, group) || count_free_suspect_slots(now) > 0 ||
          peers_.count_accepted_peers() < config_.min_peer_count);
}

bool SlotPolicy::admits_unproven_peer(TimePoint now) const {
  const std::size_t unproven_count = std::ranges::count_if(peers_, [&](const auto& entry) {
    const ManagedPeer& peer = entry.second;
    return is_suspect_peer(now, peer) ||
           (peer.is_replaceable() && peer.audit.is_running() && !peer.audit.has_ever_passed);
  });
  const std::size_t peer_count =
      peers_.count_accepted_peers() + peers_.count_peers(PeerRole::kReserve);
  return peer_count < config_.min_peer_count || unproven_count + 1 < peer_count - unproven_count;
}

double SlotPolicy::get_rank_limit(const AddressRecord& newcomer) const {
  if (!config_.is_discovery_enabled) return 0;
  std::vector ranks{ranker_.get_inbound_rank(newcomer)};
  for (const auto& [link_id, peer] : peers_) {
    if (peer.role == PeerRole::kInbound) ranks.push_back(ranker_.get_inbound_rank(peer.address));
  }
  std::ranges::sort(ranks);
  ranks.resize(get_inbound_slot_count() / 2 + 1, 1);
  return std::min(kPreferredRankLimit, ranks.back());
}

}  // namespace blockrelay
