// Keeps the node from saving a block that may descend from a rejected one.
#pragma once

#include "engine/ancestor_search.h"
#include "index/refusal_writer.h"

namespace blockrelay {

/// Once the ledger has rejected a block, a tracked block is neither downloaded nor saved until it
/// is known to have no rejected ancestor, or the peers do not supply the deciding headers in time.
/// Rationale for the exception: the block may be valid, and must then be held.
class AncestryChecker {
 public:
  AncestryChecker(const BlockIndex& index, BlockTracker& tracker, AncestorSearch& search,
                  RefusalWriter& refusals)
      : index_(index), tracker_(tracker), search_(search), refusals_(refusals) {}

  bool is_checked(const SignedHeader& header) const;
  /// Searches from the parents of the unchecked blocks, and refuses the descendants that it finds.
  void check_tracked_blocks(TimePoint now, const LinkSet& links);
  /// Call after a rejection or an undo.
  void forget_results();

 private:
  const BlockIndex& index_;
  BlockTracker& tracker_;
  AncestorSearch& search_;
  RefusalWriter& refusals_;
  /// The tracked blocks that have passed, and their parents.
  std::set<BlockId> checked_ids_;
  /// By the parent ID of a tracked block whose search is undecided. forget_results keeps them, so
  /// that repeated rejections do not prolong the wait.
  std::map<BlockId, TimePoint> deadlines_;
};

}  // namespace blockrelay
