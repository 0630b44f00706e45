#include "stream/parent_selector.h"

#include <algorithm>

#include "stream/parameters.h"

namespace blockrelay {

void ParentSelector::set_standing_parent(TimePoint now, std::uint32_t stripe, StreamLink& link,
                                         Duration delay) {
  set_parent(now, stripe, link);
  standing_ |= 1U << stripe;
  const bool is_path_possible = delay >= -kPathLatencyError;
  const Duration timeout = std::clamp<Duration>(delay, 0ms, kMaxStandingDelay) + kOverdueMargin +
                           3 * state_.position_interval;
  routes_[stripe].data_deadline = is_path_possible ? now + timeout : now;
  if (!is_path_possible) overdue_ |= 1U << stripe;
}

void ParentSelector::handle_offers(TimePoint now, StreamLink& link) {
  if (demand_.is_complete() || link.has_timed_out) return;
  const StripeMask candidates =
      link.peer_status.offered & (~routed_ | overdue_) & ~link.parent_stripes;
  if (candidates == 0) return;
  // The first stripe differs among links, so that false offers do not all delay the same stripes.
  const std::uint32_t stripe_count = state_.geometry.stripe_count;
  for (std::uint32_t step = 0; step < stripe_count && has_earned_another_stripe(link); ++step) {
    const std::uint32_t stripe = (link.rtt / 1us + step) % stripe_count;
    if (has_stripe(candidates, stripe)) set_parent(now, stripe, link);
  }
}

void ParentSelector::handle_first_symbol(TimePoint now, StreamLink& link, std::uint32_t stripe) {
  if (!demand_.is_complete() && has_stripe((~routed_ | overdue_) & ~link.parent_stripes, stripe)) {
    set_parent(now, stripe, link);
  }
  overdue_ &= ~(1U << stripe);
}

void ParentSelector::handle_tick(TimePoint now) {
  visit_stripes(routed_, [&](std::uint32_t stripe) { check_route(now, stripe); });
  if (demand_.is_complete()) return;
  for (StreamLink& link : state_.links) handle_offers(now, link);
  while (overdue_ != 0 && switch_best_stripe(now, overdue_)) {
  }
  switch_best_stripe(now, state_.geometry.get_all_stripes());
  if (demand_.needs_symbols() && retry_count_ < StreamStatus::kMaxRetryCount &&
      now > std::max(state_.start_time + kStartupTimeout, state_.overload_end_time) &&
      now > std::max(retry_time_, demand_.get_last_progress_time()) + kProgressTimeout) {
    request_retry(now);
  }
}

void ParentSelector::check_route(TimePoint now, std::uint32_t stripe) {
  Route& route = routes_[stripe];
  StreamLink& parent = *route.parent;
  if (now > route.data_deadline) {
    if (now - parent.last_data_time > kDataTimeout && get_lead(parent, stripe) > 0) {
      parent.has_timed_out = true;
      parent.failed_stripes |= 1U << stripe;
    }
    const bool is_standing = has_stripe(standing_, stripe);
    if ((parent.has_timed_out || is_standing) &&
        !has_stripe(state_.symbols.get_nonempty_stripes(), stripe)) {
      parent.failed_stripes |= standing_ & 1U << stripe;
      overdue_ |= 1U << stripe;
    }
  }
  if (now < route.handover_deadline) return;
  route.handover_deadline = kNoDeadline;
  visit_substreams(1U << stripe, [&](std::uint32_t substream) {
    const Request& request = requests_[substream];
    for (auto position = request.handover_begin; position < request.handover_end; ++position) {
      if (state_.symbols.has_symbol({substream, position})) continue;
      reset_subscription(substream, 0);
      return state_.schedule_status(now, parent);
    }
  });
}

void ParentSelector::request_retry(TimePoint now) {
  ++retry_count_;
  retry_time_ = now;
  visit_substreams(routed_, [&](std::uint32_t substream) {
    reset_subscription(substream, 0);
    state_.schedule_status(now, *routes_[get_stripe(substream)].parent);
  });
}

void ParentSelector::remove_link(const StreamLink& link) {
  visit_stripes(link.parent_stripes, [&](std::uint32_t stripe) { routes_[stripe] = {}; });
  routed_ &= ~link.parent_stripes;
  overdue_ &= routed_;
}

void ParentSelector::fill_status(const StreamLink& link, StreamStatus& status) const {
  status.routed = demand_.is_complete() ? state_.geometry.get_all_stripes() : routed_ & ~overdue_;
  status.retry_count = retry_count_;
  visit_substreams(link.parent_stripes, [&](std::uint32_t substream) {
    const Subscription& subscription = requests_[substream].subscription;
    if (demand_.get_limit(substream) <= subscription.begin) return;
    status.subscribed |= 1U << get_stripe(substream);
    status.subscriptions[substream] = subscription;
    status.subscriptions[substream].end = demand_.get_limit(substream);
  });
}

void ParentSelector::set_parent(TimePoint now, std::uint32_t stripe, StreamLink& link) {
  Route& route = routes_[stripe];
  route.handover_deadline = kNoDeadline;
  visit_substreams(1U << stripe, [&](std::uint32_t substream) {
    const std::uint32_t in_flight_count =
        route.parent != nullptr ? estimate_in_flight_count(now, substream) : 0;
    if (in_flight_count > 0) route.handover_deadline = now + route.parent->rtt + kSwitchGrace;
    Request& request = requests_[substream];
    request.handover_begin = state_.symbols.get_frontier(substream);
    request.handover_end = request.handover_begin + in_flight_count;
    reset_subscription(substream, in_flight_count);
  });
  if (route.parent != nullptr) {
    route.parent->parent_stripes &= ~(1U << stripe);
    route.parent->failed_stripes |= standing_ & 1U << stripe;
    state_.schedule_status(now, *route.parent);
  }
  route.parent = &link;
  route.data_deadline = now + link.rtt + kSwitchGrace;
  link.parent_stripes |= 1U << stripe;
  routed_ |= 1U << stripe;
  standing_ &= ~(1U << stripe);
  overdue_ &= ~(1U << stripe);
  state_.schedule_status(now, link);
}

void ParentSelector::reset_subscription(std::uint32_t substream, std::uint32_t in_flight_count) {
  const SymbolStore& symbols = state_.symbols;
  const std::uint32_t frontier = symbols.get_frontier(substream);
  const std::uint32_t skip_end = frontier + in_flight_count;
  const auto is_skipped = [&](std::uint32_t position) {
    return position < frontier ? symbols.has_symbol({substream, position}) : position < skip_end;
  };
  // Later body symbols replace a few old gaps more cheaply than the duplicates beyond the window.
  const bool can_abandon_gaps = get_object(substream) == StreamObject::kBody &&
                                frontier - symbols.get_held_count(substream) < frontier / 4;
  Subscription subscription;
  if (can_abandon_gaps && skip_end > Subscription::kSkipWindow) {
    subscription.begin = skip_end - Subscription::kSkipWindow;
  }
  while (is_skipped(subscription.begin)) ++subscription.begin;
  for (std::uint32_t offset = 0;
       offset < Subscription::kSkipWindow && subscription.begin + offset < skip_end; ++offset) {
    subscription.skip_mask |= std::uint64_t{is_skipped(subscription.begin + offset)} << offset;
  }
  requests_[substream].subscription = subscription;
}

// The previous parent keeps sending for one round trip, presumably as much as in the last one.
std::uint32_t ParentSelector::estimate_in_flight_count(TimePoint now,
                                                       std::uint32_t substream) const {
  const SymbolStore& symbols = state_.symbols;
  const Duration rtt = routes_[get_stripe(substream)].parent->rtt;
  const Duration window = std::max<Duration>(kSwitchGrace, 3 * state_.position_interval);
  const std::uint32_t frontier = symbols.get_frontier(substream);
  std::uint32_t recent_count = 0;
  for (std::uint32_t position = frontier; position-- > 0;) {
    if (!symbols.has_symbol({substream, position})) continue;
    if (symbols.get_arrival_time({substream, position}) < now - window) break;
    ++recent_count;
  }
  return std::min<std::int64_t>(recent_count * rtt / window,
                                std::max(demand_.get_limit(substream), frontier) - frontier);
}

std::uint32_t ParentSelector::get_lead(const StreamLink& link, std::uint32_t stripe) const {
  std::uint32_t lead = 0;
  for (const StreamObject object : kStreamObjects) {
    const std::uint32_t substream = get_substream(object, stripe);
    const std::uint32_t peer_count =
        std::min(link.peer_status.held_counts[substream], demand_.get_limit(substream));
    lead += peer_count - std::min(peer_count, state_.symbols.get_held_count(substream));
  }
  return lead;
}

bool ParentSelector::has_earned_another_stripe(const StreamLink& link) const {
  const std::uint32_t symbols_per_stripe =
      1 + state_.expected_position_counts.get_sum() / (2 * kMaxStripeCount);
  // A peer is not charged for stripes that it lacks itself, and a stalled node tries further ones.
  const StripeMask charged = link.parent_stripes & ~(link.has_timed_out ? 0 : overdue_);
  return static_cast<std::uint32_t>(std::popcount(charged)) <
         kUnearnedStripeCount + retry_count_ + link.delivered_symbol_count / symbols_per_stripe;
}

Duration ParentSelector::get_switch_cost(const StreamLink& link) const {
  // The addition counts twice, because the peer's other neighbours act on the same status.
  const double utilization =
      (link.peer_status.subscription_count + std::popcount(link.parent_stripes) + 2.0) /
      state_.get_capacity(1e3 * link.peer_status.uplink_kilobytes_per_second);
  const double overload = std::clamp(utilization - kOfferBudget, 0.0, 1.0);
  return kSwitchMargin + (link.has_timed_out ? kTimeoutPenalty : 0ms) +
         from_seconds(overload * to_seconds(kSwitchLoadCost) +
                      kSwitchRttWeight * to_seconds(link.rtt) +
                      kSwitchQueueWeight * link.peer_status.queue_ms / 1e3);
}

// The time since the node's latest symbol adds to every lead, so a stalled node accepts any cost.
bool ParentSelector::switch_best_stripe(TimePoint now, StripeMask candidates) {
  const Duration idle_time = now - demand_.get_last_progress_time();
  const StripeMask arriving =
      state_.find_stripes_active_since(now - kSwitchGrace - state_.position_interval);
  Duration best_gain{};
  StreamLink* best_link = nullptr;
  std::uint32_t best_stripe = 0;
  for (StreamLink& link : state_.links) {
    if (!has_earned_another_stripe(link)) continue;
    const Duration cost = get_switch_cost(link);
    const StripeMask excluded =
        link.parent_stripes | (link.delivered_symbol_count == 0 ? arriving : 0);
    visit_stripes(candidates & ~excluded, [&](std::uint32_t stripe) {
      const Route& route = routes_[stripe];
      const std::uint32_t lead = get_lead(link, stripe);
      if (lead == 0) return;
      // The claims of a peer that has timed out count for nothing, however large they are.
      Duration gain = (link.has_timed_out ? 0 : lead) * state_.position_interval + idle_time - cost;
      if (route.parent == nullptr) {
        gain += kSwitchMargin;
      } else if (now < route.data_deadline) {
        return;
      } else if (route.parent->has_timed_out || has_stripe(overdue_, stripe)) {
        gain += kTimeoutPenalty;
      }
      if (gain <= best_gain) return;
      best_gain = gain;
      best_link = &link;
      best_stripe = stripe;
    });
  }
  if (best_link != nullptr) set_parent(now, best_stripe, *best_link);
  return best_link != nullptr;
}

}  // namespace blockrelay
