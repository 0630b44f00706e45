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
/// Where few nodes are reachable, some slots stay empty for ever. These two trade the time to fill
/// one against the handshakes that the search costs those nodes.
constexpr Duration kSustainedDialInterval = 5s;
constexpr Duration kMaxDialDebt = 5min;
/// An overloaded node runs this many dials at once. Rationale: further handshakes would slow each
/// other until all of them time out.
constexpr std::size_t kMaxOverloadedDialCount = 2;
/// Trials of low-latency peers are frequent at first, and become rare as they stop paying off.
constexpr Duration kInitialTrialInterval = 2s;
constexpr Duration kMaxTrialInterval = 10min;
/// A candidate replaces a peer below this share of its RTT, which trades RTT against link churn.
constexpr double kMaxTrialRttShare = 0.8;
/// Trades the time to rejoin a long partition against link churn.
constexpr Duration kRotationInterval = 5min;
/// Lets the first addresses arrive, so that the first peer to connect cannot lift the group limit.
constexpr Duration kGroupShortageDelay = 3s;
/// After a startup with saved addresses, the node neither closes nor tries links for this long.
/// Rationale: its peers may be starting too, and each closed link prolongs their start.
constexpr Duration kRestartSettleDuration = 20s;
/// By this age, a link has an RTT estimate and has not been refused.
constexpr Duration kTrialDuration = 2s;
/// Keeps a closed peer from being the next one dialled.
constexpr Duration kRedialDelayAfterClose = 1min;
/// A link that ends after this silence has timed out, and was not closed by either node.
constexpr Duration kMinLostPeerSilence = 5s;
/// A refusal shows for this long that the node's own network works.
constexpr Duration kMaxOnlineProofAge = 10s;
/// These two bound the handshake traffic to stopped nodes, which is about 0.7 kB/s for each.
constexpr std::size_t kMaxLostPeerCount = 4;
constexpr Duration kLostPeerRedialPeriod = 10min;
/// An inbound link of this age is not another node's trial or sample.
constexpr Duration kMinLastingLinkAge = 5s;
/// These two trade the detection of dense groups against handshakes (journal/discovery.md).
constexpr std::size_t kSampleCountPerInboundPeer = 8;
constexpr std::size_t kMaxPendingSampleCount = 64;
/// These two trade the time to find a slot in a full network against the share of dials that a
/// party with a free choice of subnets can attract.
constexpr std::size_t kRankedDialCountPerRefusal = 2;
constexpr std::size_t kMaxRankedDialCount = 8;
/// A peer that fails its audit may be catching up, so it can keep an unneeded slot for this long.
constexpr Duration kMaxAuditDuration = 5min;

}  // namespace

Discovery::Discovery(const PeerManagerConfig& config, DialFilter dial_filter,
                     ManagedPeerTable& peers, AddressBook& book, SlotPolicy& slots,
                     const LinkRanker& ranker, Transport& transport, Connector& connector)
    : config_(config),
      dial_filter_(std::move(dial_filter)),
      peers_(peers),
      book_(book),
      slots_(slots),
      ranker_(ranker),
      transport_(transport),
      connector_(connector),
      random_(~config.random_seed),
      trial_interval_(kInitialTrialInterval) {}

std::optional<PeerRole> Discovery::finish_dial(ManagedPeer& peer) {
  const auto dial = std::find_if(dials_.begin(), dials_.end(),
                                 [&](const Dial& other) { return other.address == peer.address; });
  if (dial == dials_.end()) return std::nullopt;
  const PeerRole role = dial->role;
  peer.is_trial = dial->is_trial;
  dials_.erase(dial);
  return role;
}

void Discovery::finish_trial(TimePoint now, ManagedPeer& peer, bool is_refused) {
  if (is_refused) return record_refusal(PeerRole::kLowLatency);
  const auto is_farther = [&](const auto& entry) {
    return entry.second.role == PeerRole::kLowLatency &&
           now - peer.connect_time <
               kMaxTrialRttShare * transport_.get_link_statistics(entry.first).min_rtt;
  };
  if (peers_.count_accepted_peers() + count_slot_dials() < config_.max_peer_count &&
      std::ranges::any_of(peers_, is_farther)) {
    peer.redial_role = PeerRole::kLowLatency;
  }
}

PeerRole Discovery::choose_seed_role() const {
  const bool has_slot = peers_.count_peers(PeerRole::kRandom) == 0 &&
                        peers_.count_accepted_peers() + count_slot_dials() < config_.max_peer_count;
  return has_slot ? PeerRole::kRandom : PeerRole::kExchangeOnly;
}

