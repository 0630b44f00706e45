#include "stream/peer_history.h"

#include "transport/order_statistics.h"

namespace blockrelay {

std::vector<LinkId> PeerHistory::record_stream(const StreamState& state) {
  constexpr double kMinSuppliedStripeCount = 1.0 / 8;
  const double symbols_per_stripe =
      std::max<double>(1, state.symbols.get_object_counts().get_sum()) /
      state.geometry.stripe_count;
  std::vector<LinkId> suppliers;
  // The node itself has no debt.
  std::vector<double> debts{0};
  for (const StreamLink& link : state.links) {
    const double supplied_stripe_count = link.delivered_symbol_count / symbols_per_stripe;
    if (supplied_stripe_count > kMinSuppliedStripeCount) suppliers.push_back(link.link_id);
    double& debt = debts_.at(link.link_id);
    debt = std::max(
        0.0, kDebtRetention * debt + std::popcount(link.failed_stripes) - supplied_stripe_count);
    debts.push_back(debt);
  }
  const double median_debt = select_lower_median(debts);
  for (const StreamLink& link : state.links) {
    debts_.at(link.link_id) = std::max(0.0, get_debt(link.link_id) - median_debt);
  }
  return suppliers;
}

}  // namespace blockrelay
