#include "stream/demand_tracker.h"

#include <algorithm>
#include <cmath>

#include "stream/parameters.h"

namespace blockrelay {

using Phase = SymbolDemand::Phase;

DemandTracker::DemandTracker(StreamState& state, double expected_need_fraction)
    : state_(state),
      expected_need_(std::min<double>(
          state.geometry.body_row_count,
          expected_need_fraction * state.geometry.body_row_count + kMaxStripeCount)),
      last_progress_time_(state.start_time),
      rate_sample_time_(state.start_time) {
  last_symbol_times_.fill(kDistantPast);
}

void DemandTracker::set_demand(TimePoint now, const SymbolDemand& demand) {
  match_deadline_ = demand.phase == Phase::kMatching
                        ? std::min(match_deadline_, now + kMatchTimeout)
                        : kNoDeadline;
  demand_ = demand;
  if (demand.phase == Phase::kAwaitingBody || demand.phase == Phase::kDecoding) {
    measured_need_ =
        std::min<std::size_t>(demand.required_body_count, state_.geometry.body_row_count);
  }
}

void DemandTracker::handle_new_symbol(TimePoint now, std::uint32_t stripe) {
  last_symbol_times_[stripe] = last_progress_time_ = now;
}

void DemandTracker::update_limits(TimePoint now) {
  update_symbol_rate(now);
  std::vector<double> needs{static_cast<double>(get_required_body_symbol_count())};
  for (const StreamLink& link : state_.links) {
    if (link.peer_status.sequence_number > 0)
      needs.push_back(link.peer_status.required_body_symbol_count);
  }
  const double median_need = find_median(needs);
  const double max_need = kOutlierFactor * median_need + 4 * kMaxStripeCount;
  is_outlier_ = get_required_body_symbol_count() > max_need;
  state_.expected_position_count =
      std::max(1U, count_positions(is_outlier_ ? median_need : get_required_body_symbol_count()));

  set_own_limits(now);
  const std::uint32_t max_limit = count_positions(kOverSubscription * max_need);
  for (const StreamLink& link : state_.links) {
    visit_stripes(link.peer_status.subscribed, [&](std::uint32_t stripe) {
      const std::uint32_t end = std::min(link.peer_status.subscriptions[stripe].end, max_limit);
      limits_[stripe] = std::max(limits_[stripe], end);
    });
  }
}

void DemandTracker::set_own_limits(TimePoint now) {
  if (is_complete() || now > match_deadline_) return limits_.fill(0);
  if (demand_.phase != Phase::kAwaitingBody || is_outlier_) {
    return limits_.fill(state_.expected_position_count);
  }
  // Relative to the latest progress, so that a pause of all stripes multiplies no limit by 16.
  const TimePoint active_since = std::min(now, last_progress_time_) - kDataTimeout;
  const auto active_count = std::count_if(last_symbol_times_.begin(), last_symbol_times_.end(),
                                          [&](TimePoint time) { return time > active_since; });
  const auto share = static_cast<std::uint32_t>(
      std::ceil(kOverSubscription * get_deficit() / std::max<double>(1, active_count)));
  for (std::uint32_t stripe = 0; stripe < state_.geometry.stripe_count; ++stripe) {
    const std::uint32_t begin = std::max(state_.symbols.get_frontier(stripe), count_positions(0));
    limits_[stripe] = std::min(begin + share, state_.geometry.get_position_count());
  }
}

void DemandTracker::update_symbol_rate(TimePoint now) {
  const double time_constant = to_seconds(kProgressTimeout);
  const std::uint32_t count = state_.symbols.get_total_count();
  symbol_rate_ = symbol_rate_ * std::exp(-to_seconds(now - rate_sample_time_) / time_constant) +
                 (count - rate_sample_count_) / time_constant;
  rate_sample_time_ = now;
  rate_sample_count_ = count;
}

bool DemandTracker::is_completion_expected(TimePoint now) const {
  if (demand_.phase == Phase::kFailed) return false;
  if (demand_.phase == Phase::kMatching || demand_.phase == Phase::kDecoding) return true;
  if (is_outlier_ && measured_need_) return false;
  if (now < state_.start_time + kStartupTimeout) return true;
  // Body symbols do not reduce the manifest's deficit.
  const double body_share =
      state_.symbols.get_body_count() / (state_.symbols.get_total_count() + 1.0);
  const double useful_rate = symbol_rate_ * (needs_manifest() ? 1 - body_share : 1);
  return now < last_progress_time_ + kProgressTimeout &&
         (get_deficit() < useful_rate * to_seconds(kMaxRemainingTime) ||
          useful_rate * kSymbolWireBytes > kMinRateShare * state_.uplink_rate);
}

std::uint32_t DemandTracker::get_deficit() const {
  const SymbolStore& symbols = state_.symbols;
  const std::size_t required_count =
      needs_manifest() ? state_.geometry.manifest_row_count : demand_.required_body_count;
  const std::size_t held_count = needs_manifest()
                                     ? symbols.get_total_count() - symbols.get_body_count()
                                     : symbols.get_body_count();
  return required_count > held_count ? required_count - held_count : 1;
}

std::uint32_t DemandTracker::count_positions(double body_count) const {
  const StreamGeometry& geometry = state_.geometry;
  return std::min<double>(
      std::ceil((geometry.manifest_symbol_count + body_count) / geometry.stripe_count),
      geometry.get_position_count());
}

}  // namespace blockrelay