std::size_t Discovery::count_slot_dials() const {
  return std::ranges::count_if(dials_, std::bind_front(&Discovery::is_slot_dial, this));
}

bool Discovery::has_few_peers() const {
  return peers_.count_accepted_peers() < config_.min_peer_count / 2;
}

bool Discovery::is_slot_dial(const Dial& dial) const {
  return dial.role != PeerRole::kExchangeOnly && (dial.attempt_count <= 1 || !has_few_peers());
}

void Discovery::request_addresses(LinkId link_id) {
  peers_.get_peer(link_id).is_address_request_pending = true;
  send_peer_message(transport_, link_id, {PeerMessage::Type::kGetAddresses});
}

void Discovery::record_refusal(PeerRole role) {
  std::size_t& dial_count = ranked_dial_counts_[role];
  dial_count = std::min(dial_count + kRankedDialCountPerRefusal, kMaxRankedDialCount);
}

void Discovery::handle_link_down(TimePoint now, const ManagedPeer& peer) {
  if (peer.has_occupied_slot || peer.redial_role) schedule_update(now);
  if (peer.redial_role) {
    std::erase_if(dials_, [&](const Dial& dial) { return dial.address == peer.address; });
    dials_.push_back(
        {.address = peer.address, .role = *peer.redial_role, .is_granted = !peer.is_trial});
  }
  if (now - peer.connect_time < kMinLastingLinkAge) last_link_time_ = now;
  if (!peer.is_outbound || !peer.is_accepted() || peer.was_introduced) return;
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
  if (deadline_ == kDistantPast && !book_.is_empty()) settle_time_ = now + kRestartSettleDuration;
  const bool is_settled = settle_time_ <= now && !slots_.is_starting(now);
  deadline_ = now + kUpdateInterval;
  if (!slots_.is_block_in_transit(now)) {
    close_failed_links(now);
    close_suspect_link(now);
    if (is_settled) close_borrowed_link(now);
    if (is_settled) close_surplus_link(now);
    close_excess_inbound_link(now);
  }
  fill_slots(now);
  check_group_shortage(now);
  if (!is_overloaded(now)) {
    if (is_settled) start_optional_dial(now);
    if (settle_time_ <= now) start_sampling_dial(now);
    start_confirming_dial(now);
  }
  advance_dials(now);
  dial_lost_peers(now);
}

std::size_t Discovery::get_min_random_count() const {
  return get_outbound_slot_count(config_) - config_.low_latency_slot_count;
}

std::size_t Discovery::count_links_and_dials(PeerRole role) const {
  return peers_.count_peers(role) - (role == PeerRole::kRandom ? count_borrowed_slots() : 0) +
         std::count_if(dials_.begin(), dials_.end(),
                       [&](const Dial& dial) { return dial.role == role && is_slot_dial(dial); });
}

std::size_t Discovery::count_borrowed_slots() const {
  return std::ranges::count_if(peers_,
                               [](const auto& entry) {
                                 return entry.second.role == PeerRole::kRandom &&
                                        entry.second.is_slot_borrowed;
                               }) +
         std::ranges::count_if(
             dials_, [&](const Dial& dial) { return dial.is_granted && is_slot_dial(dial); });
}

bool Discovery::start_dial(TimePoint now, PeerRole role, Urgency urgency) {
  std::vector<std::uint64_t> used_groups;
  for (const Dial& dial : dials_) used_groups.push_back(get_network_group(dial.address));
  const auto has_room = [&](std::uint64_t group) {
    return !slots_.is_full_group(group) ||
           (urgency == Urgency::kRequired &&
            slots_.find_evictable_group_peer(now, group) != nullptr);
  };
  for (const auto& [link_id, peer] : peers_) {
    if (peer.role == PeerRole::kRandom || peer.role == PeerRole::kLowLatency ||
        (role != PeerRole::kExchangeOnly && !has_room(peer.group))) {
      used_groups.push_back(peer.group);
    }
  }
  const auto suspect_dial_count = std::ranges::count_if(dials_, [&](const Dial& dial) {
    return slots_.is_suspect_group(now, get_network_group(dial.address));
  });
  bool allows_suspect_groups =
      role != PeerRole::kExchangeOnly && slots_.count_free_suspect_slots(now) > suspect_dial_count;
  const auto is_candidate = [&](const AddressRecord& record) {
    const std::uint64_t group = get_network_group(record);
    return std::ranges::count(used_groups, group) == 0 &&
           (allows_suspect_groups || !slots_.is_suspect_group(now, group)) &&
           dial_filter_(now, record.node_id) && !peers_.find_peer(record.node_id);
  };
  std::optional<AddressRecord> address;
  if (ranked_dial_counts_[role] > 0) {
    --ranked_dial_counts_[role];
    address = choose_ranked_address(now, is_candidate);
  }
  if (!address) address = book_.choose_address(now, is_candidate);
  if (!address && !allows_suspect_groups && urgency == Urgency::kRequired) {
    allows_suspect_groups = true;
    address = book_.choose_address(now, is_candidate);
  }
  if (!address) return role != PeerRole::kExchangeOnly && start_shared_group_dial(now, role);
  dials_.push_back({*address, role});
  return true;
}

