#include <algorithm>
#include <utility>

#include "stream/distributor.h"
#include "stream/root_cost.h"
#include "transport/order_statistics.h"

namespace blockrelay {
namespace {

class ProducerDistributor final : public Distributor {
 public:
  explicit ProducerDistributor(StreamState& state)
      : state_(state), stripes_(state.geometry.stripe_count) {}

  void plan_flows(TimePoint now, std::vector<Flow>& flows) override {
    if (state_.links.empty()) return;
    if (!std::exchange(has_started_, true)) adopt_standing_roots(now);
    update_confirmations(now);
    // All failures are recorded first, so that no stalled stripe moves to another one's root.
    for (std::uint32_t index = 0; index < stripes_.size(); ++index) {
      if (!is_stalled(now, index)) continue;
      const std::optional<LinkId> root = std::exchange(stripes_[index].latest_root, std::nullopt);
      for (StreamLink& link : state_.links) {
        if (link.link_id == root) link.failed_stripes |= 1U << index;
      }
    }
    for (std::uint32_t stripe = 0; stripe < stripes_.size(); ++stripe) add_roots(now, stripe);

    const std::uint32_t manifest_limit = find_manifest_limit();
    for (StreamLink& link : state_.links) {
      visit_substreams(get_served_stripes(link), [&](std::uint32_t substream) {
        Subscription positions = state_.get_requested_positions(link, substream);
        if (get_object(substream) == StreamObject::kManifest)
          positions.end = std::min(positions.end, manifest_limit);
        flows.push_back(
            {&link, substream, positions, get_rank_offset(link, stripes_[get_stripe(substream)])});
      });
    }
  }

 private:
  struct Stripe {
    /// The held counts that more than a quarter, and more than half, of the peers that are not
    /// roots of the stripe report. The first detects a stall; the second divides the uplink.
    std::uint32_t confirmed_count = 0, majority_count = 0;
    TimePoint stall_deadline;
    /// Empty once this root has been charged with a stall.
    std::optional<LinkId> latest_root;
    std::map<LinkId, Duration> rank_offsets;
  };

  static StripeMask get_served_stripes(const StreamLink& link) {
    return link.offered & (link.peer_status.subscribed | ~link.peer_status.routed);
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

  void adopt_standing_roots(TimePoint now) {
    for (const StreamLink& link : state_.links) {
      visit_stripes(link.offered, [&](std::uint32_t stripe) {
        stripes_[stripe].latest_root = link.link_id;
        stripes_[stripe].stall_deadline = now + get_confirmation_timeout();
      });
    }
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
    reference_count_ = counts[(counts.size() - 1) / 4];
    if (had_reference || reference_count_ == 0) return;
    // The confirmation delay depends on the network size, but its spread among stripes does not.
    for (Stripe& stripe : stripes_) stripe.stall_deadline = now + kDataTimeout;
  }

  bool is_stalled(TimePoint now, std::uint32_t index) const {
    const Stripe& stripe = stripes_[index];
    return now > stripe.stall_deadline && 2 * stripe.confirmed_count <= reference_count_ &&
           !state_.are_most_peers_complete();
  }

  /// Avoids the peers at which stripes have stalled. Returns nullptr if no peer needs the stripe.
  StreamLink* select_root(std::uint32_t stripe) {
    StreamLink* root = nullptr;
    std::pair<int, double> root_cost;
    for (StreamLink& link : state_.links) {
      if (link.peer_status.is_complete || has_stripe(link.offered, stripe)) continue;
      const std::pair cost{
          std::popcount(link.failed_stripes) + link.has_timed_out,
          get_root_cost_ms(to_milliseconds(link.rtt) / 2, std::popcount(link.offered))};
      if (root != nullptr && cost >= root_cost) continue;
      root = &link;
      root_cost = cost;
    }
    return root;
  }

  void add_roots(TimePoint now, std::uint32_t index) {
    Stripe& stripe = stripes_[index];
    int root_count = 0, flow_count = 0;
    for (const StreamLink& link : state_.links) {
      root_count += has_stripe(link.offered, index);
      flow_count += has_stripe(get_served_stripes(link), index);
    }
    const double budget =
        state_.is_background
            ? 0
            : std::max(1.0, state_.get_capacity(state_.uplink_rate) / stripes_.size());
    for (bool is_required = root_count == 0 || is_stalled(now, index);
         is_required || flow_count + 1 <= budget; is_required = false, ++flow_count) {
      StreamLink* root = select_root(index);
      if (root == nullptr) return;
      root->offered |= 1U << index;
      stripe.rank_offsets[root->link_id] =
          now - state_.start_time + (is_required ? 0 : std::max(1, flow_count)) * kIdleRankOffset;
      if (!is_required) continue;
      stripe.latest_root = root->link_id;
      stripe.stall_deadline = now + get_confirmation_timeout();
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
