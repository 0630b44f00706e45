#include "engine/delayed_backlog.h"

namespace blockrelay {

std::optional<DelayedBacklog> find_delayed_backlog(const BlockIndex& index,
                                                   const BlockTracker& tracker,
                                                   const SyncClient& sync_client,
                                                   const LinkSet& chosen_links,
                                                   const std::set<BlockId>& excluded_ids) {
  const std::uint64_t next_height = index.get_tip().height + 1;
  DelayedBacklog backlog;
  for (const auto& [block, record] : tracker.get_records()) {
    if (record.state != BlockRecord::State::kDelayed || block.height <= next_height) continue;
    if (record.stall_time && !record.has_data()) continue;
    if (excluded_ids.contains(block.block_id)) continue;
    LinkSet holders;
    for (const LinkId link_id : record.holders) {
      holders.set(link_id, sync_client.get_tip_height(link_id) >= block.height);
    }
    if (2 * (holders & chosen_links).count() > chosen_links.count()) {
      backlog.last_block = block;
      backlog.holders |= holders;
    }
  }
  return backlog.holders.any() ? std::optional(backlog) : std::nullopt;
}

}  // namespace blockrelay
