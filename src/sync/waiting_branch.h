// Tells a chain that waits for the blocks being fetched from unrelated orphans.
#pragma once

#include "index/block_index.h"
#include "index/store_client.h"
#include "sync/block_progress.h"

namespace blockrelay {

/// The start of a branch of waiting blocks.
struct WaitingBranch {
  /// Its lowest waiting block.
  StoredBlock first_block;
  /// The store has its parent, which is therefore invalid, about to deliver it, or beyond the
  /// limit of the lookups.
  bool has_parent_entry = false;
};

/// Returns the branch of a waiting block.
WaitingBranch follow_waiting_branch(BlockStore& store, const StoredBlock& block);

/// Returns the branch of the lowest block that waits at min_height or above, if there is one.
std::optional<WaitingBranch> find_waiting_branch(BlockStore& store, std::uint64_t min_height);

/// Finds the waiting branches that reach more than one height beyond the tip. It searches from
/// their missing ancestors, so no unrelated orphan can hide one.
class WaitingBranchMonitor {
 public:
  using AncestorQuery = std::function<std::vector<BlockId>()>;

  /// list_ancestors returns the blocks to search from. Calls handle_result after each successful
  /// lookup.
  WaitingBranchMonitor(const BlockIndex& index, BlockProgressQuery get_progress,
                       AncestorQuery list_ancestors, StoreClient& store,
                       std::function<void(TimePoint now)> handle_result)
      : index_(index),
        get_progress_(std::move(get_progress)),
        list_ancestors_(std::move(list_ancestors)),
        store_(store),
        handle_result_(std::move(handle_result)) {}

  /// Returns true if such a branch waits for a block that is being fetched or was just delivered.
  /// Returns nothing, and starts a lookup, if the last one is outdated.
  std::optional<bool> poll_is_connected();

 private:
  /// The event sequence, the tip and the number of waiting blocks.
  using IndexVersion = std::tuple<std::uint64_t, BlockReference, std::size_t>;

  /// Whether such a branch descends from each ancestor, and from a block whose delivery is due.
  struct LookupResult {
    std::map<BlockId, bool> has_branch_by_ancestor;
    bool has_due_branch = false;
  };

  void start_lookup(const IndexVersion& version);

  const BlockIndex& index_;
  BlockProgressQuery get_progress_;
  AncestorQuery list_ancestors_;
  StoreClient& store_;
  std::function<void(TimePoint now)> handle_result_;
  /// At the start of the lookup that has produced result_.
  std::optional<IndexVersion> version_;
  LookupResult result_;
  bool is_lookup_running_ = false;
};

}  // namespace blockrelay
