#include "index/tree_summary.h"

#include <algorithm>

namespace blockrelay {
namespace {

/// Bounds the queries that one producer's waiting blocks can cause.
constexpr std::size_t kMaxGapCountPerProducer = 16;
/// Bounds the memory of a summary to about 20 MB.
constexpr std::size_t kMaxWaitingBlockCount = 65'536;

}  // namespace

TreeSummary read_tree_summary(BlockStore& store, const IndexTotals& totals,
                              std::uint64_t initial_header_count,
                              const std::set<BlockId>& waiting_ids) {
  TreeSummary summary{totals, store.find_pending_height(0),
                      store.find_pending_height(initial_header_count)};
  if (totals.waiting_count == 0) return summary;
  std::vector<StoredBlock> blocks = store.find_waiting_blocks(0, kMaxWaitingBlockCount);
  // A parent precedes its children in the order of heights.
  std::map<BlockId, BlockReference> gaps_by_id;
  for (const StoredBlock& block : blocks) {
    const auto parent = gaps_by_id.find(block.parent_id);
    const BlockReference gap = parent == gaps_by_id.end()
                                   ? BlockReference{block.height - 1, block.parent_id}
                                   : parent->second;
    gaps_by_id[block.block_id] = gap;
    if (waiting_ids.contains(block.block_id)) summary.gaps_by_waiting_id[block.block_id] = gap;
  }
  std::ranges::sort(blocks, std::greater(), &StoredBlock::held_sequence);
  std::map<PublicKey, std::size_t> gap_counts;
  for (const StoredBlock& block : blocks) {
    const BlockReference& gap_block = gaps_by_id.at(block.block_id);
    std::size_t& gap_count = gap_counts[block.producer_key];
    if (gap_count == kMaxGapCountPerProducer && !summary.gaps.contains(gap_block)) continue;
    Gap& gap = summary.gaps[gap_block];
    gap.max_height = std::max(gap.max_height, block.height);
    if (gap_count < kMaxGapCountPerProducer)
      gap_count += gap.producer_keys.insert(block.producer_key).second;
  }
  for (auto& [block, gap] : summary.gaps) {
    const std::optional<StoredBlock> entry = store.find_entry(block.block_id);
    gap.has_header = entry || block == totals.checkpoint || store.find_header(block.block_id);
    gap.is_needed =
        entry ? entry->availability == Availability::kAbsent
              : block.height >= totals.prune_height && block.height > totals.checkpoint.height;
  }
  return summary;
}

bool is_branch_excluded(BlockStore& store, BlockReference parent, std::size_t& row_count) {
  const IndexTotals totals = store.get_totals();
  const BlockReference& required_block = get_required_block(totals);
  for (; parent != required_block; --parent.height, ++row_count) {
    const std::optional<StoredBlock> entry = store.find_entry(parent.block_id);
    const bool is_delivered = entry && entry->state == BlockState::kDelivered;
    if (parent.height <= required_block.height ||
        (!is_delivered && parent.height < totals.prune_height)) {
      return true;
    }
    if (entry) {
      if (entry->height != parent.height || entry->state == BlockState::kInvalid ||
          entry->availability == Availability::kRejected) {
        return true;
      }
      if (entry->is_on_main_chain) return false;
      parent.block_id = entry->parent_id;
    } else if (const std::optional<SignedHeader> header = store.find_header(parent.block_id)) {
      parent.block_id = header->header.parent_id;
    } else {
      return false;
    }
  }
  return false;
}

}  // namespace blockrelay
