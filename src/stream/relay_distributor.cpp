#include <algorithm>

#include "stream/distributor.h"
#include "stream/segment_parameters.h"

namespace blockrelay {
namespace {

class RelayDistributor final : public Distributor {
 public:
  explicit RelayDistributor(StreamState& state) : state_(state) {}

  void plan_flows(TimePoint now, std::size_t /*queued_symbol_count*/,
                  std::vector<Flow>& flows) override {
    const StripeMask rare = find_rare_stripes();
    // A SegmentSequence makes the offers of its segments.
    if (!state_.segment) make_offers();
    const bool can_flood = state_.get_capacity() >=
                           static_cast<double>(state_.geometry.stripe_count * state_.links.size());
    const LinkSet delayed_links = find_delayed_links(now);
    for (StreamLink& link : state_.links) {
      const auto add_flows = [&](std::uint32_t stripe, FlowClass flow_class) {
        const Duration rank_offset =
            link.retry_rank_offset + link.rtt / 2 +
            (state_.segment ? state_.get_uplink_penalty(link) : 0s) +
            from_seconds((state_.segment ? kSegmentPathWeight : kPathWeight) *
                         to_seconds(state_.path_latencies[stripe]));
        visit_substreams(1U << stripe, [&](std::uint32_t substream) {
          flows.push_back(
              {&link, substream, get_flow_positions(link, substream), rank_offset, flow_class});
        });
      };
      const FlowClass flow_class =
          state_.is_excessive_subscriber(link) ? FlowClass::kIdle : FlowClass::kRegular;
      visit_stripes(link.peer_status.subscribed,
                    [&](std::uint32_t stripe) { add_flows(stripe, flow_class); });
      // The offers of a later segment are answered before its symbols arrive.
      if (state_.is_background ||
          (state_.segment && state_.segment->preceding_bytes >= kPushedListBytes)) {
        continue;
      }
      const StripeMask pushed =
          delayed_links[link.link_id]
              ? state_.symbols.get_nonempty_stripes() &
                    ~(link.peer_status.routed | link.peer_status.subscribed | link.parent_stripes)
              : 0;
      visit_stripes(pushed, [&](std::uint32_t stripe) { add_flows(stripe, FlowClass::kIdle); });
      // The status took half of the RTT, and a symbol would take the other half.
      const bool is_in_time =
          state_.segment ||
          now + link.rtt - state_.get_nominal_duration() - kPushMargin <= link.first_status_time;
      visit_stripes(link.get_unanswered_offers() & ~pushed, [&](std::uint32_t stripe) {
        const bool is_near =
            is_in_time && state_.get_path_latency(link, stripe) < state_.get_push_latency();
        if (can_flood || (is_near && has_stripe(rare, stripe))) add_flows(stripe, FlowClass::kIdle);
      });
    }
  }

 private:
  /// Returns the peers whose subscriptions wait in the queue of their uplink, while symbols reach
  /// them at once.
  LinkSet find_delayed_links(TimePoint now) const {
    LinkSet links;
    // After another stream, the queue may be that of the peer's downlink.
    if (state_.links.empty() || state_.segment || state_.is_overloaded(now) ||
        state_.get_waiting_end_time() != kDistantPast) {
      return links;
    }
    // Such a peer's completion waits in the queue too, so all its neighbours would send it
    // everything.
    if (now > state_.start_time + state_.get_nominal_duration() + kPushMargin) return links;
    // A delay that all links have is this node's own.
    const Duration own_delay =
        std::ranges::min_element(state_.links, {}, &StreamLink::queue_delay)->queue_delay;
    for (const StreamLink& link : state_.links)
      links[link.link_id] = link.queue_delay > own_delay + kMinPushQueueDelay;
    return links;
  }

  /// A holder exceeds its subscriber's limit, which would take a round trip to rise.
  Subscription get_flow_positions(const StreamLink& link, std::uint32_t substream) const {
    Subscription positions = state_.get_requested_positions(link, substream);
    if (state_.regenerated_position_count == 0 || get_object(substream) != StreamObject::kBody ||
        positions.end == 0) {
      return positions;
    }
    const double deficit = state_.predict_peer_deficit(link, /*round_trip_count=*/1);
    if (deficit == 0) return positions;
    const double share =
        std::min(kHolderShare,
                 kMaxHolderTotalShare / std::max(1, std::popcount(link.peer_status.subscribed)));
    const double end = link.peer_status.held_counts[substream] + share * deficit;
    positions.end =
        std::max<double>(positions.end, std::min<double>(end, state_.regenerated_position_count));
    return positions;
  }

  void make_offers() {
    struct Candidate {
      Duration path_latency;
      StreamLink* link;
      std::uint32_t stripe;
    };
    std::vector<Candidate> candidates;
    double budget = state_.get_capacity();
    const StripeMask available = state_.symbols.get_nonempty_stripes() | state_.accepted_stripes;
    for (StreamLink& link : state_.links) {
      // A precomputed subscription uses no uplink until its stripe arrives.
      const StripeMask served = link.peer_status.subscribed & available;
      if (!state_.is_excessive_subscriber(link)) budget -= std::popcount(served);
      visit_stripes(link.get_unanswered_offers(), [&](std::uint32_t stripe) {
        budget -= estimate_acceptance_probability(state_.get_path_latency(link, stripe));
      });
      visit_stripes(available & link.get_unoffered_stripes(), [&](std::uint32_t stripe) {
        candidates.push_back({state_.get_path_latency(link, stripe), &link, stripe});
      });
    }

    std::ranges::stable_sort(candidates, {}, &Candidate::path_latency);
    for (const Candidate& candidate : candidates) {
      if (budget <= 0) break;
      budget -= estimate_acceptance_probability(candidate.path_latency);
      candidate.link->offered |= 1U << candidate.stripe;
    }
  }

  /// Returns the stripes that no peer other than their parent receives from elsewhere.
  StripeMask find_rare_stripes() const {
    StripeMask rare = state_.geometry.get_all_stripes();
    for (const StreamLink& link : state_.links) {
      rare &= ~link.peer_status.routed | link.peer_status.subscribed | link.parent_stripes;
    }
    return rare;
  }

  StreamState& state_;
};

}  // namespace

std::unique_ptr<Distributor> create_relay_distributor(StreamState& state) {
  return std::make_unique<RelayDistributor>(state);
}

}  // namespace blockrelay
