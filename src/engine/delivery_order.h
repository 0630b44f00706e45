// Decides which events follow from newly saved blocks.
#pragma once

#include "index/block_index.h"

namespace blockrelay {

/// A copy of what the BlockIndex knows about written blocks, for use on a worker thread.
struct CommitRequest {
  struct WrittenBlock {
    SignedHeader header;
    /// The store may have an entry for the block already.
    bool requires_lookup = false;
    /// Set if the parent is known to be delivered.
    std::optional<std::uint64_t> parent_height;
  };

  /// Omits the headers that index does not need.
  CommitRequest(const BlockIndex& index, std::span<const SignedHeader> written_headers);

  std::vector<WrittenBlock> blocks;
  BlockReference root;
  bool has_waiting_blocks;
  bool are_deliveries_due;
  /// A commit resolves at most a few times this many of the store's waiting blocks.
  std::size_t batch_size;
};

/// The arguments of one BlockStore::append_events.
struct CommitPlan {
  std::vector<BlockEvent> events;
  std::vector<SignedHeader> held_headers;
  /// The plan has reached batch_size, so another commit must continue it.
  bool are_deliveries_due = false;
};

/// Plans a kHeld event for each written block that the store lacks, followed by the kDelivered and
/// kInvalid events that these blocks or earlier ones are due, each after its parent's.
/// - Once its parent is delivered, a block is delivered if its height is the parent's plus 1, and
///   is invalid otherwise. The descendants of an invalid block therefore stay held.
/// - Competing blocks are all delivered. Rationale: fork choice belongs to the ledger.
/// - A parent that was delivered and then pruned still counts as delivered.
/// Does not read the store for a child of a recent delivery while no block is waiting.
/// Precondition: the store's index does not change from the request until the plan is committed.
CommitPlan plan_commit(BlockStore& store, const CommitRequest& request);

/// Returns true if the plan has events and the store has them, as it may after a failed commit.
bool is_plan_committed(BlockStore& store, const CommitPlan& plan);

}  // namespace blockrelay
