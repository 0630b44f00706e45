#include <algorithm>
#include <utility>

#include "stream/distributor.h"
#include "stream/parameters.h"

namespace blockrelay {
namespace {

class ProducerDistributor final : public Distributor {
 public:
  explicit ProducerDistributor(StreamState& state)
      : state_(state), stripes_(state.geometry.stripe_count) {}

  std::vector<Flow> plan_flows(TimePoint now, std::size_t queued_symbol_count) override {
    if (state_.links.empty()) return {};
    if (!std::exchange(has_started_, true)) adopt_standing_roots(now);
    update_confirmations(now);
    // All failures are recorded first, so that no stalled stripe moves to another one's root.
    for (std::uint32_t index = 0; index < stripes_.size(); ++index) {
      if (!is_stalled(now, index)) continue;
      const std::optional<LinkId> root = std::exchange(stripes_[index].latest_root, std::nullopt);
      for (StreamLink& link : state_.links) link.stall_count += link.link_id == root;
    }
    for (std::uint32_t stripe = 0; stripe < stripes_.size(); ++stripe) {
      if ((count_roots(stripe) == 0 || is_stalled(now, stripe)) && add_root(now, stripe)) {
        queued_symbol_count += state_.expected_position_counts.get_sum();
      }
    }
    if (!state_.is_background) use_idle_uplink(now, queued_symbol_count);

    std::vector<Flow> flows;
    for (StreamLink& link : state_.links) {
      const StreamStatus& status = link.peer_status;
      visit_substreams(
          link.offered & (status.subscribed | ~status.routed), [&](std::uint32_t substream) {
            // The offset makes a later root share the uplink instead of taking it until it catches
            // up.
            flows.push_back({&link, substream, state_.get_requested_positions(link, substream),
                             link.retry_rank_offset +
                                 stripes_[get_stripe(substream)].rank_offsets[link.link_id]});
          });
    }
    return flows;
  }

  StripeMask get_advertised_stripes(const StreamLink& link) const override { return link.offered; }

 private:
  struct Stripe {
    /// The lower median of the held counts of the peers that are not roots of the stripe, which a
    /// minority cannot raise.
    std::uint32_t confirmed_count = 0;
    TimePoint stall_deadline;
    /// Empty once this root has been charged with a stall.
    std::optional<LinkId> latest_root;
    std::map<LinkId, Duration> rank_offsets;
  };

  void adopt_standing_roots(TimePoint now) {
    for (const StreamLink& link : state_.links) {
      visit_stripes(link.offered, [&](std::uint32_t stripe) {
        stripes_[stripe].latest_root = link.link_id;
        stripes_[stripe].stall_deadline = now + get_confirmation_timeout();
      });
    }
  }

  std::size_t count_roots(std::uint32_t stripe) const {
    return std::ranges::count_if(
        state_.links, [&](const StreamLink& link) { return has_stripe(link.offered, stripe); });
  }

  /// Returns an upper estimate of the time for a stripe to return from its root to another peer.
  Duration get_confirmation_timeout() const {
    return kStallTimeout + std::min<Duration>(2 * state_.links.back().rtt, 1s);
  }

  /// Returns true if the peer claims to have relayed symbols, and none that do not exist.
  bool has_plausible_report(const StreamLink& link) const {
    bool has_relayed_symbol = false, is_possible = true;
    visit_substreams(state_.geometry.get_all_stripes() & ~link.offered,
                     [&](std::uint32_t substream) {
                       const std::uint32_t held_count = link.peer_status.held_counts[substream];
                       has_relayed_symbol |= held_count > 0;
                       is_possible &= held_count <= state_.symbols.get_held_count(substream);
                     });
    return has_relayed_symbol && is_possible;
  }

