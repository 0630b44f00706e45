#include <algorithm>
#include <cmath>
#include <utility>

#include "stream/distributor.h"
#include "stream/root_cost.h"
#include "stream/segment_parameters.h"
#include "transport/order_statistics.h"

namespace blockrelay {
namespace {

/// During a backlog, a slow root is usually still relaying the previous block. A further root would
/// take the uplink from the next block, whose stripes would then stall too (journal/overload.md).
constexpr Duration kBacklogStallMargin = 300ms;
/// In a series, so many stripes at one root count like a failure. Otherwise timeouts would leave
/// all stripes to the last peer without one, which is then too slow as well
/// (journal/series-start.md).
constexpr int kSeriesStripesPerFailure = 5;

class ProducerDistributor final : public Distributor {
 public:
  explicit ProducerDistributor(StreamState& state)
      : state_(state), stripes_(state.geometry.stripe_count) {}

  void plan_flows(TimePoint now, std::size_t queued_symbol_count,
                  std::vector<Flow>& flows) override {
    if (state_.links.empty()) return;
    if (!std::exchange(has_started_, true)) adopt_precomputed_roots(now);
    update_confirmations(now);
    if (state_.segment) return plan_segment_flows(now, queued_symbol_count, flows);
    if (state_.has_lost_all_symbols()) {
      restore_first_roots(now);
    } else {
      add_roots(now, queued_symbol_count);
    }

    const std::uint32_t manifest_limit = find_manifest_limit();
    for (StreamLink& link : state_.links) {
      const StripeMask needed = link.peer_status.subscribed | ~link.peer_status.routed;
      const bool is_status_overdue = link.peer_status.sequence_number == 0 &&
                                     now > state_.start_time + get_confirmation_timeout();
      visit_substreams(link.offered & needed, [&](std::uint32_t substream) {
        Subscription positions = state_.get_requested_positions(link, substream);
        if (get_object(substream) == StreamObject::kManifest)
          positions.end = std::min(positions.end, manifest_limit);
        flows.push_back({&link, substream, positions,
                         get_rank_offset(link, stripes_[get_stripe(substream)]),
                         is_status_overdue ? FlowClass::kIdle : FlowClass::kRegular});
      });
    }
  }

 private:
  struct Stripe {
    /// The held counts that more than a quarter, and more than half, of the peers that are not
    /// roots of the stripe report. The first detects a stall; the second divides the uplink.
    std::uint32_t confirmed_count = 0, majority_count = 0;
    /// The highest such count.
    std::uint32_t max_count = 0;
    TimePoint stall_deadline;
    /// Empty once this root has been charged with a stall.
    std::optional<LinkId> latest_root;
    std::optional<LinkId> first_root;
    std::map<LinkId, Duration> rank_offsets;
  };

  void add_roots(TimePoint now, std::size_t queued_symbol_count) {
    // All failures are recorded first, so that no stalled stripe moves to another one's root.
    for (std::uint32_t index = 0; index < stripes_.size(); ++index) {
      if (!is_stalled(now, index)) continue;
      const std::optional<LinkId> root = std::exchange(stripes_[index].latest_root, std::nullopt);
      for (StreamLink& link : state_.links) {
        if (link.link_id == root) link.failed_stripes |= 1U << index;
      }
    }
    for (std::uint32_t stripe = 0; stripe < stripes_.size(); ++stripe) {
      if ((count_roots(stripe) == 0 || is_stalled(now, stripe)) && add_root(now, stripe)) {
        queued_symbol_count += state_.expected_position_counts.get_sum();
      }
    }
    if (!state_.is_background && (!state_.precedence.has_successor || has_unrouted_peer(now)) &&
        now > state_.get_waiting_end_time() + kLatencyMargin)
      use_idle_uplink(now, queued_symbol_count);
  }

