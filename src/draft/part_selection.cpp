#include "draft/part_selection.h"

#include <algorithm>
#include <queue>

namespace blockrelay {
namespace {

/// 50 Mbit/s, the slowest usual uplink on a part's path. A higher rate lets a delta refer to a
/// large part sooner, at the risk that its block waits for that part.
constexpr double kMaxPartBytesPerSecond = 6.25e6;
/// The rest of the uplink carries headers, descriptors and the manifest.
constexpr double kPartPayloadShare = 0.85;
/// A part's symbols wait for subscriptions, whereas a block's are pushed.
constexpr Duration kPartLatency = 250ms;
/// Every pool may lack the transactions that the block omits, whereas a block whose transactions
/// all pools have costs only its manifest, which is about this many times smaller.
constexpr double kUnusedByteWeight = 32;

std::vector<bool> select_used_prefixes(std::span<const PartUse> parts, bool includes_pending) {
  std::vector<bool> is_selected(parts.size());
  bool is_usable = true;
  for (std::size_t index = 0, first_unselected = 0; index < parts.size(); ++index) {
    if (index > 0 && parts[index].prefix_index != parts[index - 1].prefix_index) {
      first_unselected = index;
      is_usable = true;
    }
    is_usable = is_usable && (includes_pending || parts[index].pending_bytes == 0);
    if (!is_usable || parts[index].used_bytes == 0) continue;
    while (first_unselected <= index) is_selected[first_unselected++] = true;
  }
  return is_selected;
}

}  // namespace

std::vector<std::size_t> estimate_pending_bytes(TimePoint now, std::span<const SentPart> parts,
                                                double uplink_rate) {
  const double rate = kPartPayloadShare * std::min(uplink_rate, kMaxPartBytesPerSecond);
  const TimePoint end_time = now - kPartLatency;
  // share_bytes is what an endless part would have sent. A part ends when that reaches its
  // end_share.
  double share_bytes = 0;
  std::vector<double> end_shares;
  std::priority_queue<double, std::vector<double>, std::greater<>> unfinished;
  for (std::size_t index = 0; index < parts.size(); ++index) {
    const auto [start_time, list_bytes] = parts[index];
    const double latency_bytes = rate * to_seconds(std::max(start_time, end_time) - end_time);
    unfinished.push(end_shares.emplace_back(share_bytes + list_bytes + latency_bytes));
    const TimePoint next_time = index + 1 < parts.size() ? parts[index + 1].start_time : end_time;
    double sent_bytes = rate * to_seconds(std::min(next_time, end_time) - start_time);
    while (sent_bytes >= 1 && !unfinished.empty()) {
      const double next_share =
          std::min(unfinished.top(), share_bytes + sent_bytes / unfinished.size());
      sent_bytes -= (next_share - share_bytes) * unfinished.size();
      share_bytes = next_share;
      if (share_bytes >= unfinished.top()) unfinished.pop();
    }
  }
  std::vector<std::size_t> pending_bytes(parts.size());
  std::ranges::transform(end_shares, pending_bytes.begin(),
                         [&](double end_share) { return std::max(0.0, end_share - share_bytes); });
  return pending_bytes;
}

std::vector<bool> select_parts(std::span<const PartUse> parts,
                               std::vector<std::size_t> other_pending_bytes,
                               std::size_t other_producer_count) {
  const std::vector<bool> is_selected = select_used_prefixes(parts, /*includes_pending=*/true);
  double awaited_bytes = 0, max_part_bytes = 0, saved_bytes = 0;
  bool has_arrived_part = false;
  for (std::size_t index = 0; index < parts.size(); ++index) {
    const PartUse& part = parts[index];
    if (!is_selected[index]) {
      other_pending_bytes.push_back(part.pending_bytes);
      continue;
    }
    const double used_share = 1.0 * part.used_bytes / part.list_bytes;
    const double part_bytes =
        part.pending_bytes * (used_share + kUnusedByteWeight * (1 - used_share));
    // Once a delta is sent anyway, latency alone is no reason to repeat the used bytes in it.
    has_arrived_part |= part.pending_bytes == 0 && part.used_bytes > 0;
    const double latency_bytes = part.pending_bytes - std::min(part.pending_bytes, part.list_bytes);
    awaited_bytes += part_bytes - (has_arrived_part ? used_share * latency_bytes : 0);
    max_part_bytes = std::max(max_part_bytes, part_bytes);
    saved_bytes += part.used_bytes;
  }
  // Another part takes its share of the links until it, or the last selected part, has arrived.
  for (const std::size_t byte_count : other_pending_bytes) {
    awaited_bytes += std::min(max_part_bytes, kUnusedByteWeight * byte_count);
  }
  return select_used_prefixes(parts, awaited_bytes * (1 + other_producer_count) <= saved_bytes);
}

}  // namespace blockrelay
