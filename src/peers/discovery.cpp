#include "peers/discovery.h"

#include <algorithm>
#include <utility>

#include "peers/peer_message.h"

namespace blockrelay {
namespace {

/// These three trade the time to fill a slot against handshakes and address messages.
constexpr Duration kUpdateInterval = 1s;
constexpr unsigned kMaxDialAttemptCount = 3;
constexpr Duration kAddressRequestInterval = 2s;
/// Trials of low-latency peers are frequent at first, and become rare as they stop paying off.
constexpr Duration kInitialTrialInterval = 2s;
constexpr Duration kMaxTrialInterval = 10min;
/// Trades the time to rejoin a long partition against link churn.
constexpr Duration kRotationInterval = 5min;
/// By this age, a link has an RTT estimate and has not been refused.
constexpr Duration kTrialDuration = 2s;
/// Keeps a closed peer from being the next one dialled.
constexpr Duration kRedialDelayAfterClose = 1min;
/// A link that ends after this silence has timed out, and was not closed by either node.
constexpr Duration kMinLostPeerSilence = 5s;
/// These two bound the handshake traffic to stopped nodes, which is about 0.7 kB/s for each.
constexpr std::size_t kMaxLostPeerCount = 4;
constexpr Duration kLostPeerRedialPeriod = 10min;
/// An inbound link of this age is not another node's trial or sample.
constexpr Duration kMinLastingLinkAge = 5s;
/// These two trade the detection of dense groups against handshakes (journal/discovery.md).
constexpr std::size_t kSampleCountPerInboundPeer = 8;
constexpr std::size_t kMaxPendingSampleCount = 64;

}  // namespace

Discovery::Discovery(const PeerManagerConfig& config, DialFilter dial_filter,
                     ManagedPeerTable& peers, AddressBook& book, const SlotPolicy& slots,
                     Transport& transport, Connector& connector)
    : config_(config),
      dial_filter_(std::move(dial_filter)),
      peers_(peers),
      book_(book),
      slots_(slots),
      transport_(transport),
      connector_(connector),
      random_(~config.random_seed),
      trial_interval_(kInitialTrialInterval) {}

std::optional<PeerRole> Discovery::finish_dial(const AddressRecord& address) {
  const auto dial = std::find_if(dials_.begin(), dials_.end(),
                                 [&](const Dial& other) { return other.address == address; });
  if (dial == dials_.end()) return std::nullopt;
  const PeerRole role = dial->role;
  dials_.erase(dial);
  return role;
}

std::size_t Discovery::count_slot_dials() const {
  return dials_.size() - std::ranges::count(dials_, PeerRole::kExchangeOnly, &Dial::role);
}

void Discovery::request_addresses(LinkId link_id) {
  peers_.get_peer(link_id).is_address_request_pending = true;
  send_peer_message(transport_, link_id, {PeerMessage::Type::kGetAddresses});
}

void Discovery::handle_link_down(TimePoint now, const ManagedPeer& peer) {
  if (peer.has_occupied_slot) schedule_update(now);
  if (!peer.is_outbound || !peer.is_accepted()) return;
  const TimePoint receive_time = transport_.get_link_statistics(peer.link_id).last_receive_time;
  if (now - receive_time < kMinLostPeerSilence) return;
  if (lost_peers_.size() == kMaxLostPeerCount) lost_peers_.erase(lost_peers_.begin());
  lost_peers_.push_back({peer.address, now + kLostPeerRedialPeriod});
}

void Discovery::restart_trials() {
  next_trial_time_ = kDistantPast;
  trial_interval_ = kInitialTrialInterval;
}

void Discovery::replace_outbound_links(TimePoint now) {
  for (auto& [link_id, peer] : peers_) {
    if (peer.role != PeerRole::kRandom && peer.role != PeerRole::kLowLatency) continue;
    close_peer(now, peer, "chosen before a configured peer had supplied addresses");
  }
}

void Discovery::remove_lost_peer(const NodeId& node_id) {
  std::erase_if(lost_peers_, [&](const LostPeer& peer) { return peer.address.node_id == node_id; });
}

void Discovery::handle_timeout(TimePoint now) {
  if (now < deadline_) return;
  deadline_ = now + kUpdateInterval;
  if (slots_.may_close_links(now, last_close_check_time_)) {
    last_close_check_time_ = now;
    if (ManagedPeer* peer = slots_.find_inactive_peer(now)) {
      close_peer(now, *peer, "the peer relays no blocks");
    }
    close_dense_link(now);
    close_surplus_link(now);
  }
  fill_slots(now);
  start_optional_dial(now);
  start_sampling_dial(now);
  advance_dials(now);
  dial_lost_peers(now);
}

std::size_t Discovery::get_min_random_count() const {
  return get_outbound_slot_count(config_) - config_.low_latency_slot_count;
}

std::size_t Discovery::count_links_and_dials(PeerRole role) const {
  return peers_.count_peers(role) +
         std::count_if(dials_.begin(), dials_.end(),
                       [&](const Dial& dial) { return dial.role == role; });
}

bool Discovery::start_dial(TimePoint now, PeerRole role, Urgency urgency) {
  std::vector<std::uint64_t> used_groups;
  for (const Dial& dial : dials_) used_groups.push_back(get_network_group(dial.address));
  for (const auto& [link_id, peer] : peers_) {
    if (peer.role == PeerRole::kRandom || peer.role == PeerRole::kLowLatency) {
      used_groups.push_back(peer.group);
    }
  }
  const auto dense_dial_count = std::ranges::count_if(dials_, [&](const Dial& dial) {
    return book_.is_dense_group(get_network_group(dial.address));
  });
  bool allows_dense_groups =
      role != PeerRole::kExchangeOnly && slots_.count_free_dense_slots() > dense_dial_count;
  const auto is_candidate = [&](const AddressRecord& record) {
    const std::uint64_t group = get_network_group(record);
    return std::ranges::count(used_groups, group) == 0 &&
           (allows_dense_groups || !book_.is_dense_group(group)) &&
           dial_filter_(now, record.node_id) && !peers_.find_peer(record.node_id);
  };
  auto address = book_.choose_address(now, is_candidate);
  if (!address && !allows_dense_groups && urgency == Urgency::kRequired) {
    allows_dense_groups = true;
    address = book_.choose_address(now, is_candidate);
  }
  if (address) dials_.push_back({*address, role});
  return address.has_value();
}

void Discovery::fill_slots(TimePoint now) {
  const std::size_t excess_dense_count =
      std::max<std::ptrdiff_t>(0, -slots_.count_free_dense_slots());
  for (std::size_t link_count = peers_.count_accepted_peers() + count_slot_dials();
       link_count < config_.max_peer_count; ++link_count) {
    PeerRole role = PeerRole::kRandom;
    Urgency urgency = Urgency::kRequired;
    if (count_links_and_dials(PeerRole::kRandom) >= get_min_random_count()) {
      if (count_links_and_dials(PeerRole::kLowLatency) < config_.low_latency_slot_count) {
        role = PeerRole::kLowLatency;
      } else if (link_count >= config_.min_peer_count + excess_dense_count) {
        return;
      } else if (link_count >= config_.min_peer_count) {
        urgency = Urgency::kOptional;
      }
    }
    if (!start_dial(now, role, urgency)) return request_addresses_from_random_peer(now);
  }
}

void Discovery::start_optional_dial(TimePoint now) {
  if (!next_rotation_time_) next_rotation_time_ = now + randomize_interval(kRotationInterval);
  if (count_slot_dials() > 0 || peers_.count_accepted_peers() >= config_.max_peer_count) return;
  if (*next_rotation_time_ <= now) {
    next_rotation_time_.reset();
    start_dial(now, PeerRole::kRandom, Urgency::kOptional);
  } else if (next_trial_time_ <= now && config_.low_latency_slot_count > 0 &&
             peers_.count_peers(PeerRole::kLowLatency) == config_.low_latency_slot_count) {
    next_trial_time_ = now + randomize_interval(trial_interval_);
    trial_interval_ = std::min(trial_interval_ * 5 / 4, kMaxTrialInterval);
    start_dial(now, PeerRole::kLowLatency, Urgency::kOptional);
  }
}

void Discovery::start_sampling_dial(TimePoint now) {
  for (auto& [link_id, peer] : peers_) {
    if (peer.role == PeerRole::kInbound && now - peer.connect_time >= kMinLastingLinkAge &&
        !std::exchange(peer.has_caused_sampling, true) &&
        get_address_scope(peer.address.ip_address) == AddressScope::kPublic) {
      pending_sample_count_ =
          std::min(pending_sample_count_ + kSampleCountPerInboundPeer, kMaxPendingSampleCount);
    }
  }
  if (pending_sample_count_ == 0) return;
  --pending_sample_count_;
  start_dial(now, PeerRole::kExchangeOnly, Urgency::kOptional);
}

void Discovery::advance_dials(TimePoint now) {
  std::erase_if(dials_, [&](const Dial& dial) {
    if (peers_.find_peer(dial.address.node_id) || !dial_filter_(now, dial.address.node_id))
      return true;
    if (dial.attempt_count < kMaxDialAttemptCount || now < dial.next_attempt_time) return false;
    // Without any link, the fault is probably local, and must not empty the address book.
    if (!peers_.empty()) book_.record_dial_failure(now, dial.address.node_id);
    return true;
  });
  for (Dial& dial : dials_) {
    if (now < dial.next_attempt_time) continue;
    dial.next_attempt_time = now + kUpdateInterval;
    ++dial.attempt_count;
    dial_address(dial.address);
  }
}

void Discovery::dial_lost_peers(TimePoint now) {
  std::erase_if(lost_peers_, [&](const LostPeer& peer) {
    return peer.expiry_time <= now || !dial_filter_(now, peer.address.node_id);
  });
  for (const LostPeer& peer : lost_peers_) {
    if (slots_.has_inbound_slot(get_network_group(peer.address), count_slot_dials())) {
      dial_address(peer.address);
    }
  }
}

void Discovery::dial_address(const AddressRecord& address) {
  connector_.dial_peer({address.node_id, format_ip_address(address.ip_address), address.port});
}

void Discovery::request_addresses_from_random_peer(TimePoint now) {
  if (peers_.empty() || now < next_address_request_time_) return;
  next_address_request_time_ = now + kAddressRequestInterval;
  const auto& [link_id, peer] = *std::next(peers_.begin(), random_() % peers_.size());
  if (peer.is_accepted()) request_addresses(link_id);
}

/// The youngest goes first, and a required outbound link stays, since its replacement may be dense
/// too.
void Discovery::close_dense_link(TimePoint now) {
  if (slots_.count_free_dense_slots() >= 0 ||
      peers_.count_accepted_peers() <= config_.min_peer_count) {
    return;
  }
  const bool has_surplus = peers_.count_peers(PeerRole::kRandom) > get_min_random_count();
  ManagedPeer* youngest = nullptr;
  for (auto& [link_id, peer] : peers_) {
    const bool is_optional =
        peer.role == PeerRole::kInbound || (peer.role == PeerRole::kRandom && has_surplus);
    if (is_optional && slots_.is_dense_peer(peer) &&
        (!youngest || peer.connect_time > youngest->connect_time)) {
      youngest = &peer;
    }
  }
  if (youngest) close_peer(now, *youngest, "too many peers in subnets with many node IDs");
}

void Discovery::close_surplus_link(TimePoint now) {
  std::vector<LinkId> random_links;
  std::vector<std::pair<Duration, LinkId>> measured_links;
  for (const auto& [link_id, peer] : peers_) {
    if (now - peer.connect_time < kTrialDuration) continue;
    if (peer.role == PeerRole::kRandom) random_links.push_back(link_id);
    if (peer.role == PeerRole::kLowLatency) {
      measured_links.emplace_back(transport_.get_link_statistics(link_id).min_rtt, link_id);
    }
  }
  // A young inbound link may be another node's trial.
  const std::size_t stable_count = peers_.count_accepted_peers(now - 2 * kTrialDuration);
  if (measured_links.size() > config_.low_latency_slot_count) {
    ManagedPeer& peer =
        peers_.get_peer(std::max_element(measured_links.begin(), measured_links.end())->second);
    if (peers_.count_accepted_peers() > config_.min_peer_count) {
      close_peer(now, peer, "other peers have a lower RTT");
    } else {
      peer.role = PeerRole::kRandom;
    }
  } else if (random_links.size() > get_min_random_count() &&
             stable_count > (config_.min_peer_count + config_.max_peer_count) / 2) {
    close_peer(now, peers_.get_peer(random_links[random_() % random_links.size()]),
               "surplus outbound link");
  }
}

void Discovery::close_peer(TimePoint now, ManagedPeer& peer, std::string_view reason) {
  peers_.request_disconnect(peer, reason);
  book_.defer_dial(peer.address.node_id, now + kRedialDelayAfterClose);
}

Duration Discovery::randomize_interval(Duration mean_interval) {
  return Duration(random_() % (2 * mean_interval.count()));
}

}  // namespace blockrelay
