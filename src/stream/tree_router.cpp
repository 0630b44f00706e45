#include "stream/tree_router.h"

#include <algorithm>

#include "stream/root_cost.h"
#include "stream/stream_state.h"

namespace blockrelay {
namespace {

/// Former descendants withdraw their paths within this many rounds, so a filter that still matches
/// is a false positive.
constexpr int kHoldDownRoundCount = 12;

struct ParentCandidate {
  const TreeNeighbor* neighbor;
  int stripe_count;
  double median_latency_ms;
  bool is_last_choice = false;
  double stripe_cost_ms = 0;

  /// Returns the load cost of one further stripe. That of a last choice exceeds the latency of any
  /// path.
  double get_load_cost_ms() const {
    const double utilization = (neighbor->advertisement->subscription_count + stripe_count + 1) /
                               (kMaxStripeCount * neighbor->relative_uplink);
    const double square = utilization * utilization;
    return kLoadCostMs * square * square +
           TreePath::kUnreachable *
               ((stripe_count >= kMaxPrecomputedStripeCount) + 2 * is_last_choice);
  }
};

double find_median_latency(const TreeAdvertisement& advertisement) {
  std::array<double, kMaxStripeCount> latencies;
  std::ranges::transform(advertisement.paths, latencies.begin(), &TreePath::latency_ms);
  return find_median(latencies);
}

/// The stripes have different roots, so no correct peer is much nearer to most of them than the
/// other peers are.
void mark_last_choices(std::vector<ParentCandidate>& candidates) {
  std::vector<double> medians;
  for (const ParentCandidate& candidate : candidates) {
    if (candidate.median_latency_ms < TreePath::kUnreachable)
      medians.push_back(candidate.median_latency_ms);
  }
  const double min_latency_ms = medians.empty() ? 0 : find_median(medians) / 3;
  for (ParentCandidate& candidate : candidates) {
    candidate.is_last_choice = candidate.median_latency_ms <= min_latency_ms;
  }
}

}  // namespace

bool TreeRouter::select_parents(std::span<const TreeNeighbor> neighbors, std::uint32_t own_filter,
                                std::minstd_rand& random) {
  std::vector<ParentCandidate> candidates;
  candidates.reserve(neighbors.size());
  for (const TreeNeighbor& neighbor : neighbors) {
    candidates.push_back({&neighbor, std::popcount(get_selected_stripes(neighbor.link_id)),
                          find_median_latency(*neighbor.advertisement)});
  }
  mark_last_choices(candidates);

  bool has_postponed_move = false;
  const std::uint32_t first_stripe = random() % kMaxStripeCount;
  for (std::uint32_t step = 0; step < kMaxStripeCount; ++step) {
    const std::uint32_t stripe = (first_stripe + step) % kMaxStripeCount;
    ParentCandidate *best = nullptr, *parent = nullptr;
    bool is_blocked = false;
    for (ParentCandidate& candidate : candidates) {
      const TreeNeighbor& neighbor = *candidate.neighbor;
      const TreePath& path = neighbor.advertisement->paths[stripe];
      const bool is_parent = neighbor.link_id == selected_links_[stripe];
      candidate.stripe_count -= is_parent;
      // A descendant has a longer path, so a false positive of the filter excludes no shorter one.
      const bool may_be_descendant =
          (path.node_filter & own_filter) == own_filter &&
          (paths_[stripe].is_reachable() ? path.latency_ms > paths_[stripe].latency_ms
                                         : blocked_counts_[stripe] < kHoldDownRoundCount);
      is_blocked |= may_be_descendant && path.is_reachable();
      if (!path.is_reachable() || may_be_descendant ||
          has_stripe(neighbor.advertisement->subscribed, stripe))
        continue;
      candidate.stripe_cost_ms = path.latency_ms + neighbor.latency_ms +
                                 neighbor.failure_score * kStripeCostMs +
                                 candidate.get_load_cost_ms();
      if (is_parent) parent = &candidate;
      if (best == nullptr || candidate.stripe_cost_ms < best->stripe_cost_ms) best = &candidate;
    }
    if (parent != nullptr && best != parent) {
      const bool is_profitable =
          parent->stripe_cost_ms - best->stripe_cost_ms > to_milliseconds(kLatencyMargin);
      if (!is_profitable || random() % 100 >= kTreeMovePercent) best = parent;
      has_postponed_move |= is_profitable && best == parent;
    }
    selected_links_[stripe].reset();
    paths_[stripe] = {};
    is_blocked &= best == nullptr;
    has_postponed_move |= is_blocked;
    blocked_counts_[stripe] = is_blocked ? blocked_counts_[stripe] + 1 : 0;
    if (best == nullptr) continue;
    ++best->stripe_count;
    selected_links_[stripe] = best->neighbor->link_id;
    const TreePath& path = best->neighbor->advertisement->paths[stripe];
    paths_[stripe].latency_ms =
        std::min<double>(path.latency_ms + best->neighbor->latency_ms + 1, TreePath::kUnreachable);
    paths_[stripe].node_filter = path.node_filter | own_filter;
  }
  return has_postponed_move;
}

int TreeRouter::select_roots(std::span<const TreeNeighbor> neighbors) {
  paths_.fill({.latency_ms = 0});
  if (neighbors.empty()) return 0;
  std::vector<int> quotas(neighbors.size());
  const auto get_cost = [&](const TreeNeighbor& neighbor) {
    const int quota = quotas[&neighbor - neighbors.data()];
    // A new root rebuilds the stripe's whole tree.
    const bool is_new = quota >= std::popcount(get_selected_stripes(neighbor.link_id));
    return get_root_cost_ms(neighbor.latency_ms, quota, neighbor.relative_uplink) +
           (is_new ? kStripeCostMs / 2 : 0) + neighbor.failure_score * kStripeCostMs;
  };
  for (std::uint32_t stripe = 0; stripe < kMaxStripeCount; ++stripe) {
    ++quotas[std::ranges::min_element(neighbors, {}, get_cost) - neighbors.begin()];
  }
  for (std::optional<LinkId>& root : selected_links_) {
    const auto neighbor = std::ranges::find_if(
        neighbors, [&](const TreeNeighbor& other) { return other.link_id == root; });
    if (neighbor == neighbors.end() || quotas[neighbor - neighbors.begin()]-- <= 0) root.reset();
  }
  int changed_count = 0;
  for (std::optional<LinkId>& root : selected_links_) {
    if (root) continue;
    ++changed_count;
    const auto quota = std::ranges::max_element(quotas);
    --*quota;
    root = neighbors[quota - quotas.begin()].link_id;
  }
  return changed_count;
}

StripeMask TreeRouter::get_selected_stripes(LinkId link_id) const {
  return find_stripes([&](std::uint32_t stripe) { return selected_links_[stripe] == link_id; });
}

}  // namespace blockrelay