/// A source can invent any number of addresses with low ranks, so each source has one chance.
std::optional<AddressRecord> Discovery::choose_ranked_address(TimePoint now,
                                                              const AddressBook::Filter& filter) {
  // Few of a party's subnets outrank a link below the first limit.
  for (const double rank_limit : {kPreferredRankLimit / 4, kPreferredRankLimit}) {
    const auto is_candidate = [&](const AddressRecord& record) {
      return filter(record) && ranker_.get_outbound_rank(record) < rank_limit;
    };
    if (auto address = book_.choose_address(now, is_candidate, AddressBook::Weighting::kBySource))
      return address;
  }
  return std::nullopt;
}

void Discovery::fill_slots(TimePoint now) {
  const std::size_t excess_suspect_count =
      std::max<std::ptrdiff_t>(0, -slots_.count_free_suspect_slots(now));
  const std::size_t min_link_count = config_.min_peer_count + count_borrowed_slots();
  for (std::size_t link_count = peers_.count_accepted_peers() + count_slot_dials();
       link_count < config_.max_peer_count; ++link_count) {
    PeerRole role = PeerRole::kRandom;
    Urgency urgency = Urgency::kRequired;
    if (count_links_and_dials(PeerRole::kRandom) >= get_min_random_count()) {
      if (count_links_and_dials(PeerRole::kLowLatency) < config_.low_latency_slot_count) {
        role = PeerRole::kLowLatency;
      } else if (link_count >= min_link_count + excess_suspect_count) {
        return;
      } else if (link_count >= min_link_count) {
        urgency = Urgency::kOptional;
      }
    }
    if (is_overloaded(now) && dials_.size() >= kMaxOverloadedDialCount) return;
    if (dial_budget_.get_debt(now) > kMaxDialDebt && !has_few_peers()) return;
    if (!start_dial(now, role, urgency)) return request_addresses_from_random_peer(now);
    if (has_few_peers()) continue;
    const bool has_enough_peers = peers_.count_accepted_peers() >= config_.min_peer_count;
    dial_budget_.take_tokens(
        now, has_enough_peers ? 2 * kSustainedDialInterval : kSustainedDialInterval);
  }
}

void Discovery::start_optional_dial(TimePoint now) {
  if (!next_rotation_time_) next_rotation_time_ = now + randomize_interval(kRotationInterval);
  if (count_slot_dials() > 0 || slots_.is_block_in_transit(now)) return;
  const bool is_full = peers_.count_accepted_peers() >= config_.max_peer_count;
  if (*next_rotation_time_ <= now) {
    next_rotation_time_.reset();
    if (!is_full) {
      start_dial(now, PeerRole::kRandom, Urgency::kOptional);
    } else if (peers_.count_accepted_peers() == config_.max_peer_count) {
      close_worst_peer(now, PeerRole::kRandom, "replaced by a new random link");
    }
  } else if (!is_full && next_trial_time_ <= now && config_.low_latency_slot_count > 0 &&
             peers_.count_peers(PeerRole::kLowLatency) == config_.low_latency_slot_count) {
    next_trial_time_ = now + randomize_interval(trial_interval_);
    trial_interval_ = std::min(trial_interval_ * 5 / 4, kMaxTrialInterval);
    if (!start_dial(now, PeerRole::kLowLatency, Urgency::kOptional)) return;
    dials_.back().role = PeerRole::kExchangeOnly;
    dials_.back().is_trial = true;
  }
}

