#include "peers/slot_policy.h"

#include <algorithm>

namespace blockrelay {
namespace {

/// Fewer random links would let the low-latency links partition the network into regions.
constexpr std::size_t kMinRandomPeerCount = 2;
/// Trades one subnet's share of a node against the peer count of a network with few subnets.
constexpr std::size_t kMaxPeersPerGroup = 3;
/// A period of block activity ends at this pause, or after kMaxActivityPeriod. Links are closed
/// between periods, since a close during a transfer would delay the block.
constexpr Duration kActivityPause = 2s;
constexpr Duration kMaxActivityPeriod = 30s;

/// A peer exceeds a limit once it exceeds both values. Lower values free a useless peer's slot
/// sooner, and disconnect more correct peers that are slow or catching up.
struct InactivityLimit {
  unsigned missed_period_count;
  Duration duration;

  bool is_exceeded(TimePoint now, const ManagedPeer& peer) const {
    return peer.missed_period_count > missed_period_count &&
           now - peer.last_activity_time > duration;
  }
};
constexpr InactivityLimit kEvictionLimit{1, 30s};
constexpr InactivityLimit kDisconnectLimit{3, 5min};

}  // namespace

std::size_t get_outbound_slot_count(const PeerManagerConfig& config) {
  return std::max(config.min_peer_count / 2, config.low_latency_slot_count + kMinRandomPeerCount);
}

bool SlotPolicy::has_inbound_slot(std::uint64_t group, std::size_t dial_count) const {
  const std::size_t inbound_count = peers_.count_peers(PeerRole::kInbound);
  if (config_.max_inbound_peer_count && inbound_count >= *config_.max_inbound_peer_count) {
    return false;
  }
  if (!config_.is_discovery_enabled) {
    return config_.max_inbound_peer_count || peers_.count_accepted_peers() < kMaxInboundPeerLimit;
  }
  return admits_group(group) &&
         peers_.count_accepted_peers() + dial_count < config_.max_peer_count &&
         inbound_count + get_outbound_slot_count(config_) < config_.max_peer_count;
}

ManagedPeer* SlotPolicy::find_evictable_peer(TimePoint now, std::uint64_t group) const {
  if (!admits_group(group)) return nullptr;
  const bool is_dense = book_.is_dense_group(group);
  const std::size_t new_group_count = count_group_peers(group) + 1;
  ManagedPeer* evicted_peer = nullptr;
  std::tuple<bool, std::size_t, TimePoint> max_priority;
  for (auto& [link_id, peer] : peers_) {
    if (peer.role != PeerRole::kInbound) continue;
    const bool is_inactive = kEvictionLimit.is_exceeded(now, peer);
    const std::size_t group_count = count_group_peers(peer.group);
    const bool exceeds_share =
        is_dense_peer(peer) == is_dense ? group_count > new_group_count : !is_dense;
    const std::tuple priority(is_inactive, group_count, peer.connect_time);
    if ((is_inactive || exceeds_share) && (!evicted_peer || priority > max_priority)) {
      evicted_peer = &peer;
      max_priority = priority;
    }
  }
  return evicted_peer;
}

std::ptrdiff_t SlotPolicy::count_free_dense_slots() const {
  return (static_cast<std::ptrdiff_t>(config_.min_peer_count) - 1) / 2 -
         std::count_if(peers_.begin(), peers_.end(),
                       [&](const auto& entry) { return is_dense_peer(entry.second); });
}

bool SlotPolicy::is_dense_peer(const ManagedPeer& peer) const {
  return peer.is_accepted() && peer.role != PeerRole::kConfigured &&
         book_.is_dense_group(peer.group);
}

void SlotPolicy::record_block_activity(TimePoint now, ManagedPeer& active_peer) {
  if (may_close_links(now, activity_start_time_)) {
    activity_start_time_ = now;
    for (auto& [link_id, peer] : peers_) ++peer.missed_period_count;
  }
  active_peer.missed_period_count = 0;
  active_peer.last_activity_time = last_activity_time_ = now;
}

ManagedPeer* SlotPolicy::find_inactive_peer(TimePoint now) const {
  for (auto& [link_id, peer] : peers_) {
    if (peer.is_accepted() && peer.role != PeerRole::kConfigured &&
        kDisconnectLimit.is_exceeded(now, peer)) {
      return &peer;
    }
  }
  return nullptr;
}

bool SlotPolicy::may_close_links(TimePoint now, TimePoint previous_close_time) const {
  return now - last_activity_time_ >= kActivityPause ||
         now - previous_close_time >= kMaxActivityPeriod;
}

std::size_t SlotPolicy::count_group_peers(std::uint64_t group) const {
  return std::count_if(peers_.begin(), peers_.end(), [&](const auto& entry) {
    return entry.second.is_accepted() && entry.second.group == group;
  });
}

/// Without discovery, the operators choose the topology, which may lie in one subnet.
bool SlotPolicy::admits_group(std::uint64_t group) const {
  if (!config_.is_discovery_enabled) return true;
  return count_group_peers(group) < kMaxPeersPerGroup &&
         (!book_.is_dense_group(group) || count_free_dense_slots() > 0 ||
          peers_.count_accepted_peers() < config_.min_peer_count);
}

}  // namespace blockrelay
