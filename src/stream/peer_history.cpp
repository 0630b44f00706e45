#include "stream/peer_history.h"

#include "transport/order_statistics.h"

namespace blockrelay {
namespace {

/// Bounds the memory for closed links. The group with the lowest debt is dropped first.
constexpr std::size_t kMaxGroupDebtCount = 256;

double get_supplied_stripe_count(const StreamState& state, const StreamLink& link) {
  const double symbols_per_stripe =
      std::max<double>(1, state.symbols.get_object_counts().get_sum()) /
      state.geometry.stripe_count;
  return link.delivered_symbol_count / symbols_per_stripe;
}

double add_stream_outcome(double debt, const StreamState& state, const StreamLink& link) {
  return std::max(
      0.0, debt + std::popcount(link.failed_stripes) - get_supplied_stripe_count(state, link));
}

}  // namespace

void PeerHistory::add_link(LinkId link_id, std::uint64_t network_group) {
  const auto entry = group_debts_.find(network_group);
  accounts_.emplace(link_id, {network_group, entry == group_debts_.end() ? 0 : entry->second});
}

void PeerHistory::remove_link(LinkId link_id,
                              std::span<const StreamState* const> unrecorded_states) {
  Account account = accounts_.at(link_id);
  accounts_.erase(link_id);
  for (const StreamState* state : unrecorded_states) {
    const auto link = std::ranges::find(state->links, link_id, &StreamLink::link_id);
    if (link != state->links.end()) account.debt = add_stream_outcome(account.debt, *state, *link);
  }
  if (account.debt == 0) return;
  double& group_debt = group_debts_[account.network_group];
  group_debt = std::max(group_debt, account.debt);
  if (group_debts_.size() > kMaxGroupDebtCount) {
    group_debts_.erase(
        std::ranges::min_element(group_debts_, {}, [](const auto& entry) { return entry.second; }));
  }
}

std::vector<LinkId> PeerHistory::record_stream(const StreamState& state) {
  constexpr double kMinSuppliedStripeCount = 1.0 / 8;
  std::vector<LinkId> suppliers;
  // The node itself has no debt.
  std::vector<double> debts{0};
  for (const StreamLink& link : state.links) {
    if (get_supplied_stripe_count(state, link) > kMinSuppliedStripeCount) {
      suppliers.push_back(link.link_id);
    }
    double& debt = accounts_.at(link.link_id).debt;
    debt = add_stream_outcome(kDebtRetention * debt, state, link);
    debts.push_back(debt);
  }
  const double median_debt = select_lower_median(debts);
  for (const StreamLink& link : state.links) {
    double& debt = accounts_.at(link.link_id).debt;
    debt = std::max(0.0, debt - median_debt);
  }
  for (auto& [network_group, debt] : group_debts_) {
    debt = std::max(0.0, kDebtRetention * debt - median_debt);
  }
  return suppliers;
}

}  // namespace blockrelay