bool Discovery::start_shared_group_dial(TimePoint now, PeerRole role) {
  if (!slots_.has_group_shortage()) return false;
  const auto address = book_.choose_address(now, [&](const AddressRecord& record) {
    const auto is_same_node = [&](const Dial& dial) {
      return dial.address.node_id == record.node_id;
    };
    return dial_filter_(now, record.node_id) && !peers_.find_peer(record.node_id) &&
           std::ranges::none_of(dials_, is_same_node);
  });
  if (address) dials_.push_back({*address, role});
  return address.has_value();
}

/// Peers of one group may fill every slot during a shortage, so this also dials a further group.
void Discovery::check_group_shortage(TimePoint now) {
  slots_.update_group_shortage();
  const auto is_in_further_group = [&](const AddressRecord& record) {
    return slots_.count_group_peers(get_network_group(record)) == 0 &&
           dial_filter_(now, record.node_id);
  };
  const std::size_t group_count = slots_.count_groups();
  if (group_count == 0 || group_count >= get_outbound_slot_count(config_)) {
    shortage_start_time_ = kNoDeadline;
  } else if (const auto address = book_.choose_address(now, is_in_further_group)) {
    shortage_start_time_ = kNoDeadline;
    if (slots_.has_group_shortage() && dials_.empty()) dials_.push_back({*address});
  } else {
    shortage_start_time_ = std::min(shortage_start_time_, now);
    if (now - shortage_start_time_ >= kGroupShortageDelay) slots_.record_group_shortage();
  }
  book_.set_group_shortage(slots_.has_group_shortage());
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

void Discovery::start_confirming_dial(TimePoint now) {
  for (const auto& [link_id, peer] : peers_) {
    const std::uint64_t group = peer.group;
    const auto is_in_group = [&](const AddressRecord& record) {
      return get_network_group(record) == group;
    };
    if (!peer.is_replaceable() || !book_.may_be_dense_group(group) || book_.is_dense_group(group) ||
        std::ranges::any_of(dials_, is_in_group, &Dial::address)) {
      continue;
    }
    const auto address = book_.choose_address(now, [&](const AddressRecord& record) {
      return is_in_group(record) && !book_.is_confirmed(record.node_id) &&
             dial_filter_(now, record.node_id);
    });
    if (address) return dials_.push_back({*address, PeerRole::kExchangeOnly});
  }
}

void Discovery::advance_dials(TimePoint now) {
  std::erase_if(dials_, [&](const Dial& dial) {
    if (peers_.find_peer(dial.address.node_id) || !dial_filter_(now, dial.address.node_id))
      return true;
    if (dial.attempt_count < kMaxDialAttemptCount || now < dial.next_attempt_time) return false;
    // Without a recent link, the fault is probably local, and must not empty the address book.
    if (!peers_.empty() || now - last_link_time_ < kMaxOnlineProofAge)
      book_.record_dial_failure(now, dial.address.node_id);
    return true;
  });
  for (Dial& dial : dials_) {
    if (now < dial.next_attempt_time) continue;
    dial.next_attempt_time = now + kUpdateInterval;
    ++dial.attempt_count;
    connector_.dial_peer(to_peer_address(dial.address));
  }
}

void Discovery::dial_lost_peers(TimePoint now) {
  std::erase_if(lost_peers_, [&](const LostPeer& peer) {
    return peer.expiry_time <= now || !dial_filter_(now, peer.address.node_id);
  });
  for (const LostPeer& peer : lost_peers_) {
    if (slots_.has_inbound_slot(now, get_network_group(peer.address), count_slot_dials())) {
      connector_.dial_peer(to_peer_address(peer.address));
    }
  }
}

void Discovery::request_addresses_from_random_peer(TimePoint now) {
  if (peers_.empty() || now < next_address_request_time_) return;
  next_address_request_time_ = now + kAddressRequestInterval;
  const auto& [link_id, peer] = *std::next(peers_.begin(), random_() % peers_.size());
  if (peer.is_accepted()) request_addresses(link_id);
}

/// An outbound link that the node cannot spare moves to an inbound slot, which frees its own.
/// An introduced peer goes first, because a node behind a NAT gets no other while most are suspect.
void Discovery::close_failed_links(TimePoint now) {
  for (auto& [link_id, peer] : peers_) {
    if (!peer.is_replaceable() || !peer.audit.has_failed(now)) continue;
    const bool is_replaceable_by_request =
        peer.was_introduced && peers_.count_accepted_peers() >= config_.min_peer_count &&
        (peer.is_outbound || slots_.count_free_suspect_slots(now) < 0);
    if (is_replaceable_by_request) {
      close_peer(now, peer, "the peer supplies no block data");
    } else if (peer.has_inbound_role() ? now - peer.audit.start_time >= kMaxAuditDuration
                                       : peers_.count_accepted_peers() > config_.min_peer_count) {
      close_peer(now, peer, "the peer supplies no block data");
    } else if (!peer.has_inbound_role()) {
      peer.role = PeerRole::kInbound;
    }
  }
}

/// A required outbound link stays, since its replacement may be suspect too.
void Discovery::close_suspect_link(TimePoint now) {
  if (slots_.count_free_suspect_slots(now) >= 0 ||
      peers_.count_accepted_peers() + peers_.count_peers(PeerRole::kReserve) <=
          config_.min_peer_count) {
    return;
  }
  const bool has_surplus = peers_.count_peers(PeerRole::kRandom) > get_min_random_count();
  ManagedPeer* const suspect = slots_.find_worst_peer(now, [&](const ManagedPeer& peer) {
    return (peer.has_inbound_role() || (peer.role == PeerRole::kRandom && has_surplus)) &&
           slots_.is_suspect_peer(now, peer);
  });
  if (suspect) close_peer(now, *suspect, "too many suspect peers");
}

/// A configured peer has connected to a full node. Without room, no outbound link could be
/// replaced.
void Discovery::close_excess_inbound_link(TimePoint now) {
  if (peers_.count_accepted_peers(now - kTrialDuration) > config_.max_peer_count)
    close_worst_peer(now, PeerRole::kInbound, "too many peers");
  const auto is_overfull = [&](const ManagedPeer& peer) {
    return slots_.is_overfull_group(peer.group);
  };
  if (ManagedPeer* peer = slots_.find_worst_peer(now, is_overfull))
    close_peer(now, *peer, "too many peers in one subnet");
}

/// The farthest peer goes first. The last random link stays. Rationale: the other peers may all
/// belong to one party.
void Discovery::close_borrowed_link(TimePoint now) {
  if (peers_.count_accepted_peers(now - kTrialDuration) < config_.min_peer_count) return;
  std::vector<std::pair<Duration, LinkId>> borrowed_links;
  for (const auto& [link_id, peer] : peers_) {
    const std::size_t other_random_count =
        peers_.count_peers(PeerRole::kRandom) - (peer.role == PeerRole::kRandom);
    if (peer.is_slot_borrowed && peer.is_accepted() && other_random_count > 0)
      borrowed_links.emplace_back(transport_.get_link_statistics(link_id).min_rtt, link_id);
  }
  if (borrowed_links.empty()) return;
  record_refusal(PeerRole::kRandom);
  close_peer(now, peers_.get_peer(std::ranges::max(borrowed_links).second),
             "the peer's reserve slot is no longer needed");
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
    const auto has_own_group = [&](LinkId link_id) {
      return slots_.count_group_peers(peers_.get_peer(link_id).group) == 1;
    };
    if (slots_.has_group_shortage() && !std::ranges::all_of(random_links, has_own_group))
      std::erase_if(random_links, has_own_group);
    close_peer(now, peers_.get_peer(random_links[random_() % random_links.size()]),
               "surplus outbound link");
  } else if (stable_count >= (config_.min_peer_count + config_.max_peer_count) / 2) {
    // The further slots require a low rank, which a small network may not offer a newcomer.
    const auto was_requested = [](const ManagedPeer& peer) {
      return peer.was_introduced && peer.is_outbound;
    };
    if (ManagedPeer* peer = slots_.find_worst_peer(now, was_requested))
      close_peer(now, *peer, "surplus outbound link");
  }
}

void Discovery::close_worst_peer(TimePoint now, PeerRole role, std::string_view reason) {
  const auto has_role = [&](const ManagedPeer& peer) { return peer.role == role; };
  if (ManagedPeer* peer = slots_.find_worst_peer(now, has_role)) close_peer(now, *peer, reason);
}

void Discovery::close_peer(TimePoint now, ManagedPeer& peer, std::string_view reason) {
  slots_.evict_peer(now, peer, reason);
  book_.defer_dial(peer.address.node_id, now + kRedialDelayAfterClose);
}

Duration Discovery::randomize_interval(Duration mean_interval) {
  return Duration(random_() % (2 * mean_interval.count()));
}

}  // namespace blockrelay
