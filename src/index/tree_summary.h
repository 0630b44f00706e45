// What the saved part of the header tree shows about the blocks that the node lacks.
#pragma once

#include "index/header_tree.h"

namespace blockrelay {

/// A block that is not stored, and from which waiting blocks descend.
struct Gap {
  /// The greatest height of those blocks.
  std::uint64_t max_height = 0;
  /// The producers for which this is among their kMaxGapCountPerProducer latest gaps.
  std::set<PublicKey> producer_keys;
  /// False if the block is invalid, pruned, rejected or delivered.
  bool is_needed = false;
  /// False only below an orphan that an earlier release, or a recovery, has held.
  bool has_header = false;
};

struct TreeSummary {
  /// Those of the index when the summary was requested.
  IndexTotals totals;
  /// The greatest height of a pending header, and of one that was saved since the start.
  std::uint64_t pending_height = 0;
  std::uint64_t new_pending_height = 0;
  std::map<BlockReference, Gap> gaps;
  /// The gap of each waiting block in the request's waiting_ids.
  std::map<BlockId, BlockReference> gaps_by_waiting_id;
};

/// Reads the totals' waiting blocks, so it takes time in proportion to their number.
TreeSummary read_tree_summary(BlockStore& store, const IndexTotals& totals,
                              std::uint64_t initial_header_count,
                              const std::set<BlockId>& waiting_ids = {});

/// Returns true if no child of parent can become the tip: its branch lacks the finalized block or
/// the checkpoint, or has a block that is invalid, rejected, or pruned before its delivery. Adds
/// the number of rows that it has read to row_count.
bool is_branch_excluded(BlockStore& store, BlockReference parent, std::size_t& row_count);

/// Returns the higher of the finalized block and the checkpoint.
inline const BlockReference& get_required_block(const IndexTotals& totals) {
  return totals.finalized && totals.finalized->height > totals.checkpoint.height
             ? *totals.finalized
             : totals.checkpoint;
}

}  // namespace blockrelay
