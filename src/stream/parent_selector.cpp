#include "stream/parent_selector.h"

#include <algorithm>

#include "stream/parameters.h"

namespace blockrelay {

void ParentSelector::handle_offers(TimePoint now, StreamLink& link, StripeMask offered) {
  if (demand_.is_complete() || link.has_timed_out) return;
  visit_stripes(offered & ~routed_, [&](std::uint32_t stripe) { set_parent(now, stripe, link); });
}

void ParentSelector::handle_tick(TimePoint now) {
  visit_stripes(routed_, [&](std::uint32_t stripe) {
    Route& route = routes_[stripe];
    StreamLink& parent = *route.parent;
    if (now > route.data_deadline && now - parent.last_data_time > kDataTimeout &&
        get_lead(parent, stripe) > 0) {
      parent.has_timed_out = true;
    }
    if (now < route.handover_deadline) return;
    route.handover_deadline = kNoDeadline;
    while (route.handover_begin < route.handover_end &&
           state_.symbols.has_symbol({stripe, route.handover_begin})) {
      ++route.handover_begin;
    }
    if (route.handover_begin == route.handover_end) return;
    reset_subscription(stripe, 0);
    state_.schedule_status(now, parent);
  });
  if (!demand_.is_complete()) switch_best_stripe(now);
}

void ParentSelector::remove_link(const StreamLink& link) {
  visit_stripes(routed_, [&](std::uint32_t stripe) {
    if (routes_[stripe].parent != &link) return;
    routes_[stripe] = {};
    routed_ &= ~(1U << stripe);
  });
}

void ParentSelector::fill_status(const StreamLink& link, StreamStatus& status) const {
  status.routed = demand_.is_complete() ? state_.get_all_stripes() : routed_;
  visit_stripes(routed_, [&](std::uint32_t stripe) {
    const Route& route = routes_[stripe];
    if (route.parent != &link || demand_.get_limit(stripe) <= route.subscription.begin) return;
    status.subscribed |= 1U << stripe;
    status.subscriptions[stripe] = route.subscription;
    status.subscriptions[stripe].end = demand_.get_limit(stripe);
  });
}

void ParentSelector::set_parent(TimePoint now, std::uint32_t stripe, StreamLink& link) {
  Route& route = routes_[stripe];
  std::uint32_t in_flight_count = 0;
  if (route.parent != nullptr) {
    state_.schedule_status(now, *route.parent);
    in_flight_count = estimate_in_flight_count(now, stripe);
  }
  route.handover_deadline =
      in_flight_count > 0 ? now + route.parent->rtt + kSwitchGrace : kNoDeadline;
  route.handover_begin = state_.symbols.get_frontier(stripe);
  route.handover_end = route.handover_begin + in_flight_count;
  reset_subscription(stripe, in_flight_count);
  route.parent = &link;
  route.data_deadline = now + link.rtt + kSwitchGrace;
  routed_ |= 1U << stripe;
  state_.schedule_status(now, link);
}

void ParentSelector::reset_subscription(std::uint32_t stripe, std::uint32_t in_flight_count) {
  const SymbolStore& symbols = state_.symbols;
  const std::uint32_t frontier = symbols.get_frontier(stripe);
  const std::uint32_t skip_end =
      std::min(frontier + in_flight_count, state_.geometry.get_position_count());
  const auto is_skipped = [&](std::uint32_t position) {
    return position < frontier ? symbols.has_symbol({stripe, position}) : position < skip_end;
  };
  // Later body symbols replace a few old gaps more cheaply than the duplicates beyond the window.
  const bool can_abandon_gaps =
      !demand_.needs_manifest() && frontier - symbols.get_held_count(stripe) < frontier / 4;
  Subscription subscription;
  if (can_abandon_gaps && skip_end > Subscription::kSkipWindow) {
    subscription.begin = skip_end - Subscription::kSkipWindow;
  }
  while (is_skipped(subscription.begin)) ++subscription.begin;
  for (std::uint32_t offset = 0; offset < Subscription::kSkipWindow; ++offset) {
    subscription.skip_mask |= std::uint64_t{is_skipped(subscription.begin + offset)} << offset;
  }
  routes_[stripe].subscription = subscription;
}

// The previous parent keeps sending for one round trip, presumably as much as in the last one.
std::uint32_t ParentSelector::estimate_in_flight_count(TimePoint now, std::uint32_t stripe) const {
  const SymbolStore& symbols = state_.symbols;
  const Duration rtt = routes_[stripe].parent->rtt;
  const Duration window = std::max<Duration>(kSwitchGrace, 3 * state_.position_interval);
  std::uint32_t recent_count = 0;
  for (std::uint32_t position = symbols.get_frontier(stripe); position-- > 0;) {
    if (!symbols.has_symbol({stripe, position})) continue;
    if (symbols.get_arrival_time({stripe, position}) < now - window) break;
    ++recent_count;
  }
  return recent_count * rtt / window;
}

std::uint32_t ParentSelector::get_lead(const StreamLink& link, std::uint32_t stripe) const {
  const std::uint32_t peer_count =
      std::min(link.peer_status.held_counts[stripe], demand_.get_limit(stripe));
  return peer_count - std::min(peer_count, state_.symbols.get_held_count(stripe));
}

Duration ParentSelector::get_switch_cost(const StreamLink& link) const {
  const auto own_count = std::count_if(routes_.begin(), routes_.end(),
                                       [&](const Route& route) { return route.parent == &link; });
  // The addition counts twice, because the peer's other neighbours act on the same status.
  const double utilization =
      static_cast<double>(link.peer_status.subscription_count + own_count + 2) /
      state_.get_capacity(1e3 * link.peer_status.uplink_kilobytes_per_second);
  const double overload = std::clamp(utilization - kOfferBudget, 0.0, 1.0);
  return kSwitchMargin + (link.has_timed_out ? kTimeoutPenalty : 0ms) +
         from_seconds(overload * to_seconds(kSwitchLoadCost) +
                      kSwitchRttWeight * to_seconds(link.rtt) +
                      kSwitchQueueWeight * link.peer_status.queue_ms / 1e3);
}

// The time since the node's latest symbol adds to every lead, so a stalled node accepts any cost.
void ParentSelector::switch_best_stripe(TimePoint now) {
  const Duration idle_time = now - demand_.get_last_progress_time();
  Duration best_gain{};
  StreamLink* best_link = nullptr;
  std::uint32_t best_stripe = 0;
  for (StreamLink& link : state_.links) {
    const Duration cost = get_switch_cost(link);
    for (std::uint32_t stripe = 0; stripe < state_.geometry.stripe_count; ++stripe) {
      const Route& route = routes_[stripe];
      const std::uint32_t lead = get_lead(link, stripe);
      if (lead == 0 || route.parent == &link) continue;
      // The claims of a peer that has timed out count for nothing, however large they are.
      Duration gain = (link.has_timed_out ? 0 : lead) * state_.position_interval + idle_time - cost;
      if (route.parent == nullptr) {
        gain += kSwitchMargin;
      } else if (now < route.data_deadline) {
        continue;
      } else if (route.parent->has_timed_out) {
        gain += kTimeoutPenalty;
      }
      if (gain <= best_gain) continue;
      best_gain = gain;
      best_link = &link;
      best_stripe = stripe;
    }
  }
  if (best_link != nullptr) set_parent(now, best_stripe, *best_link);
}

}  // namespace blockrelay
