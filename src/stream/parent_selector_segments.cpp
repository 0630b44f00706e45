// The ParentSelector's rules for a segment.
#include <algorithm>

#include "stream/parent_selector.h"
#include "stream/segment_parameters.h"

namespace blockrelay {

void ParentSelector::accept_segment_offer(TimePoint now, std::uint32_t stripe, StreamLink& link) {
  const bool is_overused =
      state_.links.size() > 3 && std::popcount(link.parent_stripes) >= kMaxPrecomputedStripeCount;
  // A root that waited would delay its stripe for every node.
  if (link.is_silent || (!link.is_producer() && (is_overused || !state_.segment->accepts_offers)))
    return;
  const auto& paths = link.peer_status.offered_paths;
  const Duration path_latency = decode_path_latency(paths ? (*paths)[stripe] : 0, link.rtt);
  const bool is_first = is_first_offer(stripe);
  // A peer in the node's own subtree has a longer path, and no further symbols.
  if (!is_first && path_latency - link.rtt / 2 >= state_.path_latencies[stripe] &&
      get_lead(link, stripe) == 0) {
    return;
  }
  set_parent(now, stripe, link);
  if (!is_first) return;
  state_.accepted_stripes |= 1U << stripe;
  state_.path_latencies[stripe] = path_latency;
}

void ParentSelector::handle_segment_tick(TimePoint now) {
  for (StreamLink& link : state_.links) handle_offers(now, link);
  // A complete node still repairs the stripes that its subscribers wait for.
  StripeMask lacking = 0;
  visit_substreams(state_.geometry.get_all_stripes(), [&](std::uint32_t substream) {
    if (state_.symbols.get_held_count(substream) < demand_.get_limit(substream))
      lacking |= 1U << get_stripe(substream);
  });
  visit_stripes(routed_ & ~lacking, [&](std::uint32_t stripe) { routes_[stripe].lead_time = now; });
  visit_stripes(routed_ & lacking, [&](std::uint32_t stripe) { check_segment_route(now, stripe); });
  visit_stripes(lacking, [&](std::uint32_t stripe) { move_late_stripe(now, stripe); });
  if (demand_.needs_symbols() && state_.segment->accepts_offers) request_retry(now);
}

Duration ParentSelector::get_withheld_duration(TimePoint now, std::uint32_t stripe) const {
  const Route& route = routes_[stripe];
  return now - std::max({route.parent->sequence_data_time, route.data_deadline, route.lead_time,
                         state_.get_waiting_end_time()});
}

void ParentSelector::check_segment_route(TimePoint now, std::uint32_t stripe) {
  Route& route = routes_[stripe];
  StreamLink& parent = *route.parent;
  if (get_lead(parent, stripe) == 0) route.lead_time = now;
  const Duration queue_duration =
      std::min<Duration>(kSwitchQueueWeight * (parent.peer_status.queue_ms * 1ms), kFetchDuration);
  if (!parent.has_timed_out && !state_.is_downlink_saturated &&
      get_withheld_duration(now, stripe) > kWithholdingTimeout + queue_duration) {
    parent.has_timed_out = true;
    parent.timeout_time = now;
    parent.failed_stripes |= 1U << stripe;
  }
  overdue_ &= ~(1U << stripe);
  if (parent.is_silent || (parent.has_timed_out && now > route.data_deadline + kDataTimeout))
    overdue_ |= 1U << stripe;
}

Duration ParentSelector::get_lateness(TimePoint now, std::uint32_t stripe) const {
  const SegmentSchedule& schedule = *state_.segment;
  const Route& route = routes_[stripe];
  if (has_stripe(overdue_, stripe)) return Duration::max();
  const bool is_kept = route.parent == nullptr
                           ? !schedule.accepts_offers
                           : now < route.data_deadline + kLatencyMargin ||
                                 (state_.is_downlink_saturated &&
                                  now < route.parent->sequence_data_time + 2 * kDataTimeout);
  if (is_kept || now < state_.get_waiting_end_time() + kDataTimeout) return {};
  if (now > schedule.progress_time + kSequenceIdleTimeout) return Duration::max();
  const Duration lateness = schedule.get_lateness(now);
  if (route.parent == nullptr) return lateness;
  if (state_.has_downlink_backlog() && lateness < kBacklogStripeLateness) return {};
  const bool is_arriving = now < state_.last_symbol_times[stripe] + kDataTimeout;
  return lateness - (is_arriving ? kArrivingStripeLateness : kStoppedStripeLateness);
}

void ParentSelector::move_late_stripe(TimePoint now, std::uint32_t stripe) {
  const Duration lateness = get_lateness(now, stripe);
  if (lateness <= 0s) return;
  const auto get_cost = [&](const StreamLink& link, Duration delay) {
    return delay + link.peer_status.queue_ms * 1ms -
           get_lead(link, stripe) * state_.position_interval;
  };
  const StreamLink* parent = routes_[stripe].parent;
  Duration best_cost = Duration::max();
  // A parent that has the symbols is probably about to send them.
  if (parent != nullptr && !has_stripe(overdue_, stripe) && get_lead(*parent, stripe) > 0)
    best_cost = get_cost(*parent, get_withheld_duration(now, stripe));
  StreamLink* best_link = nullptr;
  for (StreamLink& link : state_.links) {
    if (&link == parent || link.is_silent || get_lead(link, stripe) == 0 ||
        lateness < kSwitchQueueWeight * (link.peer_status.queue_ms * 1ms) ||
        !is_below_stripe_quota(link)) {
      continue;
    }
    const Duration cost = get_cost(link, link.rtt + (link.has_timed_out ? kAvoidanceDuration : 0s));
    if (cost >= best_cost) continue;
    best_cost = cost;
    best_link = &link;
  }
  if (best_link != nullptr) set_parent(now, stripe, *best_link);
}

}  // namespace blockrelay