  void update_confirmations(TimePoint now) {
    std::vector<const StreamLink*> reporters;
    for (const StreamLink& link : state_.links) {
      if (has_plausible_report(link)) reporters.push_back(&link);
    }
    std::vector<std::uint32_t> counts;
    for (std::uint32_t index = 0; index < stripes_.size(); ++index) {
      Stripe& stripe = stripes_[index];
      std::vector<double> negated_counts;
      for (const StreamLink* link : reporters) {
        if (has_stripe(link->offered, index)) continue;
        negated_counts.push_back(-1.0 * link->peer_status.get_stripe_held_count(index));
      }
      const std::uint32_t held_count =
          negated_counts.empty() ? stripe.confirmed_count : -find_median(negated_counts);
      if (held_count > std::exchange(stripe.confirmed_count, held_count)) {
        stripe.stall_deadline = std::max(stripe.stall_deadline, now + kStallTimeout);
      }
      counts.push_back(stripe.confirmed_count);
    }
    std::ranges::sort(counts, std::greater<>());
    const bool had_reference = reference_count_ > 0;
    reference_count_ = counts[(counts.size() - 1) / 4];
    if (had_reference || reference_count_ == 0) return;
    // The confirmation delay depends on the network size, but its spread among stripes does not.
    for (Stripe& stripe : stripes_) stripe.stall_deadline = now + kStallTimeout;
  }

  bool is_stalled(TimePoint now, std::uint32_t index) const {
    const Stripe& stripe = stripes_[index];
    return now > stripe.stall_deadline && 2 * stripe.confirmed_count <= reference_count_ &&
           !state_.are_most_peers_complete();
  }

  /// Chooses the nearest of the peers with the fewest stripes, avoiding those at which stripes have
  /// stalled. Returns false if no peer needs the stripe.
  bool add_root(TimePoint now, std::uint32_t stripe) {
    StreamLink* root = nullptr;
    std::tuple<bool, int, int> root_cost;
    for (StreamLink& link : state_.links) {
      if (link.peer_status.is_complete || has_stripe(link.offered, stripe)) continue;
      const bool is_silent = link.peer_status.sequence_number == 0 &&
                             now > state_.start_time + link.rtt + kDataTimeout;
      const std::tuple cost{is_silent, link.stall_count + link.has_timed_out,
                            std::popcount(link.offered)};
      if (root != nullptr && cost >= root_cost) continue;
      root = &link;
      root_cost = cost;
    }
    if (root == nullptr) return false;
    root->offered |= 1U << stripe;
    state_.schedule_status(now, *root);
    stripes_[stripe].latest_root = root->link_id;
    stripes_[stripe].stall_deadline = now + get_confirmation_timeout();
    stripes_[stripe].rank_offsets[root->link_id] = now - state_.start_time;
    return true;
  }

  /// Adds roots, least confirmed stripe first, until the uplink has work until the next tick.
  void use_idle_uplink(TimePoint now, std::size_t queued_symbol_count) {
    // While the encoder is behind, the uplink is only briefly idle.
    if (state_.symbols.get_frontier(get_substream(StreamObject::kBody, 0)) <
        state_.expected_position_counts.body)
      return;
    const double tick_symbol_count =
        state_.uplink_rate * to_seconds(kTickInterval) / kSymbolWireBytes;
    StripeMask candidates = state_.geometry.get_all_stripes();
    while (candidates != 0 && static_cast<double>(queued_symbol_count) < tick_symbol_count) {
      std::tuple<std::size_t, std::uint32_t, std::uint32_t> best{SIZE_MAX, 0, 0};
      visit_stripes(candidates, [&](std::uint32_t stripe) {
        best = std::min(best, {count_roots(stripe), stripes_[stripe].confirmed_count, stripe});
      });
      if (add_root(now, std::get<2>(best))) {
        // The stripe now has several roots, so a stall is no evidence against any of them.
        stripes_[std::get<2>(best)].latest_root.reset();
        queued_symbol_count += state_.expected_position_counts.get_sum();
      } else {
        candidates &= ~(1U << std::get<2>(best));
      }
    }
  }

  StreamState& state_;
  std::vector<Stripe> stripes_;
  bool has_started_ = false;
  /// The confirmed count that a quarter of the stripes have reached.
  std::uint32_t reference_count_ = 0;
};

}  // namespace

std::unique_ptr<Distributor> create_producer_distributor(StreamState& state) {
  return std::make_unique<ProducerDistributor>(state);
}

}  // namespace blockrelay
