#include "stream/demand_tracker.h"

#include <algorithm>
#include <cmath>

#include "compact/id_sample.h"
#include "stream/segment_parameters.h"

namespace blockrelay {

using Phase = SymbolDemand::Phase;

void DemandTracker::set_demand(const SymbolDemand& demand) {
  demand_ = demand;
  if (demand.phase != Phase::kAwaitingBody && demand.phase != Phase::kDecoding) return;
  std::size_t need = demand.required_body_count;
  // The check symbols may be in late stripes. A segment's path would carry the further symbols
  // from the producer on, at the next segment's expense.
  if (state_.segment && state_.symbols.get_object_counts().body < need - demand.check_wait_count)
    need -= demand.check_wait_count;
  measured_need_ = std::min<std::size_t>(need, state_.geometry.row_counts.body);
}

void DemandTracker::clear_demand() {
  // The match alone has completed the block.
  if (demand_.phase == Phase::kMatching) measured_need_ = 0;
  demand_.phase = Phase::kDecoding;
}

void DemandTracker::update_limits(TimePoint now) {
  last_progress_time_ = std::max(last_progress_time_, state_.precedence.turn_time);
  if (state_.segment)
    last_progress_time_ = std::max(last_progress_time_, state_.segment->progress_time);
  update_symbol_rate(now);
  update_expected_counts();
  limits_.fill(0);
  if (!is_complete() && state_.segment) {
    set_segment_limits(now);
  } else if (!is_complete()) {
    set_manifest_limits();
    set_body_limits(now);
    if (state_.precedence.has_successor) restrict_limits_to_need(now);
  }
  add_subscriber_limits();
}

std::uint32_t DemandTracker::get_required_body_symbol_count() const {
  return measured_need_.value_or(
      std::min<double>((state_.segment ? 1 : kNeedEstimateFactor) * estimated_need_,
                       state_.geometry.row_counts.body));
}

void DemandTracker::add_subscriber_limits() {
  for (const StreamLink& link : state_.links) {
    const bool is_excessive = state_.is_excessive_subscriber(link);
    if (!is_complete() && is_excessive) continue;
    // A longer manifest displaces body symbols upstream, which a claim must not do during the
    // transfer. A subscriber of nearly all stripes can decode from what this node has.
    ObjectCounts max_counts = state_.max_position_counts;
    if ((!is_complete() && !state_.segment) || is_excessive) {
      max_counts.manifest = std::min<double>(
          max_counts.manifest, kOverSubscription * state_.expected_position_counts.manifest);
    }
    visit_substreams(link.peer_status.subscribed, [&](std::uint32_t substream) {
      const std::uint32_t end = std::min(link.peer_status.subscriptions[substream].end,
                                         max_counts[get_object(substream)]);
      limits_[substream] = std::max(limits_[substream], end);
    });
  }
}

double DemandTracker::estimate_need_fraction() const {
  const bool has_competitor = state_.precedence.has_preceding_competitor;
  const std::optional<double> segment_fraction =
      state_.segment ? state_.segment->need_fraction : std::nullopt;
  // A segment's sample was evaluated before the competitor arrived.
  if (has_competitor && segment_fraction) return *segment_fraction;
  return (has_competitor ? kCompetitorNeedShare : 1) *
         correct_prior_by_sample(segment_fraction ? segment_fraction : previous_need_fraction_);
}

bool DemandTracker::is_small_in_backlog() const {
  return state_.precedence.has_successor && state_.geometry.row_counts.body < kMinSampledRowCount;
}

double DemandTracker::correct_prior_by_sample(std::optional<double> prior_fraction) const {
  if (!demand_.sampled_miss_fraction) {
    // Without a history or a sample, any miss rate is possible.
    const bool is_sampled = state_.announcement.sample_hash != Hash{};
    return prior_fraction.value_or(is_sampled || is_small_in_backlog() ? kNominalNeedFraction : 1);
  }
  // The prior is more precise than the sample, unless the sample contradicts it.
  const double sampled = *demand_.sampled_miss_fraction;
  const double prior = prior_fraction.value_or(kNominalNeedFraction);
  const auto get_error = [](double fraction) { return std::sqrt(fraction / kSampledIdCount); };
  return std::abs(sampled - prior) <= 3 * get_error(prior) ? prior : sampled + get_error(sampled);
}

void DemandTracker::update_expected_counts() {
  const ObjectCounts& rows = state_.geometry.row_counts;
  const double need_fraction = estimate_need_fraction();
  // With few transactions, the count of missing ones varies widely among nodes and blocks.
  const double transaction_count =
      std::max(1U, state_.announcement.signed_header.header.transaction_count);
  const double deviation =
      (1 + std::sqrt(need_fraction * transaction_count)) * rows.body / transaction_count;
  // No limit is revised sooner than a tick, so it covers at least the symbols of one.
  const double min_need = state_.is_background || state_.segment
                              ? 0
                              : state_.geometry.stripe_count * to_seconds(kMinTickInterval) /
                                    to_seconds(state_.position_interval) / kNeedEstimateFactor;
  const double margin = deviation + (is_small_in_backlog() ? 0 : kMaxStripeCount);
  estimated_need_ =
      std::min<double>(rows.body, std::max(min_need, need_fraction * rows.body + margin));
  state_.update_surplus_factor(rows.manifest + kNeedEstimateFactor * estimated_need_);
  estimated_need_ = std::min<double>(rows.body, state_.surplus_factor * estimated_need_);

  const double median_need = state_.find_status_median(&StreamStatus::required_body_symbol_count,
                                                       get_required_body_symbol_count());
  median_need_ = median_need;
  // A segment that was matched before its competitor arrived must not cause the whole block's
  // fetch.
  const double usual_need = state_.segment && state_.precedence.has_preceding_competitor
                                ? previous_need_fraction_.value_or(kNominalNeedFraction) * rows.body
                                : 0;
  const double max_need =
      kOutlierFactor * std::max(median_need, usual_need) + 2 * deviation + 4 * kMaxStripeCount;
  is_outlier_ = get_required_body_symbol_count() > max_need;
  // The stripes of one or two parents arrive together.
  const bool is_even = state_.announcement.uses_precomputed_trees || state_.links.size() <= 2;
  const double redundancy =
      state_.segment ? 1 : (is_even ? kPrecomputedManifestRedundancy : kManifestRedundancy);
  const double manifest_count =
      std::min(state_.surplus_factor * redundancy * rows.manifest,
               kExactSubscription * rows.manifest + kMaxRedundantManifestSymbolCount);
  state_.expected_position_counts = {
      std::max(1U, count_positions(StreamObject::kManifest, manifest_count)),
      count_positions(StreamObject::kBody, is_outlier_ || state_.is_producer
                                               ? median_need
                                               : get_required_body_symbol_count())};
  state_.max_position_counts = {state_.geometry.get_position_count(StreamObject::kManifest),
                                count_positions(StreamObject::kBody, kOverSubscription * max_need)};
}

void DemandTracker::set_manifest_limits() {
  const ObjectCounts& expected_counts = state_.expected_position_counts;
  // A decoded manifest is still requested for the peers that may subscribe to it later.
  StripeMask stripes = needs_manifest() ? state_.geometry.get_all_stripes() : 0;
  for (const StreamLink& link : state_.links) {
    const StreamStatus& status = link.peer_status;
    if (!status.is_complete &&
        status.get_object_counts().manifest < state_.geometry.row_counts.manifest) {
      stripes |= state_.geometry.get_all_stripes() & ~status.routed;
    }
  }
  const double factor = needs_manifest() && !state_.is_background ? kManifestExtensionFactor : 0;
  visit_stripes(stripes, [&](std::uint32_t stripe) {
    const double quota_factor =
        factor * state_.symbols.get_stripe_held_count(stripe) / expected_counts.get_sum();
    limits_[get_substream(StreamObject::kManifest, stripe)] =
        std::min<double>(std::ceil(std::max(1.0, quota_factor) * expected_counts.manifest),
                         state_.max_position_counts.manifest);
  });
}

void DemandTracker::set_body_limits(TimePoint now) {
  const StreamGeometry& geometry = state_.geometry;
  // Relative to the latest progress, so that a pause of all stripes multiplies no limit by 16.
  const StripeMask active = state_.find_stripes_active_since(last_progress_time_ - kDataTimeout);
  StripeMask failed = 0;
  for (const StreamLink& link : state_.links) failed |= link.failed_stripes;
  // A silent stripe is probably still on its way, unless a parent has failed it.
  const StripeMask expected = (active | ~failed) & geometry.get_all_stripes();
  const double max_share = kNeedEstimateFactor / std::max(1, std::popcount(expected));
  const double need = is_outlier_ ? state_.expected_position_counts.body * geometry.stripe_count
                                  : measured_need_.value_or(estimated_need_);
  double active_share = kOverSubscription / std::max(1, std::popcount(active));
  double deficit = get_deficit();
  double max_limit = geometry.get_position_count(StreamObject::kBody);
  if (demand_.phase != Phase::kAwaitingBody || is_outlier_) {
    deficit = std::max(0.0, need - state_.symbols.get_object_counts().body);
    active_share = std::min(active_share, max_share);
    max_limit = state_.max_position_counts.body;
  }
  // A higher index would make the decoder prepare a second time.
  if (state_.is_overloaded(now) && now < last_progress_time_ + kDataTimeout)
    max_limit = std::min(max_limit, std::ceil(max_share * need));
  visit_stripes(geometry.get_all_stripes(), [&](std::uint32_t stripe) {
    const std::uint32_t substream = get_substream(StreamObject::kBody, stripe);
    // A failed stripe may get a new parent at any moment, which then sends a whole backlog.
    const double share = has_stripe(active | failed, stripe)
                             ? active_share
                             : kOverSubscription / geometry.stripe_count;
    limits_[substream] =
        std::min(state_.symbols.get_frontier(substream) + std::ceil(share * deficit), max_limit);
  });
}

void DemandTracker::restrict_limits_to_need(TimePoint now) {
  if (now >
      std::max(last_progress_time_ + kDataTimeout, state_.precedence.turn_time + kFetchDuration))
    has_stalled_ = true;
  if (has_stalled_ || is_outlier_) return;
  const ObjectCounts needs{state_.geometry.row_counts.manifest,
                           measured_need_.value_or(estimated_need_)};
  visit_substreams(state_.geometry.get_all_stripes(), [&](std::uint32_t substream) {
    const StreamObject object = get_object(substream);
    limits_[substream] = count_positions(object, kExactSubscription * needs[object]);
  });
}

void DemandTracker::set_segment_limits(TimePoint now) {
  if (state_.precedence.awaits_competitor) return;
  const SegmentSchedule& schedule = *state_.segment;
  // Every node on the stripe's path would carry one wrong estimate.
  const std::uint32_t need = get_required_body_symbol_count();
  const ObjectCounts needs{state_.geometry.row_counts.manifest,
                           measured_need_ && !is_outlier_ ? need : std::min(need, median_need_)};
  if (state_.is_downlink_bottleneck && !state_.is_final_segment()) {
    set_exact_limits(needs);
  } else {
    visit_substreams(state_.geometry.get_all_stripes(), [&](std::uint32_t substream) {
      const StreamObject object = get_object(substream);
      const double redundancy = object == StreamObject::kBody ? kFinalBodyRedundancy
                                : needs_manifest()            ? kFinalManifestRedundancy
                                                              : 1;
      const std::uint32_t count = count_positions(object, needs[object]);
      limits_[substream] =
          state_.is_final_segment()
              ? count_positions(object, redundancy * count * state_.geometry.stripe_count)
              : count;
    });
  }
  if (schedule.get_lateness(now) > kAbsentStripeLateness) replace_absent_stripes(now);
  const bool is_late = schedule.get_lateness(now) > kUnfinishedStripeLateness ||
                       (schedule.is_last && !state_.precedence.has_successor);
  const bool is_idle = now > last_progress_time_ + kSequenceIdleTimeout;
  const bool will_be_idle =
      schedule.is_list_ending && schedule.get_lateness(now) > kEndingStripeLateness;
  const bool has_room = !state_.is_downlink_saturated && !state_.has_downlink_backlog();
  if (needs_symbols() && !is_outlier_ && (is_idle || will_be_idle || (is_late && has_room)))
    extend_finished_stripes();
}

void DemandTracker::set_exact_limits(ObjectCounts symbol_counts) {
  add_subscriber_limits();
  // The producer sends the positions beyond the typical need last, so no node may rely on them.
  const ObjectCounts typical_counts{symbol_counts.manifest,
                                    std::max(symbol_counts.body, median_need_)};
  for (const StreamObject object : kStreamObjects) {
    const std::span limits(&limits_[get_substream(object, 0)], state_.geometry.stripe_count);
    const std::uint32_t max_limit = count_positions(object, typical_counts[object]);
    std::uint32_t total = 0;
    for (std::uint32_t stripe = 0; stripe < limits.size(); ++stripe) {
      total += limits[stripe] =
          std::max(std::min(limits[stripe], max_limit),
                   state_.symbols.get_frontier(get_substream(object, stripe)));
    }
    for (std::uint32_t level = 1; level <= max_limit; ++level) {
      for (std::uint32_t& limit : limits) {
        if (limit >= level || total >= symbol_counts[object]) continue;
        ++limit;
        ++total;
      }
    }
  }
}

void DemandTracker::replace_absent_stripes(TimePoint now) {
  const StripeMask finished = state_.find_finished_stripes();
  // A root finishes its own stripe long before the others reach any of its peers.
  if (std::popcount(finished) < kMinFinishedShare * state_.geometry.stripe_count) return;
  StripeMask existing = finished | state_.find_stripes_active_since(now - kAbsentStripeLateness);
  visit_stripes(state_.geometry.get_all_stripes() & ~existing, [&](std::uint32_t stripe) {
    const std::uint32_t held_count = state_.symbols.get_stripe_held_count(stripe);
    const auto has_more = [&](const StreamLink& link) {
      return !link.has_timed_out && !link.is_silent &&
             link.peer_status.get_stripe_held_count(stripe) > held_count;
    };
    if (std::ranges::any_of(state_.links, has_more)) existing |= 1U << stripe;
  });
  ObjectCounts lost_counts;
  visit_substreams(state_.geometry.get_all_stripes() & ~existing, [&](std::uint32_t substream) {
    lost_counts[get_object(substream)] +=
        limits_[substream] - std::min(limits_[substream], state_.symbols.get_held_count(substream));
  });
  if (!needs_manifest()) lost_counts.manifest = 0;
  visit_substreams(existing, [&](std::uint32_t substream) {
    const StreamObject object = get_object(substream);
    const double count = std::ceil(lost_counts[object] / count_sharing_stripes(existing));
    limits_[substream] =
        std::min<double>(limits_[substream] + std::min<double>(count, limits_[substream]),
                         state_.geometry.get_position_count(object));
  });
}

double DemandTracker::count_sharing_stripes(StripeMask stripes) const {
  return std::max<double>(std::popcount(stripes), state_.geometry.stripe_count / 2.0);
}

void DemandTracker::extend_finished_stripes() {
  const StreamObject object = needs_manifest() ? StreamObject::kManifest : StreamObject::kBody;
  const StripeMask finished =
      state_.geometry.get_all_stripes() & find_stripes([&](std::uint32_t stripe) {
        const std::uint32_t substream = get_substream(object, stripe);
        return state_.symbols.get_frontier(substream) >= limits_[substream];
      });
  const double count =
      std::ceil(kOverSubscription * get_deficit() / count_sharing_stripes(finished));
  visit_stripes(finished, [&](std::uint32_t stripe) {
    const std::uint32_t substream = get_substream(object, stripe);
    limits_[substream] = std::min<double>(state_.symbols.get_frontier(substream) + count,
                                          state_.geometry.get_position_count(object));
  });
}

void DemandTracker::update_symbol_rate(TimePoint now) {
  const double time_constant = to_seconds(kDataTimeout);
  const std::uint32_t count = state_.symbols.get_object_counts().get_sum();
  symbol_rate_ = symbol_rate_ * std::exp(-to_seconds(now - rate_sample_time_) / time_constant) +
                 (count - rate_sample_count_) / time_constant;
  rate_sample_time_ = now;
  rate_sample_count_ = count;
}

bool DemandTracker::requires_fetch() const {
  if (demand_.phase != Phase::kAwaitingBody) return demand_.phase == Phase::kFailed;
  // An earlier fetch would have only the producer as its source.
  return is_outlier_ && (state_.is_background || state_.are_most_peers_complete());
}

bool DemandTracker::is_series_supply_exhausted(TimePoint now) const {
  const auto has_more_symbols = [&](const StreamLink& link) {
    return !link.is_producer() && !link.has_timed_out &&
           link.peer_status.get_object_counts().body >
               state_.symbols.get_object_counts().body + state_.geometry.stripe_count;
  };
  return state_.segment && state_.segment->series_height &&
         state_.find_stripes_active_since(now - kDataTimeout) == 0 &&
         state_.are_most_peers_complete() && std::ranges::none_of(state_.links, has_more_symbols);
}

bool DemandTracker::is_completion_expected(TimePoint now, double other_symbol_rate) const {
  if (requires_fetch()) return false;
  if (demand_.phase == Phase::kMatching || demand_.phase == Phase::kDecoding) return true;
  if (now < state_.precedence.turn_time + kFetchDuration) return true;
  if (is_series_supply_exhausted(now)) return false;
  if (now < std::min(state_.overload_end_time, last_progress_time_ + kOverloadedDataTimeout))
    return true;
  // Body symbols do not reduce the manifest's deficit.
  const ObjectCounts& held_counts = state_.symbols.get_object_counts();
  const double body_share = held_counts.body / (held_counts.get_sum() + 1.0);
  const double useful_rate = symbol_rate_ * (needs_manifest() ? 1 - body_share : 1);
  return now < last_progress_time_ + kDataTimeout &&
         (get_deficit() < useful_rate * to_seconds(kFetchDuration) ||
          (useful_rate + other_symbol_rate) * kSymbolWireBytes >
              kMinRateShare * state_.uplink_rate);
}

std::uint32_t DemandTracker::get_deficit() const {
  const ObjectCounts& held_counts = state_.symbols.get_object_counts();
  const std::size_t required_count =
      needs_manifest() ? state_.geometry.row_counts.manifest : demand_.required_body_count;
  const std::size_t held_count = needs_manifest() ? held_counts.manifest : held_counts.body;
  return required_count > held_count ? required_count - held_count : 1;
}

std::uint32_t DemandTracker::count_positions(StreamObject object, double symbol_count) const {
  return std::min<double>(std::ceil(symbol_count / state_.geometry.stripe_count),
                          state_.geometry.get_position_count(object));
}

}  // namespace blockrelay
