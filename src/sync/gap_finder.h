// Finds the missing blocks for which held blocks are waiting.
#pragma once

#include "base/action_queue.h"
#include "index/store_client.h"
#include "sync/block_progress.h"

namespace blockrelay {

/// The node has no checked header of this block, so it should ask its peers.
struct FoundGap {
  BlockReference block;
};

/// Keeps the gaps of each producer: the missing ancestors of its latest waiting blocks. Rationale:
/// no number of other blocks, in the store or in a peer's log, can then hide an ancestor of a
/// correct producer's block.
class GapFinder : public ActionQueue<FoundGap> {
 public:
  GapFinder(BlockProgressQuery get_progress, StoreClient& store)
      : get_progress_(std::move(get_progress)), store_(store) {}

  /// The block has become held, and its parent is not delivered.
  void add_waiting_block(const SignedHeader& header);
  /// Follows the store's entries from each gap whose block is not in progress.
  void run_maintenance(TimePoint now);
  /// Returns the IDs of each producer's missing ancestors.
  std::multimap<PublicKey, BlockId> list_gaps() const;

 private:
  struct Gap {
    /// The lowest known waiting block, and its parent.
    BlockId child_id{};
    BlockReference block;
    TimePoint search_time = kDistantPast;
  };

  /// Replaces each gap for which is_replaced holds with new_gap, if any.
  static void replace_gaps(std::vector<Gap>& gaps,
                           const std::function<bool(const Gap&)>& is_replaced,
                           const std::optional<Gap>& new_gap);
  /// Returns nothing if gap.child_id no longer waits for a missing block.
  static std::optional<Gap> search_store(BlockStore& store, TimePoint now, Gap gap);

  BlockProgressQuery get_progress_;
  StoreClient& store_;
  /// A producer's gaps are distinct, and its oldest is first.
  std::map<PublicKey, std::vector<Gap>> gaps_;
  bool is_search_running_ = false;
};

}  // namespace blockrelay
