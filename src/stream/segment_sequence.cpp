#include "stream/segment_sequence.h"

#include <algorithm>

#include "stream/segment_parameters.h"
#include "transport/order_statistics.h"

namespace blockrelay {
namespace {

/// Returns the symbols that the node has yet to send to the peer, or probably will have to.
double count_unsent_symbols(const StreamState& state, const StreamLink& link) {
  if (link.is_silent || state.is_excessive_subscriber(link)) return 0;
  double subscribed_count = 0;
  visit_substreams(link.peer_status.subscribed, [&](std::uint32_t substream) {
    const Subscription& positions = link.peer_status.subscriptions[substream];
    const double end = std::min(positions.end, state.max_position_counts[get_object(substream)]);
    subscribed_count += std::max(0.0, end - positions.begin);
  });
  double offer_count = 0;
  visit_stripes(link.get_unanswered_offers(), [&](std::uint32_t stripe) {
    offer_count += estimate_acceptance_probability(state.get_path_latency(link, stripe));
  });
  return std::max(0.0, subscribed_count - link.sent_symbol_count) +
         offer_count * state.expected_position_counts.get_sum();
}

/// Returns true if this node is the stripe's root, and too few peers have been offered it. A root
/// has many stripes first, so the moves of late ones can fill its window for long.
bool is_unspread_root_stripe(const StreamState& state, std::uint32_t stripe) {
  const auto has_or_is_offered = [&](const StreamLink& link) {
    return has_stripe((link.offered | link.peer_status.routed) & ~link.parent_stripes, stripe) &&
           !link.is_producer() && !link.is_silent;
  };
  return state.path_latencies[stripe] == 0s &&
         std::ranges::count_if(state.links, has_or_is_offered) < kMinRootOfferCount;
}

}  // namespace

bool SegmentSequence::is_same_list(const BlockStream& stream) const {
  return members_.front().get_state().is_segment_of_same_list(stream.get_state());
}

void SegmentSequence::add_segment(TimePoint now, BlockStream& stream) {
  StreamState& state = stream.get_state();
  state.segment->sequence = this;
  state.segment->tick_origin =
      members_.empty() ? now : members_.front().get_state().segment->tick_origin;
  const Member member{&stream, state.segment->first_index};
  members_.insert(std::ranges::upper_bound(members_, member.first_index, {}, &Member::first_index),
                  member);
  update_peers(now);
  update_schedules(now);
  stream.update_limits(now);
}

void SegmentSequence::remove_segment(const BlockStream& stream) {
  std::erase_if(members_, [&](const Member& member) { return member.stream == &stream; });
}

void SegmentSequence::handle_timeout(TimePoint now) {
  if (now < tick_time_) return;
  tick_time_ = members_.back().get_state().get_next_tick_time(now);
  update_peers(now);
  update_schedules(now);
  if (!members_.front().get_state().is_producer) make_offers();
}

SegmentSequence::Peer& SegmentSequence::get_peer(LinkId link_id) {
  const auto peer = std::ranges::find(peers_, link_id, &Peer::link_id);
  return peer != peers_.end() ? *peer : peers_.emplace_back(Peer{link_id});
}

void SegmentSequence::update_peers(TimePoint now) {
  peers_.clear();
  for (const SegmentSequence& sequence : sequences_) {
    for (const Member& member : sequence.members_) {
      for (const StreamLink& link : member.get_state().links) {
        Peer& peer = get_peer(link.link_id);
        peer.delivered_symbol_count += link.delivered_symbol_count;
        if (&sequence == this) peer.failure_count += std::popcount(link.failed_stripes);
        peer.has_other_parent |= (link.peer_status.routed & ~link.offered) != 0;
        if (!peer.latest_link || link.peer_status_time > peer.latest_link->peer_status_time)
          peer.latest_link = &link;
        peer.last_data_time = std::max(peer.last_data_time, link.last_data_time);
        peer.timeout_time = std::max(peer.timeout_time, link.timeout_time);
        peer.last_receive_time = std::max(peer.last_receive_time, link.last_receive_time);
      }
    }
  }
  if (peers_.empty()) return;
  // Relative to the other peers, so that no pause of the producer or of this node counts.
  std::vector<TimePoint> receive_times(peers_.size());
  std::ranges::transform(peers_, receive_times.begin(), &Peer::last_receive_time);
  const TimePoint median_receive_time = select_lower_median(receive_times);
  for (const Member& member : members_) {
    const TimePoint start_time = member.get_state().segment->tick_origin;
    for (StreamLink& link : member.get_state().links) {
      const Peer& peer = get_peer(link.link_id);
      link.sequence_symbol_count = peer.delivered_symbol_count;
      link.sequence_failure_count = peer.failure_count;
      const StreamStatus& status = peer.latest_link->peer_status;
      link.sequence_queue_ms = status.queue_ms;
      link.sequence_kilobytes_per_second = status.uplink_kilobytes_per_second;
      link.has_other_parent = peer.has_other_parent;
      link.sequence_data_time = peer.last_data_time;
      link.has_timed_out =
          peer.timeout_time > std::max(peer.last_data_time, now - kAvoidanceDuration) ||
          (link.is_suspect && peer.last_data_time < start_time);
      link.is_silent = std::max(peer.last_receive_time, start_time + link.rtt) + kSilenceTimeout <
                       median_receive_time;
    }
  }
}

void SegmentSequence::update_schedules(TimePoint now) {
  TimePoint progress_time = members_.front().get_state().segment->tick_origin;
  TimePoint send_time = kDistantPast;
  std::size_t queued_symbol_count = 0;
  double symbol_rate = 0;
  for (const Member& member : members_) {
    const BlockStream& stream = *member.stream;
    progress_time = std::max(progress_time, stream.get_last_transfer_time());
    send_time = std::max(send_time, stream.get_last_send_time());
    queued_symbol_count += stream.count_queued_symbols();
    // A complete stream has no ticks that would update its rate.
    if (!stream.get_demand().is_complete()) symbol_rate += stream.get_demand().get_symbol_rate();
  }
  const bool is_saturated = std::ranges::any_of(members_, [](const Member& member) {
    return !member.stream->get_demand().is_complete() && member.get_state().is_downlink_saturated;
  });
  const bool awaits_competitor = std::ranges::any_of(members_, [](const Member& member) {
    return !member.stream->get_demand().is_complete() &&
           member.get_state().precedence.awaits_competitor;
  });
  Duration nominal_start{};
  std::optional<double> need_fraction;
  double awaited_count = 0;
  TimePoint confirmation_time = kDistantPast;
  for (Member& member : members_) {
    StreamState& state = member.get_state();
    const DemandTracker& demand = member.stream->get_demand();
    SegmentSchedule& schedule = *state.segment;
    member.nominal_start = nominal_start;
    schedule.progress_time = progress_time;
    schedule.activity_time = std::max(progress_time, send_time);
    schedule.queued_symbol_count = queued_symbol_count;
    schedule.need_fraction = need_fraction;
    schedule.preceding_confirmation_time = confirmation_time;
    schedule.accepts_offers =
        !awaits_competitor &&
        (!is_saturated || awaited_count <= symbol_rate * to_seconds(kReceiveWindow));

    nominal_start += state.get_nominal_duration();
    confirmation_time = std::max(confirmation_time, schedule.confirmation_time);
    if (const auto need = demand.find_known_need())
      need_fraction = 1.0 * *need / state.geometry.row_counts.body;
    if (!demand.is_complete()) {
      awaited_count += std::max(
          0.0, 1.0 * state.count_expected_symbols() - state.symbols.get_object_counts().get_sum());
    }
  }
  const bool is_ending = members_.back().get_state().segment->is_last &&
                         awaited_count <= symbol_rate * to_seconds(kReceiveWindow);
  for (const Member& member : members_) member.get_state().segment->is_list_ending = is_ending;
  update_due_times(now, awaits_competitor);
}

void SegmentSequence::update_due_times(TimePoint now, bool awaits_competitor) {
  TimePoint due_time = kNoDeadline;
  for (auto member = members_.rbegin(); member != members_.rend(); ++member) {
    StreamState& state = member->get_state();
    due_time = std::min(due_time, state.segment->due_time);
    if (due_time == kNoDeadline &&
        (state.is_producer
             ? 2 * member->stream->get_transferred_symbol_count() >= state.count_expected_symbols()
             : state.find_finished_stripes() != 0)) {
      due_time = now;
    }
    state.segment->due_time = awaits_competitor ? kNoDeadline : due_time;
  }
}

double SegmentSequence::compute_offer_budget() {
  const StreamState& state = members_.back().get_state();
  const bool is_starting = tick_time_ < state.segment->tick_origin + kInitialOfferDuration;
  const double window = state.uplink_rate *
                        to_seconds(is_starting ? kInitialOfferWindow : kOfferWindow) /
                        kSymbolWireBytes;
  for (const Member& member : members_) {
    for (const StreamLink& link : member.get_state().links)
      get_peer(link.link_id).unsent_symbol_count += count_unsent_symbols(member.get_state(), link);
  }
  double budget = window;
  for (Peer& peer : peers_) {
    peer.excess_symbol_count =
        std::max(0.0, peer.unsent_symbol_count - kMaxPeerWindowShare * window);
    budget -= peer.unsent_symbol_count - peer.excess_symbol_count;
  }
  return budget;
}

void SegmentSequence::make_offers() {
  struct Candidate {
    Duration rank;
    const Member* member;
    StreamLink* link;
    std::uint32_t stripe;
  };
  std::vector<Candidate> candidates;
  for (const Member& member : members_) {
    StreamState& state = member.get_state();
    const StripeMask available = state.symbols.get_nonempty_stripes() | state.accepted_stripes;
    std::array<double, kMaxStripeCount> routed_shares{};
    for (const StreamLink& link : state.links) {
      visit_stripes(
          available & (link.peer_status.routed | link.offered | link.parent_stripes),
          [&](std::uint32_t stripe) { routed_shares[stripe] += 1.0 / state.links.size(); });
    }
    for (StreamLink& link : state.links) {
      if (link.is_silent || link.is_producer()) continue;
      visit_stripes(available & link.get_unoffered_stripes(), [&](std::uint32_t stripe) {
        const Duration path_latency = state.get_path_latency(link, stripe);
        const double delay_s = kOfferPathWeight * to_seconds(path_latency) +
                               routed_shares[stripe] * to_seconds(kCommonStripePenalty);
        candidates.push_back(
            {member.nominal_start + state.get_uplink_penalty(link) + from_seconds(delay_s), &member,
             &link, stripe});
        routed_shares[stripe] += 1.0 / state.links.size();
      });
    }
  }
  has_unoffered_stripe_ = !candidates.empty();
  if (candidates.empty()) return;
  double budget = compute_offer_budget();
  std::ranges::stable_sort(candidates, {}, &Candidate::rank);
  for (const Candidate& candidate : candidates) {
    const StreamState& state = candidate.member->get_state();
    if (budget <= get_peer(candidate.link->link_id).excess_symbol_count &&
        !is_unspread_root_stripe(state, candidate.stripe))
      continue;
    budget -=
        estimate_acceptance_probability(state.get_path_latency(*candidate.link, candidate.stripe)) *
        state.expected_position_counts.get_sum();
    candidate.link->offered |= 1U << candidate.stripe;
    candidate.member->stream->schedule_status(*candidate.link);
  }
}

BlockStream* SegmentSequence::select_segment(FlowClass flow_class, const LinkSet& writable_links) {
  BlockStream* best_stream = nullptr;
  Duration best_rank = Duration::max();
  for (const Member& member : members_) {
    const std::optional<Duration> rank = member.stream->find_next_rank(flow_class, writable_links);
    if (!rank || member.nominal_start + *rank >= best_rank) continue;
    best_rank = member.nominal_start + *rank;
    best_stream = member.stream;
  }
  return best_stream;
}

}  // namespace blockrelay