  /// Further roots would divide the uplink among several copies once symbols arrive again.
  void restore_first_roots(TimePoint now) {
    for (StreamLink& link : state_.links) link.offered = link.failed_stripes = 0;
    for (std::uint32_t index = 0; index < stripes_.size(); ++index) {
      Stripe& stripe = stripes_[index];
      const auto root = std::ranges::find(state_.links, stripe.first_root, &StreamLink::link_id);
      if (root == state_.links.end()) {
        stripe.first_root.reset();
        continue;
      }
      root->offered |= 1U << index;
      record_root(now, index, *root);
    }
    for (std::uint32_t index = 0; index < stripes_.size(); ++index) {
      if (!stripes_[index].first_root) add_root(now, index);
    }
  }

  void plan_segment_flows(TimePoint now, std::size_t queued_symbol_count,
                          std::vector<Flow>& flows) {
    const SegmentSchedule& schedule = *state_.segment;
    const TimePoint send_time =
        std::max(std::min(schedule.due_time, std::max(state_.start_time, schedule.progress_time)),
                 state_.get_waiting_end_time());
    // A fast producer has sent a segment long before the relays have finished the earlier ones.
    const bool is_overdue = now > send_time + 2 * get_confirmation_timeout() &&
                            now > schedule.preceding_confirmation_time + kFetchDuration;
    check_segment_roots(now, is_overdue);
    const bool is_idle =
        queued_symbol_count == 0 && now > state_.start_time + get_confirmation_timeout();
    for (StreamLink& link : state_.links) {
      const StreamStatus& status = link.peer_status;
      // A peer without other neighbours shows that sooner than one that has too few.
      if (is_idle && status.sequence_number > 0 && (is_overdue || !link.has_other_parent)) {
        link.offered |= state_.geometry.get_all_stripes() & ~status.routed;
      }
      const StripeMask needed = status.subscribed | ~status.routed;
      visit_substreams(link.offered & needed, [&](std::uint32_t substream) {
        flows.push_back({&link, substream, state_.get_requested_positions(link, substream),
                         link.retry_rank_offset});
      });
    }
  }

  /// The other stripes replace one whose root has failed, because their trees exist. It gets a
  /// further root only if the segment is overdue nevertheless, or if no tree has formed yet.
  void check_segment_roots(TimePoint now, bool is_overdue) {
    if (2 * reference_count_ >= state_.expected_position_counts.get_sum())
      reference_time_ = std::min(reference_time_, now);
    StripeMask failed = 0;
    for (std::uint32_t index = 0; index < stripes_.size(); ++index) {
      const Stripe& stripe = stripes_[index];
      const auto root = std::ranges::find(state_.links, stripe.latest_root, &StreamLink::link_id);
      if (root == state_.links.end()) {
        add_root(now, index);
        continue;
      }
      const bool is_confirmed = 2 * stripe.confirmed_count > reference_count_;
      // The root was only slow. Avoiding it would overload the others, which then time out too.
      if (is_confirmed && count_roots(index) == 1) {
        root->failed_stripes &= ~(1U << index);
        if (root->failed_stripes == 0) root->timeout_time = kDistantPast;
      }
      if (is_confirmed || state_.are_most_peers_complete()) continue;
      const bool is_stalled = is_overdue && now > stripe.stall_deadline;
      const bool is_absent = stripe.max_count == 0;
      if (!has_stripe(root->failed_stripes, index) &&
          (is_stalled || (is_absent && now - kWithholdingTimeout > reference_time_))) {
        root->failed_stripes |= 1U << index;
        if (is_absent) root->timeout_time = now;
      }
      const bool has_failed = root->is_silent || (root->has_timed_out && is_absent);
      if (has_failed) failed |= 1U << index;
      if (is_stalled ||
          (has_failed && state_.precedence.awaits_competitor && now > stripe.stall_deadline)) {
        add_root(now, index);
      }
    }
    state_.segment->failed_stripes = 2 * std::popcount(failed) > std::ssize(stripes_) ? 0 : failed;
  }

  std::size_t count_roots(std::uint32_t stripe) const {
    return std::ranges::count_if(
        state_.links, [&](const StreamLink& link) { return has_stripe(link.offered, stripe); });
  }

