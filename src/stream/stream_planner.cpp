#include "stream/stream_planner.h"

#include <algorithm>
#include <cmath>

#include "stream/segment_parameters.h"

namespace blockrelay {
namespace {

/// Call before status replaces the link's previous one.
void update_peer_symbol_rate(TimePoint now, StreamLink& link, const StreamStatus& status) {
  constexpr double kTimeConstantSeconds = 0.08;
  if (link.peer_status.sequence_number == 0) return;
  const auto count_symbols = [](const StreamStatus& counted) -> double {
    return counted.get_object_counts().get_sum();
  };
  const double interval_s = to_seconds(std::max<Duration>(1ms, now - link.peer_status_time));
  const double new_count = std::max(0.0, count_symbols(status) - count_symbols(link.peer_status));
  link.peer_symbol_rate = std::lerp(link.peer_symbol_rate, new_count / interval_s,
                                    1 - std::exp(-interval_s / kTimeConstantSeconds));
}

}  // namespace

StreamPlanner::StreamPlanner(StreamState& state, SendQueue& send_queue, const Transport& transport,
                             std::optional<double> previous_need_fraction)
    : state_(state),
      send_queue_(send_queue),
      transport_(transport),
      demand_(state, previous_need_fraction),
      distributor_(state.is_producer ? create_producer_distributor(state)
                                     : create_relay_distributor(state)) {
  update_rates(state_.start_time);
  demand_.update_limits(state_.start_time);
}

void StreamPlanner::add_link(TimePoint now, StreamLink& link, const PrecomputedLink& precomputed) {
  update_rtts();
  link.offered = link.peer_status.subscribed = precomputed.child_stripes;
  link.relative_uplink = precomputed.relative_uplink;
  link.peer_status.routed = precomputed.peer_routed;
  visit_stripes(precomputed.parent_stripes, [&](std::uint32_t stripe) {
    parents_.set_precomputed_parent(
        now, stripe, link,
        precomputed.paths[stripe].latency_ms * 1ms - state_.announcement_latency);
  });
  control_.schedule_announcement(link);
  schedule_tick(now);
}

void StreamPlanner::remove_link(TimePoint now, const StreamLink& link) {
  parents_.remove_link(link);
  schedule_tick(now);
}

void StreamPlanner::handle_status(TimePoint now, StreamLink& link, const StreamStatus& status) {
  StreamStatus& known = link.peer_status;
  if (status.sequence_number <= known.sequence_number) return;
  const bool is_retry = status.retry_count > known.retry_count;
  if (is_retry) send_queue_.handle_retry(now, link);
  update_peer_symbol_rate(now, link, status);
  if (status.get_object_counts().manifest < state_.geometry.row_counts.manifest)
    link.peer_need_estimate = status.required_body_symbol_count;
  // Mere progress matters only to a node that has regenerated symbols, and to the producer and an
  // incomplete node, whose ticks are periodic.
  if (is_retry || known.sequence_number == 0 || state_.regenerated_position_count > 0 ||
      status.is_complete != known.is_complete || status.routed != known.routed ||
      status.subscribed != known.subscribed || status.subscriptions != known.subscriptions ||
      status.required_body_symbol_count != known.required_body_symbol_count) {
    schedule_plan(now);
  }
  if (link.is_sample_pending && status.subscribed != known.subscribed) control_.schedule_samples();
  const std::uint32_t retry_count = std::max(status.retry_count, known.retry_count);
  known = status;
  known.retry_count = retry_count;
  link.peer_status_time = now;
  link.first_status_time = std::min(link.first_status_time, now);
  const StripeMask accepted_stripes = state_.accepted_stripes;
  parents_.handle_offers(now, link);
  if (state_.accepted_stripes != accepted_stripes) schedule_plan(now);
  if (is_retry) parents_.handle_subscriber_retry(now, link);
}

void StreamPlanner::inherit_status(TimePoint now, StreamLink& link, const StreamStatus& status) {
  if (link.peer_status.sequence_number > 0) return;
  link.peer_status = {.is_producer = status.is_producer,
                      .routed = status.routed,
                      .offered = status.offered,
                      .subscribed = status.subscribed};
  parents_.handle_offers(now, link);
  schedule_plan(now);
}

void StreamPlanner::handle_new_symbol(TimePoint now, StreamLink& link, std::uint32_t stripe,
                                      std::uint8_t path_code) {
  ++link.delivered_symbol_count;
  demand_.handle_new_symbol(now);
  if (std::exchange(state_.last_symbol_times[stripe], now) != kDistantPast)
    return schedule_tick(now);
  state_.path_latencies[stripe] = decode_path_latency(path_code, link.rtt);
  parents_.handle_first_symbol(now, link, stripe);
  schedule_plan(now);
}

void StreamPlanner::set_demand(TimePoint now, const std::optional<SymbolDemand>& demand) {
  const SymbolDemand::Phase previous_phase = demand_.get_phase();
  if (demand) {
    demand_.set_demand(*demand);
  } else {
    demand_.clear_demand();
  }
  if (demand_.get_phase() != previous_phase) tick_deadline_ = now;
}

void StreamPlanner::handle_regeneration(TimePoint now) {
  parents_.skip_regenerated_positions();
  for (StreamLink& link : state_.links) {
    if (!link.peer_status.is_complete) control_.schedule_status(link);
  }
  schedule_plan(now);
}

void StreamPlanner::schedule_plan(TimePoint now) {
  plan_deadline_ = now;
  schedule_tick(now);
}

void StreamPlanner::schedule_tick(TimePoint earliest_time) {
  const TimePoint next_time = state_.get_next_tick_time(last_tick_time_);
  tick_deadline_ = std::min(tick_deadline_, std::max(earliest_time, next_time));
}

void StreamPlanner::handle_timeout(TimePoint now) {
  if (now >= tick_deadline_) run_tick(now);
  if (now >= plan_deadline_) update_flows(now);
}

void StreamPlanner::update_rtts() {
  for (StreamLink& link : state_.links) {
    const LinkStatistics& statistics = transport_.get_link_statistics(link.link_id);
    link.rtt = statistics.min_rtt;
    link.queue_delay = statistics.smoothed_rtt - statistics.claimed_rtt;
    link.last_load_time = statistics.last_load_time;
    link.last_receive_time = statistics.last_receive_time;
  }
  if (!std::ranges::is_sorted(state_.links, {}, &StreamLink::rtt)) {
    state_.links.sort([](const auto& first, const auto& second) { return first.rtt < second.rtt; });
  }
}

void StreamPlanner::update_rates(TimePoint now) {
  state_.update_rates(transport_.get_uplink_rate());
  const double stream_rate =
      state_.geometry.stripe_count * kSymbolWireBytes / to_seconds(state_.position_interval);
  state_.is_downlink_bottleneck = transport_.find_downlink_capacity(now).value_or(HUGE_VAL) <
                                  kBottleneckRateFactor * stream_rate;
}

void StreamPlanner::run_tick(TimePoint now) {
  state_.overload_end_time = std::min(transport_.get_host_load().get_overload_end_time(),
                                      state_.precedence.turn_time + kMaxOverloadedStreamDuration);
  state_.is_downlink_saturated = transport_.is_downlink_saturated(now);
  update_rtts();
  update_rates(now);
  demand_.update_limits(now);
  parents_.handle_tick(now);
  if (demand_.is_complete() && state_.are_most_peers_complete())
    stale_time_ = std::min(stale_time_, now + kStaleDelay);
  update_flows(now);

  last_tick_time_ = now;
  tick_deadline_ = kNoDeadline;
  schedule_tick(control_.schedule_changed_statuses(now));
  const bool is_producing = state_.is_producer && !is_stale(now) &&
                            std::ranges::any_of(state_.links, [](const StreamLink& link) {
                              return !link.peer_status.is_complete;
                            });
  if (is_producing || !demand_.is_complete()) schedule_tick(now);
}

void StreamPlanner::update_flows(TimePoint now) {
  plan_deadline_ = kNoDeadline;
  const std::size_t queued_symbol_count =
      state_.segment ? state_.segment->queued_symbol_count : send_queue_.count_queued_symbols();
  control_.set_queued_symbol_count(queued_symbol_count);
  flows_.clear();
  distributor_->plan_flows(now, queued_symbol_count, flows_);
  std::erase_if(flows_, [](const Flow& flow) {
    return flow.link->is_late && flow.link->peer_status.sequence_number == 0;
  });
  send_queue_.set_flows(now, flows_);
}

std::uint32_t StreamPlanner::count_requested_positions(TimePoint now, StreamObject object) const {
  std::uint32_t position_count = state_.expected_position_counts[object];
  for (const Flow& flow : flows_) {
    if (get_object(flow.substream) != object) continue;
    position_count =
        std::max(position_count, std::min(flow.positions.end, state_.max_position_counts[object]));
  }
  // A segment is encoded well before its turn, and a second pass would read all of it again.
  if (state_.segment)
    return std::max<double>(position_count,
                            kSegmentEncodingFactor * state_.expected_position_counts[object]);
  // Holders can regenerate only signed rounds. The first pass stays short, because it is urgent.
  if (object == StreamObject::kBody && state_.uses_regeneration() &&
      state_.symbols.get_frontier(get_substream(object, 0)) > 0) {
    return std::max<double>(position_count,
                            kSignedPositionFactor * state_.expected_position_counts.body);
  }
  const double sendable_count =
      state_.uplink_rate / kSymbolWireBytes * to_seconds(now - state_.start_time + kGeneratorLead);
  return std::min<double>(position_count, 1 + sendable_count / state_.geometry.stripe_count);
}

}  // namespace blockrelay
