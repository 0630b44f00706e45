#include "draft/part_selection.h"

namespace blockrelay {
namespace {

/// Every pool may lack the transactions that the block omits, whereas a block whose transactions
/// all pools have costs only its manifest, which is about this many times smaller.
constexpr double kUnusedByteWeight = 32;

std::vector<bool> select_used_prefixes(std::span<const PartUse> parts, bool includes_pending) {
  std::vector<bool> is_selected(parts.size());
  for (std::size_t index = parts.size(); index-- > 0;) {
    const PartUse& part = parts[index];
    const bool has_selected_successor = index + 1 < parts.size() && is_selected[index + 1] &&
                                        parts[index + 1].prefix_index == part.prefix_index;
    is_selected[index] = has_selected_successor ||
                         (part.used_bytes > 0 && (includes_pending || part.pending_bytes == 0));
  }
  return is_selected;
}

}  // namespace

std::vector<bool> select_parts(std::span<const PartUse> parts, std::size_t other_stream_count) {
  const std::vector<bool> is_selected = select_used_prefixes(parts, /*includes_pending=*/true);
  double awaited_bytes = 0, saved_bytes = 0;
  for (std::size_t index = 0; index < parts.size(); ++index) {
    const PartUse& part = parts[index];
    if (!is_selected[index]) {
      other_stream_count += part.pending_bytes > 0;
      continue;
    }
    const double used_share = 1.0 * part.used_bytes / part.list_bytes;
    awaited_bytes += part.pending_bytes * (used_share + kUnusedByteWeight * (1 - used_share));
    saved_bytes += part.used_bytes;
  }
  return select_used_prefixes(parts, awaited_bytes * (1 + other_stream_count) <= saved_bytes);
}

}  // namespace blockrelay
