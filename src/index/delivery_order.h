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

  CommitRequest(const BlockIndex& index, std::span<const SignedHeader> written_headers);

  std::vector<WrittenBlock> blocks;
  /// The result of HeaderTree::list_due_headers.
  std::vector<SignedHeader> due_headers;
  /// Written blocks whose heights have become obsolete.
  std::vector<BlockId> discarded_ids;
  /// Written blocks that the producer set or the finalized height excludes if they are new.
  std::set<BlockId> refused_ids;
  /// That of the latest event that the index has reported.
  std::uint64_t event_sequence;
  BlockReference checkpoint;
  bool has_waiting_blocks;
  bool are_deliveries_due;
  /// A commit resolves at most a few times this many of the store's waiting blocks.
  std::size_t batch_size;
};

/// The arguments of one BlockStore::append_events.
struct CommitPlan {
  std::vector<BlockEvent> events;
  std::vector<SignedHeader> headers;
  /// Written blocks that are pruned, rejected or refused, and must be deleted.
  std::vector<BlockId> discarded_ids;
  /// A header may connect stored blocks to a rejected one, so the store may reject them.
  bool has_rejected_blocks = false;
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
/// No other index update may run from the request until the plan is committed.
CommitPlan plan_commit(BlockStore& store, const CommitRequest& request);

struct CommitResult {
  /// The plan's events, except those that a restored block had already.
  std::vector<BlockEvent> events;
  IndexTotals totals;
};

/// Returns the plan's events that the store has after event_sequence.
std::vector<BlockEvent> find_new_events(BlockStore& store, const CommitPlan& plan,
                                        std::uint64_t event_sequence);
/// May be repeated. event_sequence is that of the plan's CommitRequest.
CommitResult execute_commit(BlockStore& store, const CommitPlan& plan,
                            std::uint64_t event_sequence);

}  // namespace blockrelay
