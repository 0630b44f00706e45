#include <algorithm>

#include "stream/distributor.h"
#include "stream/parameters.h"

namespace blockrelay {
namespace {

class RelayDistributor final : public Distributor {
 public:
  explicit RelayDistributor(StreamState& state) : state_(state) {}

  std::vector<Flow> plan_flows(TimePoint now, std::size_t /*queued_symbol_count*/) override {
    const StripeMask rare = find_rare_stripes();
    make_offers(now, rare);
    const bool can_flood = kOfferBudget * state_.get_capacity(state_.uplink_rate) >=
                           static_cast<double>(state_.geometry.stripe_count * state_.links.size());
    const StripeMask standing =
        state_.announcement.uses_standing_trees ? ~state_.find_failed_stripes() : 0;
    std::vector<Flow> flows;
    flows.reserve(4 * kSubstreamCount);
    for (StreamLink& link : state_.links) {
      const auto add_flows = [&](std::uint32_t stripe, Duration penalty) {
        visit_substreams(1U << stripe, [&](std::uint32_t substream) {
          flows.push_back({&link, substream, state_.get_requested_positions(link, substream),
                           get_rank_offset(link, stripe, standing) + penalty});
        });
      };
      const Duration penalty = state_.is_excessive_subscriber(link) ? kExcessPenalty : 0ms;
      visit_stripes(link.peer_status.subscribed,
                    [&](std::uint32_t stripe) { add_flows(stripe, penalty); });
      if (state_.is_background) continue;
      visit_stripes(get_unanswered_offers(link), [&](std::uint32_t stripe) {
        const bool is_near =
            link.rtt / 2 < kPushLatency || state_.path_latencies[stripe] < kPushPathLatency;
        if (can_flood || (is_near && has_stripe(rare, stripe))) add_flows(stripe, kPushPenalty);
      });
    }
    return flows;
  }

  StripeMask get_advertised_stripes(const StreamLink& /*link*/) const override {
    return state_.geometry.get_all_stripes();
  }

 private:
  static StripeMask get_unanswered_offers(const StreamLink& link) {
    return link.offered & ~link.peer_status.routed & ~link.peer_status.subscribed;
  }

  /// standing has the stripes that still follow their standing tree.
  Duration get_rank_offset(const StreamLink& link, std::uint32_t stripe,
                           StripeMask standing) const {
    const double path_weight = has_stripe(standing, stripe) ? kStandingPathWeight : kPathWeight;
    return link.retry_rank_offset +
           from_seconds(path_weight * to_seconds(state_.path_latencies[stripe]) +
                        kLinkRankWeight * to_seconds(link.rtt));
  }

  void make_offers(TimePoint now, StripeMask rare) {
    struct Candidate {
      Duration path_latency;
      StreamLink* link;
      std::uint32_t stripe;
    };
    std::vector<Candidate> candidates;
    StripeMask offered = 0;
    double budget = kOfferBudget * state_.get_capacity(state_.uplink_rate);
    for (StreamLink& link : state_.links) {
      // A subscription uses no uplink until its stripe arrives.
      const StripeMask served = link.peer_status.subscribed & state_.symbols.get_nonempty_stripes();
      budget -= (state_.is_excessive_subscriber(link) ? 0 : std::popcount(served)) +
                kOfferWeight * std::popcount<StripeMask>(get_unanswered_offers(link) & ~rare) +
                kRareOfferWeight * std::popcount<StripeMask>(get_unanswered_offers(link) & rare);
      offered |= link.offered;
      const StripeMask unoffered = ~link.offered & ~link.peer_status.routed;
      visit_stripes(state_.symbols.get_nonempty_stripes() & unoffered, [&](std::uint32_t stripe) {
        candidates.push_back({state_.path_latencies[stripe] + link.rtt / 2, &link, stripe});
      });
    }

    std::ranges::stable_sort(candidates, {}, &Candidate::path_latency);
    for (const Candidate& candidate : candidates) {
      const bool is_rare = has_stripe(rare, candidate.stripe);
      // A rare stripe gets one offer even beyond the budget, so that it does not end here.
      if (budget <= 0 && !has_stripe(rare & ~offered, candidate.stripe)) continue;
      offered |= 1U << candidate.stripe;
      budget -= is_rare ? kRareOfferWeight : kOfferWeight;
      candidate.link->offered |= 1U << candidate.stripe;
      state_.schedule_status(now, *candidate.link);
    }
  }

  StripeMask find_rare_stripes() const {
    StripeMask rare = state_.geometry.get_all_stripes();
    std::array<std::uint32_t, kMaxStripeCount> peer_counts{};
    for (const StreamLink& link : state_.links) {
      const StripeMask routed_elsewhere = link.peer_status.routed & ~link.peer_status.subscribed;
      visit_stripes(routed_elsewhere & rare, [&](std::uint32_t stripe) {
        if (++peer_counts[stripe] > kRarePeerCount) rare &= ~(1U << stripe);
      });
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
