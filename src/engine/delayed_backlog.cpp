#include "engine/delayed_backlog.h"

#include <set>

namespace blockrelay {

std::optional<DelayedBacklog> find_delayed_backlog(const BlockIndex& index,
                                                   const BlockTracker& tracker,
                                                   const SyncClient& sync_client,
                                                   const LinkSet& voter_links) {
  const BlockReference& tip = index.get_tip();
  std::set<BlockId> descendant_ids;
  DelayedBacklog backlog;
  for (const auto& [block, record] : tracker.get_records()) {
    if (block.height <= tip.height || (record.stall_time && !record.has_data())) continue;
    const BlockId& parent_id = record.get_header().parent_id;
    // A parent that was saved before its own ancestors may have no record.
    const bool is_descendant = parent_id == tip.block_id || descendant_ids.contains(parent_id) ||
                               (!descendant_ids.empty() && index.is_held(parent_id) &&
                                !index.find_delivered_height(parent_id));
    if (is_descendant) descendant_ids.insert(block.block_id);
    if (record.state != BlockRecord::State::kDelayed || block.height == tip.height + 1) continue;
    LinkSet holders;
    for (const LinkId link_id : record.holders) {
      holders.set(link_id, sync_client.get_tip_height(link_id) >= block.height);
    }
    if (is_descendant ? holders.any() : 2 * (holders & voter_links).count() > voter_links.count()) {
      backlog.height = block.height;
      backlog.holders |= holders;
    }
  }
  return backlog.holders.any() ? std::optional(backlog) : std::nullopt;
}

}  // namespace blockrelay
