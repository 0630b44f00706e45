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

/// Follows the waiting branch that reaches more than one height beyond the tip.
class WaitingBranchMonitor {
 public:
  /// Calls handle_result after each successful lookup.
  WaitingBranchMonitor(const BlockIndex& index, BlockProgressQuery get_progress, StoreClient& store,
                       std::function<void(TimePoint now)> handle_result)
      : index_(index),
        get_progress_(std::move(get_progress)),
        store_(store),
        handle_result_(std::move(handle_result)) {}

  /// Returns true if that branch waits for a block that the node is fetching or has just delivered.
  /// Returns nothing, and starts a lookup, if the index has changed since the last one.
  std::optional<bool> poll_is_connected();

 private:
  /// The event sequence, the tip and the number of waiting blocks.
  using IndexVersion = std::tuple<std::uint64_t, BlockReference, std::size_t>;

  void start_lookup(const IndexVersion& version);

  const BlockIndex& index_;
  BlockProgressQuery get_progress_;
  StoreClient& store_;
  std::function<void(TimePoint now)> handle_result_;
  /// At the start of the lookup that has found branch_.
  std::optional<IndexVersion> version_;
  std::optional<WaitingBranch> branch_;
  bool is_lookup_running_ = false;
};

}  // namespace blockrelay