  /// A longer manifest displaces body symbols, so during the transfer a root gets little more of it
  /// than most roots request.
  std::uint32_t find_manifest_limit() const {
    std::vector<double> limits;
    for (const StreamLink& link : state_.links) {
      if (link.offered == 0) continue;
      double& limit = limits.emplace_back(state_.expected_position_counts.manifest);
      visit_stripes(link.offered, [&](std::uint32_t stripe) {
        const std::uint32_t substream = get_substream(StreamObject::kManifest, stripe);
        limit = std::max<double>(limit, state_.get_requested_positions(link, substream).end);
      });
    }
    if (limits.empty() || state_.are_most_peers_complete()) return UINT32_MAX;
    return kOverSubscription * select_lower_median(limits);
  }

  /// - The stripe with the fewest unconfirmed symbols is sent first. Rationale: a root that relays
  ///   nothing then loses its part of the uplink as soon as the other stripes are confirmed.
  /// - A later root shares the uplink instead of taking it until it has caught up.
  Duration get_rank_offset(const StreamLink& link, Stripe& stripe) const {
    return link.retry_rank_offset + stripe.rank_offsets[link.link_id] -
           stripe.majority_count * state_.position_interval;
  }

  void adopt_precomputed_roots(TimePoint now) {
    for (const StreamLink& link : state_.links) {
      visit_stripes(link.offered, [&](std::uint32_t stripe) { record_root(now, stripe, link); });
    }
  }

  void record_root(TimePoint now, std::uint32_t stripe, const StreamLink& root) {
    if (!stripes_[stripe].first_root) stripes_[stripe].first_root = root.link_id;
    stripes_[stripe].latest_root = root.link_id;
    stripes_[stripe].stall_deadline = now + get_confirmation_timeout();
  }

  /// Returns an upper estimate of the time for a stripe to return from its root to another peer.
  Duration get_confirmation_timeout() const {
    return kDataTimeout + std::min<Duration>(2 * state_.links.back().rtt, 1s);
  }

  /// Returns the stripe's held counts at the peers that are not its roots, in descending order.
  /// Omits those that exceed the symbols in existence.
  std::vector<std::uint32_t> list_reported_counts(std::uint32_t stripe) const {
    std::vector<std::uint32_t> counts;
    for (const StreamLink& link : state_.links) {
      const std::uint32_t count = link.peer_status.get_stripe_held_count(stripe);
      if (has_stripe(link.offered, stripe) || count > state_.symbols.get_stripe_held_count(stripe))
        continue;
      counts.push_back(count);
    }
    std::ranges::sort(counts, std::greater<>());
    return counts;
  }

  void update_confirmations(TimePoint now) {
    std::vector<std::uint32_t> counts;
    for (std::uint32_t index = 0; index < stripes_.size(); ++index) {
      Stripe& stripe = stripes_[index];
      if (const auto reported_counts = list_reported_counts(index); !reported_counts.empty()) {
        stripe.max_count = reported_counts.front();
        stripe.majority_count = reported_counts[reported_counts.size() / 2];
        const std::uint32_t held_count = reported_counts[reported_counts.size() / 4];
        if (held_count > std::exchange(stripe.confirmed_count, held_count)) {
          stripe.stall_deadline = std::max(stripe.stall_deadline, now + kDataTimeout);
        }
      }
      counts.push_back(stripe.confirmed_count);
    }
    std::ranges::sort(counts, std::greater<>());
    const bool had_reference = reference_count_ > 0;
    const std::uint32_t count = counts[(counts.size() - 1) / 4];
    if (std::exchange(reference_count_, count) < count && state_.segment)
      state_.segment->confirmation_time = now;
    if (had_reference || reference_count_ == 0) return;
    // The confirmation delay depends on the network size, but its spread among stripes does not.
    for (Stripe& stripe : stripes_) stripe.stall_deadline = now + kDataTimeout;
  }

  /// Returns true if a peer's other neighbours have had time to offer it a stripe, and have not.
  bool has_unrouted_peer(TimePoint now) const {
    return now > state_.precedence.turn_time + get_confirmation_timeout() &&
           std::ranges::any_of(state_.links, [&](const StreamLink& link) {
             return link.peer_status.sequence_number > 0 &&
                    (link.peer_status.routed | link.offered) != state_.geometry.get_all_stripes();
           });
  }

