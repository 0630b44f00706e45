// Finds the tracked blocks that cannot become the tip or its ancestors.
#pragma once

#include "engine/block_tracker.h"
#include "index/store_client.h"

namespace blockrelay {

/// A block is excluded if its branch lacks the finalized block or the checkpoint, or has an
/// ancestor that is invalid, rejected, or pruned before its delivery. Held blocks may separate it
/// from that ancestor, so a search reads the store. A block whose ancestry is unknown is not
/// excluded. Rationale: the node must not answer 404 during a real backlog.
class ExcludedBranchFinder {
 public:
  /// Calls handle_exclusion when a search has found an excluded block.
  ExcludedBranchFinder(const BlockIndex& index, const BlockTracker& tracker, StoreClient& store,
                       std::function<void(TimePoint now)> handle_exclusion)
      : index_(index),
        tracker_(tracker),
        store_(store),
        handle_exclusion_(std::move(handle_exclusion)) {}

  /// Returns the tracked blocks that searches have excluded, and their tracked descendants.
  const std::set<BlockId>& update_excluded_ids();
  /// Follows the ancestors of a tracked block above the tip. Does nothing while a search is
  /// running, or shortly after one that has excluded nothing.
  void start_search(TimePoint now, const BlockReference& block);

 private:
  /// Copied for a job.
  struct Search {
    enum class Status { kUnfinished, kMissingAncestor, kConnected, kExcluded };

    /// The block that the result applies to. Not its parent, because a header may name a valid
    /// parent with a wrong height.
    BlockId block_id{};
    /// The next block to read, at the height that its child requires.
    BlockReference ancestor;
    /// The higher of the finalized block and the root.
    BlockReference required_block;
    std::uint64_t prune_height = 0;
    std::uint64_t lookup_generation = 0;
    std::optional<BlockId> last_excluded_id;
    Status status = Status::kUnfinished;
    int job_count = 0;

    Status read_ancestors(BlockStore& store);
  };

  /// Moves search.ancestor below the tracked blocks. Returns the lowest of them, or null.
  const BlockRecord* skip_tracked_ancestors(Search& search) const;
  void submit_job(const Search& search);
  void handle_finished_job(TimePoint now, Search& search, const StoreResult& result);

  const BlockIndex& index_;
  const BlockTracker& tracker_;
  StoreClient& store_;
  std::function<void(TimePoint now)> handle_exclusion_;
  std::set<BlockId> excluded_ids_;
  /// Ends the next search of the same branch early, even if that block is no longer tracked.
  std::optional<BlockId> last_excluded_id_;
  /// The two previous members are valid for this generation, because an undo can end an exclusion.
  std::uint64_t lookup_generation_ = 0;
  /// kNoDeadline while a search is running.
  TimePoint next_search_time_ = kDistantPast;
};

}  // namespace blockrelay
