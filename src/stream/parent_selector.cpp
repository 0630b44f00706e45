#include "stream/parent_selector.h"

#include <algorithm>

#include "stream/parameters.h"

namespace blockrelay {

void ParentSelector::set_precomputed_parent(TimePoint now, std::uint32_t stripe, StreamLink& link,
                                            Duration delay) {
  set_parent(now, stripe, link);
  precomputed_ |= 1U << stripe;
  routes_[stripe].data_deadline = now + std::min(delay, kMaxPrecomputedDelay) + kLatencyMargin +
                                  3 * state_.get_tick_interval(now);
  if (delay < 0ms) overdue_ |= 1U << stripe;
}

void ParentSelector::handle_offers(TimePoint now, StreamLink& link) {
  if (demand_.is_complete() || link.has_timed_out) return;
  const StripeMask candidates =
      link.peer_status.offered & (~routed_ | overdue_) & ~link.parent_stripes;
  if (candidates == 0) return;
  // The first stripe differs among links, so that false offers do not all delay the same stripes.
  const std::uint32_t stripe_count = state_.geometry.stripe_count;
  for (std::uint32_t step = 0; step < stripe_count && is_below_stripe_quota(link); ++step) {
    const std::uint32_t stripe = (link.rtt / 1us + step) % stripe_count;
    if (!has_stripe(candidates, stripe)) continue;
    state_.segment ? accept_segment_offer(now, stripe, link) : accept_offer(now, stripe, link);
  }
}

bool ParentSelector::is_first_offer(std::uint32_t stripe) const {
  return !has_stripe(routed_ | state_.accepted_stripes | state_.symbols.get_nonempty_stripes(),
                     stripe);
}

void ParentSelector::accept_offer(TimePoint now, std::uint32_t stripe, StreamLink& link) {
  const bool is_held = link.peer_status.get_stripe_held_count(stripe) > 0;
  const bool is_first = is_first_offer(stripe);
  // A later offer without symbols may come from the node's own subtree.
  if (!is_held && !is_first) return;
  set_parent(now, stripe, link);
  if (!is_held) routes_[stripe].data_deadline += kLatencyMargin;
  if (!is_first) return;
  state_.accepted_stripes |= 1U << stripe;
  const Duration offer_latency =
      now - state_.start_time + state_.announcement_latency + state_.offer_lead;
  state_.path_latencies[stripe] =
      link.peer_status.is_producer ? 0ms : std::max(link.rtt / 2, offer_latency - kRootLatency);
}

void ParentSelector::handle_first_symbol(TimePoint now, StreamLink& link, std::uint32_t stripe) {
  if (!demand_.is_complete() && has_stripe((~routed_ | overdue_) & ~link.parent_stripes, stripe)) {
    set_parent(now, stripe, link);
  }
  overdue_ &= ~(1U << stripe);
}

void ParentSelector::handle_tick(TimePoint now) {
  if (state_.segment) return handle_segment_tick(now);
  for (Route& route : routes_)
    route.data_deadline =
        std::max(route.data_deadline, state_.get_waiting_end_time() + 2 * kLatencyMargin);
  const StripeMask arriving =
      state_.find_stripes_active_since(now - kLatencyMargin - state_.position_interval);
  StripeMask movable = state_.geometry.get_all_stripes() & ~arriving;
  visit_stripes(routed_, [&](std::uint32_t stripe) {
    if (is_kept_under_overload(now, stripe) || is_kept_under_saturation(now, stripe)) {
      movable &= ~(1U << stripe);
    } else {
      check_route(now, stripe);
    }
  });
  if (demand_.is_complete()) return;
  for (StreamLink& link : state_.links) handle_offers(now, link);
  while (switch_best_stripe(now, overdue_ & movable)) {
  }
  switch_best_stripe(now, movable);
  move_stripe_to_holder(now);
  if (demand_.needs_symbols()) request_retry(now);
}

void ParentSelector::handle_subscriber_retry(TimePoint now, const StreamLink& link) {
  visit_substreams(link.peer_status.subscribed, [&](std::uint32_t substream) {
    if (state_.symbols.get_held_count(substream) < state_.symbols.get_frontier(substream))
      request_retry(now);
  });
}

void ParentSelector::request_retry(TimePoint now) {
  const Duration idle_time = now - std::max(retry_time_, demand_.get_last_progress_time());
  if (idle_time <= kDataTimeout + kLatencyMargin ||
      now <= state_.precedence.turn_time + kFetchDuration || state_.is_overloaded(now) ||
      retry_count_ == StreamStatus::kMaxRetryCount) {
    return;
  }
  ++retry_count_;
  retry_time_ = now;
  reset_subscriptions(routed_);
}

bool ParentSelector::is_kept_under_overload(TimePoint now, std::uint32_t stripe) const {
  if (!state_.is_overloaded(now)) return false;
  const Route& route = routes_[stripe];
  TimePoint response_time = std::max(route.data_deadline, route.parent->last_data_time);
  // A parent that lacks the symbols repairs its own route, so its statuses suffice.
  if (get_lead(*route.parent, stripe) == 0)
    response_time = std::max(response_time, route.parent->peer_status_time);
  return now < std::min(response_time, demand_.get_last_progress_time()) +
                   state_.get_status_interval(now) + kDataTimeout;
}

bool ParentSelector::is_kept_under_saturation(TimePoint now, std::uint32_t stripe) const {
  const Route& route = routes_[stripe];
  // The queue that proves the saturation forms only after the duplicates have been requested.
  if (state_.is_downlink_bottleneck && !route.parent->has_timed_out &&
      demand_.get_symbol_rate() > 0 &&
      now < std::max(route.parent->last_data_time, route.data_deadline) + kDataTimeout) {
    return true;
  }
  // The parent may be sending a preceding stream.
  return state_.is_downlink_saturated && state_.get_waiting_end_time() != kDistantPast &&
         now < route.parent->last_load_time + kDataTimeout;
}

void ParentSelector::check_route(TimePoint now, std::uint32_t stripe) {
  if (now <= routes_[stripe].data_deadline) return;
  StreamLink& parent = *routes_[stripe].parent;
  const TimePoint waiting_end_time = state_.get_waiting_end_time();
  if (now - std::max(parent.last_data_time, waiting_end_time) > kDataTimeout &&
      get_lead(parent, stripe) > 0) {
    parent.has_timed_out = true;
    parent.failed_stripes |= 1U << stripe;
  }
  if ((parent.has_timed_out || has_stripe(precomputed_ | state_.accepted_stripes, stripe)) &&
      !has_stripe(state_.symbols.get_nonempty_stripes(), stripe)) {
    parent.failed_stripes |= precomputed_ & 1U << stripe;
    overdue_ |= 1U << stripe;
  }
}

void ParentSelector::remove_link(const StreamLink& link) {
  visit_stripes(link.parent_stripes, [&](std::uint32_t stripe) { routes_[stripe] = {}; });
  routed_ &= ~link.parent_stripes;
  overdue_ &= routed_;
}

void ParentSelector::skip_regenerated_positions() {
  visit_stripes(state_.geometry.get_all_stripes(), [&](std::uint32_t stripe) {
    subscriptions_[get_substream(StreamObject::kBody, stripe)] = {
        .begin = state_.regenerated_position_count};
  });
}

StripeMask ParentSelector::get_routed_stripes() const {
  const bool needs_offers =
      !demand_.is_complete() && (!state_.segment || state_.segment->accepts_offers);
  return needs_offers ? routed_ & ~overdue_ : state_.geometry.get_all_stripes();
}

StripeMask ParentSelector::get_subscribed_stripes(const StreamLink& link) const {
  StripeMask subscribed = 0;
  visit_substreams(link.parent_stripes, [&](std::uint32_t substream) {
    if (demand_.get_limit(substream) > subscriptions_[substream].begin)
      subscribed |= 1U << get_stripe(substream);
  });
  return subscribed;
}

void ParentSelector::fill_status(const StreamLink& link, StreamStatus& status) const {
  status.routed = get_routed_stripes();
  status.subscribed = get_subscribed_stripes(link);
  status.retry_count = retry_count_;
  visit_substreams(status.subscribed, [&](std::uint32_t substream) {
    if (get_object(substream) == StreamObject::kBody &&
        demand_.get_limit(substream) <= state_.regenerated_position_count) {
      return;
    }
    status.subscriptions[substream] = subscriptions_[substream];
    status.subscriptions[substream].end = demand_.get_limit(substream);
  });
}

void ParentSelector::set_parent(TimePoint now, std::uint32_t stripe, StreamLink& link) {
  if (StreamLink* previous = routes_[stripe].parent) {
    previous->parent_stripes &= ~(1U << stripe);
    previous->failed_stripes |= precomputed_ & 1U << stripe;
  }
  routes_[stripe] = {&link, now + link.rtt + kLatencyMargin};
  reset_subscriptions(1U << stripe);
  link.parent_stripes |= 1U << stripe;
  routed_ |= 1U << stripe;
  precomputed_ &= ~(1U << stripe);
  overdue_ &= ~(1U << stripe);
}

void ParentSelector::reset_subscriptions(StripeMask stripes) {
  const SymbolStore& symbols = state_.symbols;
  visit_substreams(stripes, [&](std::uint32_t substream) {
    const std::uint32_t frontier = symbols.get_frontier(substream);
    Subscription& subscription = subscriptions_[substream] = {};
    // Later body symbols replace a few old gaps more cheaply than the duplicates beyond the window.
    // A segment's limits allow for no gap.
    if (!state_.segment && get_object(substream) == StreamObject::kBody &&
        frontier > Subscription::kSkipWindow &&
        frontier - symbols.get_held_count(substream) < frontier / 4) {
      subscription.begin = frontier - Subscription::kSkipWindow;
    }
    while (subscription.begin < frontier && symbols.has_symbol({substream, subscription.begin}))
      ++subscription.begin;
    for (std::uint32_t offset = 0;
         offset < std::min(Subscription::kSkipWindow, frontier - subscription.begin); ++offset) {
      subscription.skip_mask |=
          std::uint64_t{symbols.has_symbol({substream, subscription.begin + offset})} << offset;
    }
  });
}

std::uint32_t ParentSelector::get_lead(const StreamLink& link, std::uint32_t stripe) const {
  std::uint32_t lead = 0;
  visit_substreams(1U << stripe, [&](std::uint32_t substream) {
    const std::uint32_t peer_count =
        std::min(link.peer_status.held_counts[substream], demand_.get_limit(substream));
    lead += peer_count - std::min(peer_count, state_.symbols.get_held_count(substream));
  });
  return lead;
}

bool ParentSelector::is_below_stripe_quota(const StreamLink& link) const {
  const std::uint32_t symbols_per_stripe =
      1 + state_.expected_position_counts.get_sum() / (2 * kMaxStripeCount);
  // A peer is not charged for stripes that it lacks itself, and a stalled node tries further ones.
  const StripeMask charged = link.parent_stripes & ~(link.has_timed_out ? 0 : overdue_);
  return static_cast<std::uint32_t>(std::popcount(charged)) <
         kInitialStripeQuota + retry_count_ +
             std::max(link.delivered_symbol_count, link.sequence_symbol_count) / symbols_per_stripe;
}

void ParentSelector::move_stripe_to_holder(TimePoint now) {
  if (demand_.get_phase() != SymbolDemand::Phase::kAwaitingBody || state_.is_overloaded(now) ||
      state_.is_downlink_saturated) {
    return;
  }
  const double symbol_rate = std::max(1.0, demand_.get_symbol_rate());
  double best_rank_s = 0;
  StreamLink* best_link = nullptr;
  std::uint32_t best_stripe = 0, best_begin = 0;
  visit_stripes(routed_, [&](std::uint32_t stripe) {
    const StreamLink& parent = *routes_[stripe].parent;
    const std::uint32_t substream = get_substream(StreamObject::kBody, stripe);
    const std::uint32_t frontier = state_.symbols.get_frontier(substream);
    const std::uint32_t limit = demand_.get_limit(substream);
    // The parent continues to send until it learns of the move.
    const double begin =
        frontier + to_seconds(parent.rtt) * symbol_rate / state_.geometry.stripe_count;
    if (parent.peer_status.is_complete || now < routes_[stripe].data_deadline || begin >= limit)
      return;
    for (StreamLink& link : state_.links) {
      const StreamStatus& status = link.peer_status;
      const int stripe_count = std::popcount(link.parent_stripes);
      if (!status.is_complete || status.is_producer || link.has_timed_out ||
          status.held_counts[substream] < limit + kBatchSymbolCount ||
          stripe_count >= kMaxHolderStripeCount || !is_below_stripe_quota(link)) {
        continue;
      }
      const double gain_s =
          demand_.get_deficit() / symbol_rate -
          kHolderSwitchRoundTripCount * to_seconds(link.rtt + kLatencyMargin) -
          to_seconds(status.queue_ms * 1ms / 2 + stripe_count * kHolderStripeCost);
      // The stripe that is furthest behind the holder goes first.
      const double rank_s = gain_s + to_seconds((status.held_counts[substream] - frontier) * 1ms);
      if (gain_s <= 0 || rank_s <= best_rank_s) continue;
      best_rank_s = rank_s;
      best_link = &link;
      best_stripe = stripe;
      best_begin = begin;
    }
  });
  if (best_link == nullptr) return;
  // The previous parent has not failed.
  precomputed_ &= ~(1U << best_stripe);
  set_parent(now, best_stripe, *best_link);
  subscriptions_[get_substream(StreamObject::kBody, best_stripe)] = {.begin = best_begin};
  const std::uint32_t manifest_substream = get_substream(StreamObject::kManifest, best_stripe);
  subscriptions_[manifest_substream] = {.begin = demand_.get_limit(manifest_substream)};
}

// A lead is as old as the peer's status, so the time for which the stripe's parent has been silent
// adds to it. A stalled node therefore accepts any cost.
bool ParentSelector::switch_best_stripe(TimePoint now, StripeMask candidates) {
  Duration best_gain{};
  StreamLink* best_link = nullptr;
  std::uint32_t best_stripe = 0;
  visit_stripes(candidates, [&](std::uint32_t stripe) {
    const StreamLink* parent = routes_[stripe].parent;
    Duration delay = now - demand_.get_last_progress_time();
    if (parent != nullptr) {
      if (now < routes_[stripe].data_deadline) return;
      if (has_stripe(state_.symbols.get_nonempty_stripes(), stripe)) {
        if (state_.is_downlink_saturated && !parent->has_timed_out) return;
        delay = now - std::max(parent->last_data_time, state_.last_symbol_times[stripe]);
      }
      if (parent->has_timed_out || has_stripe(overdue_, stripe)) delay += kDataTimeout;
    }
    for (StreamLink& link : state_.links) {
      const std::uint32_t lead = get_lead(link, stripe);
      if (lead == 0 || &link == parent || !is_below_stripe_quota(link)) continue;
      // The claims of a peer that has timed out count for nothing, however large they are.
      const Duration lead_time =
          link.has_timed_out ? -kDataTimeout : lead * state_.position_interval;
      const Duration cost =
          kLatencyMargin + link.rtt / 2 + kSwitchQueueWeight * (link.peer_status.queue_ms * 1ms);
      if (delay + lead_time - cost <= best_gain) continue;
      best_gain = delay + lead_time - cost;
      best_link = &link;
      best_stripe = stripe;
    }
  });
  if (best_link != nullptr) set_parent(now, best_stripe, *best_link);
  return best_link != nullptr;
}

}  // namespace blockrelay
