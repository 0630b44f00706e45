// Decides which events follow from newly saved blocks.
#pragma once

#include "engine/block_index.h"

namespace blockrelay {

/// Returns a kHeld event for each of saved_headers, followed by the kDelivered and kInvalid events
/// that these blocks or earlier ones are due, each after its parent's.
/// - Once its parent is delivered, a block is delivered if its height is the parent's plus 1, and
///   is invalid otherwise. The descendants of an invalid block therefore stay held.
/// - Competing blocks are all delivered. Rationale: fork choice belongs to the ledger.
/// - A parent that was delivered and then pruned still counts as delivered.
/// Only the descendants of parent_ids and of the parents of saved_headers are examined.
/// Precondition: index has none of saved_headers.
std::vector<BlockEvent> plan_events(const BlockIndex& index,
                                    std::span<const SignedHeader> saved_headers,
                                    std::set<BlockId> parent_ids);

}  // namespace blockrelay
