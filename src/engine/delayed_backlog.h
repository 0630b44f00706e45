// Finds the delayed blocks for which a node is catching up.
#pragma once

#include "engine/block_tracker.h"
#include "sync/sync_client.h"

namespace blockrelay {

struct DelayedBacklog {
  /// The highest of its blocks that have a checked header.
  BlockReference last_block;
  LinkSet holders;
};

/// Returns the delayed blocks more than one height beyond the tip that more than half of
/// chosen_links hold, except excluded_ids. A holder counts only up to the height of its own tip.
/// Rationale: the ledger cannot reject a block that is not held, so the headers of a minority or of
/// inbound peers must not keep a current node unready.
std::optional<DelayedBacklog> find_delayed_backlog(const BlockIndex& index,
                                                   const BlockTracker& tracker,
                                                   const SyncClient& sync_client,
                                                   const LinkSet& chosen_links,
                                                   const std::set<BlockId>& excluded_ids);

}  // namespace blockrelay
