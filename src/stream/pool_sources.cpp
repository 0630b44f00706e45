#include "stream/pool_sources.h"

namespace blockrelay {
namespace {

/// The multiple of the peers' median need from which a node fetches from pools. Lower values add
/// bytes and save no time (journal/pool-fetch.md).
constexpr double kPoolFetchNeedFactor = 2;
/// A peer that needs this share of the body has no useful pool.
constexpr double kMaxSourceNeedShare = 0.95;

/// Returns 0 before the first status.
double find_median_peer_need(const StreamState& state) {
  const std::uint32_t row_count = state.geometry.row_counts.body;
  std::vector<double> needs;
  for (const StreamLink& link : state.links) {
    if (link.peer_status.sequence_number == 0 || link.is_producer()) continue;
    const std::uint32_t count = link.peer_status.required_body_symbol_count;
    const double surplus_factor = count == link.peer_need_estimate ? state.surplus_factor : 1;
    needs.push_back(count >= row_count ? row_count
                                       : state.estimate_peer_need(link) / surplus_factor);
  }
  return needs.empty() ? 0 : find_median(needs);
}

}  // namespace

LinkSet find_pool_sources(const StreamState& state, const DemandTracker& demand) {
  if (state.segment || state.is_background || demand.is_complete()) return {};
  const std::uint32_t row_count = state.geometry.row_counts.body;
  const bool lacks_body =
      demand.get_symbol_demand().is_pool_useless() && !state.precedence.has_preceding_competitor;
  const std::uint32_t need = demand.get_measured_need().value_or(lacks_body ? row_count : 0);
  if (need <= kPoolFetchNeedFactor * find_median_peer_need(state) + 4 * kMaxStripeCount) return {};
  LinkSet links;
  for (const StreamLink& link : state.links) {
    const StreamStatus& status = link.peer_status;
    links[link.link_id] =
        !link.is_producer() &&
        (status.is_complete || status.required_body_symbol_count < kMaxSourceNeedShare * row_count);
  }
  return links;
}

}  // namespace blockrelay
