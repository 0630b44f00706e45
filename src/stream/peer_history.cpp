#include "stream/peer_history.h"

namespace blockrelay {

std::vector<LinkId> PeerHistory::record_stream(const StreamState& state) {
  // An eighth of one stripe.
  const std::uint32_t min_delivered_count =
      1 + state.symbols.get_object_counts().get_sum() / (8 * state.geometry.stripe_count);
  std::vector<LinkId> suppliers;
  for (const StreamLink& link : state.links) {
    auto& [remaining_count, was_overdue] = records_.at(link.link_id);
    if (link.delivered_symbol_count >= min_delivered_count) {
      remaining_count = 0;
      was_overdue = false;
      suppliers.push_back(link.link_id);
    } else if (remaining_count > 0) {
      --remaining_count;
    } else if (link.has_timed_out || link.stall_count > 0 ||
               (link.was_overdue && std::exchange(was_overdue, true))) {
      remaining_count = kSuspectStreamCount;
    }
  }
  return suppliers;
}

}  // namespace blockrelay