  bool is_stalled(TimePoint now, std::uint32_t index) const {
    const Stripe& stripe = stripes_[index];
    // Once other stripes are confirmed, the wait for a preceding stream is no cause of a stall.
    const Duration timeout = reference_count_ > 0 ? kDataTimeout : get_confirmation_timeout();
    const TimePoint deadline =
        std::max(stripe.stall_deadline, state_.get_waiting_end_time() + timeout);
    return now > deadline + (state_.precedence.has_successor ? kBacklogStallMargin : 0ms) &&
           2 * stripe.confirmed_count <= reference_count_ && !state_.are_most_peers_complete();
  }

  /// Avoids the peers at which stripes have stalled. Returns false if no peer needs the stripe.
  bool add_root(TimePoint now, std::uint32_t stripe) {
    StreamLink* root = nullptr;
    std::pair<int, double> root_cost;
    // Among slow peers, an uplink above the median still counts.
    const double reference_factor =
        std::clamp(state_.uplink_rate / state_.median_uplink_rate, 1.0, kMaxRootUplinkFactor);
    const bool limits_stripes = state_.segment && state_.segment->series_height &&
                                std::ranges::any_of(state_.links, &StreamLink::has_timed_out);
    for (StreamLink& link : state_.links) {
      if (link.peer_status.is_complete || has_stripe(link.offered, stripe)) continue;
      const double relative_uplink =
          state_.segment ? std::max(0.01, state_.get_relative_uplink(link) / reference_factor)
                         : link.relative_uplink;
      const Duration queue_cost = state_.segment ? 0ms : kRootQueueWeight * link.queue_delay;
      const int failure_count =
          std::max<int>(std::popcount(link.failed_stripes), link.sequence_failure_count);
      const int excess_count =
          limits_stripes ? std::popcount(link.offered) / kSeriesStripesPerFailure : 0;
      const std::pair cost{
          failure_count + link.has_timed_out + 2 * link.is_silent + excess_count,
          link.sequence_queue_ms + get_root_cost_ms(to_milliseconds(link.rtt / 2 + queue_cost),
                                                    std::popcount(link.offered), relative_uplink)};
      if (root != nullptr && cost >= root_cost) continue;
      root = &link;
      root_cost = cost;
    }
    if (root == nullptr) return false;
    root->offered |= 1U << stripe;
    stripes_[stripe].rank_offsets[root->link_id] = now - state_.precedence.turn_time;
    record_root(now, stripe, *root);
    return true;
  }

  /// Adds roots, least confirmed stripe first, until the uplink has work until the next tick.
  void use_idle_uplink(TimePoint now, std::size_t queued_symbol_count) {
    // While the encoder is behind, the uplink is only briefly idle.
    if (state_.symbols.get_frontier(get_substream(StreamObject::kBody, 0)) <
        state_.expected_position_counts.body)
      return;
    const double tick_symbol_count =
        state_.uplink_rate * to_seconds(kMinTickInterval) / kSymbolWireBytes;
    StripeMask candidates = state_.geometry.get_all_stripes();
    while (candidates != 0 && static_cast<double>(queued_symbol_count) < tick_symbol_count) {
      std::tuple<std::size_t, std::uint32_t, std::uint32_t> best{SIZE_MAX, 0, 0};
      visit_stripes(candidates, [&](std::uint32_t stripe) {
        best = std::min(best, {count_roots(stripe), stripes_[stripe].confirmed_count, stripe});
      });
      const std::uint32_t stripe = std::get<2>(best);
      if (!add_root(now, stripe)) {
        candidates &= ~(1U << stripe);
        continue;
      }
      // The stripe now has several roots, so a stall is no evidence against any of them.
      stripes_[stripe].latest_root.reset();
      queued_symbol_count += state_.expected_position_counts.get_sum();
    }
  }

  StreamState& state_;
  std::vector<Stripe> stripes_;
  bool has_started_ = false;
  /// The confirmed count that a quarter of the stripes have reached.
  std::uint32_t reference_count_ = 0;
  /// When it reached half of a segment's stripe.
  TimePoint reference_time_ = kNoDeadline;
};

}  // namespace

std::unique_ptr<Distributor> create_producer_distributor(StreamState& state) {
  return std::make_unique<ProducerDistributor>(state);
}

}  // namespace blockrelay
