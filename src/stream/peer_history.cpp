#include "stream/peer_history.h"

#include "transport/order_statistics.h"

namespace blockrelay {
namespace {

/// Bounds the memory for closed links. The group with the lowest failure score is dropped first.
constexpr std::size_t kMaxGroupFailureScoreCount = 256;
/// A lower score is worth less than 1 ms of latency, and is forgotten.
constexpr double kMinGroupFailureScore = 0.01;

double get_supplied_stripe_count(const StreamState& state, const StreamLink& link) {
  const double symbols_per_stripe =
      std::max<double>(1, state.symbols.get_object_counts().get_sum()) /
      state.geometry.stripe_count;
  return link.delivered_symbol_count / symbols_per_stripe;
}

double add_stream_outcome(double failure_score, const StreamState& state, const StreamLink& link) {
  // The other stripes usually complete a stream before the producer detects a stalled root.
  const bool is_silent_root =
      state.is_producer && !link.is_late && link.peer_status.sequence_number == 0;
  const StripeMask failed_stripes = link.failed_stripes | (is_silent_root ? link.offered : 0);
  return std::max(
      0.0, failure_score + std::popcount(failed_stripes) - get_supplied_stripe_count(state, link));
}

}  // namespace

void PeerHistory::add_link(LinkId link_id, std::uint64_t network_group) {
  const auto entry = group_failure_scores_.find(network_group);
  accounts_.emplace(link_id,
                    {network_group, entry == group_failure_scores_.end() ? 0 : entry->second});
}

void PeerHistory::remove_link(LinkId link_id,
                              std::span<const StreamState* const> unrecorded_states) {
  Account account = accounts_.at(link_id);
  accounts_.erase(link_id);
  for (const StreamState* state : unrecorded_states) {
    const auto link = std::ranges::find(state->links, link_id, &StreamLink::link_id);
    if (link != state->links.end())
      account.failure_score = add_stream_outcome(account.failure_score, *state, *link);
  }
  if (account.failure_score == 0) return;
  double& group_failure_score = group_failure_scores_[account.network_group];
  group_failure_score = std::max(group_failure_score, account.failure_score);
  if (group_failure_scores_.size() > kMaxGroupFailureScoreCount) {
    group_failure_scores_.erase(std::ranges::min_element(
        group_failure_scores_, {}, [](const auto& entry) { return entry.second; }));
  }
}

std::vector<LinkId> PeerHistory::record_stream(const StreamState& state) {
  constexpr double kMinSuppliedStripeCount = 1.0 / 8;
  std::vector<LinkId> suppliers;
  // The node itself has no failure score.
  std::vector<double> failure_scores{0};
  for (const StreamLink& link : state.links) {
    if (get_supplied_stripe_count(state, link) > kMinSuppliedStripeCount) {
      suppliers.push_back(link.link_id);
    }
    double& failure_score = accounts_.at(link.link_id).failure_score;
    failure_score = add_stream_outcome(kFailureScoreRetention * failure_score, state, link);
    failure_scores.push_back(failure_score);
  }
  const double median_failure_score = select_lower_median(failure_scores);
  for (const StreamLink& link : state.links) {
    double& failure_score = accounts_.at(link.link_id).failure_score;
    failure_score = std::max(0.0, failure_score - median_failure_score);
  }
  for (auto& [network_group, failure_score] : group_failure_scores_) {
    failure_score = std::max(0.0, kFailureScoreRetention * failure_score - median_failure_score);
  }
  std::erase_if(group_failure_scores_,
                [](const auto& entry) { return entry.second < kMinGroupFailureScore; });
  return suppliers;
}

}  // namespace blockrelay
