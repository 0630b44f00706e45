#include "sync/waiting_branch.h"

#include <utility>

#include "sync/sync_messages.h"

namespace blockrelay {
namespace {

/// Returns true if blocks or their waiting descendants reach min_height, or exceed kMaxLogCredit.
bool reaches_height(BlockStore& store, std::vector<StoredBlock> blocks, std::uint64_t min_height) {
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    if (blocks[index].height >= min_height || blocks.size() > kMaxLogCredit) return true;
    const auto children = store.find_waiting_children(blocks[index].block_id, kMaxLogCredit);
    blocks.insert(blocks.end(), children.begin(), children.end());
  }
  return false;
}

}  // namespace

std::optional<WaitingBranch> find_waiting_branch(BlockStore& store, std::uint64_t min_height) {
  const std::optional<StoredBlock> block = store.find_lowest_waiting_block(min_height);
  if (!block) return std::nullopt;
  return follow_waiting_branch(store, *block);
}

WaitingBranch follow_waiting_branch(BlockStore& store, const StoredBlock& block) {
  WaitingBranch branch{block};
  for (std::size_t count = 0; count < kMaxLogCredit; ++count) {
    const std::optional<StoredBlock> parent = store.find_entry(branch.first_block.parent_id);
    branch.has_parent_entry = parent.has_value();
    if (!parent || parent->state != BlockState::kHeld) break;
    branch.first_block = *parent;
  }
  return branch;
}

std::optional<bool> WaitingBranchMonitor::poll_is_connected() {
  const BlockReference& tip = index_.get_tip();
  if (index_.get_waiting_count() == 0 || index_.get_totals().max_height <= tip.height + 1) {
    return false;
  }
  const IndexVersion version{index_.get_totals().event_sequence, tip, index_.get_waiting_count()};
  if (version != version_) {
    start_lookup(version);
    return std::nullopt;
  }
  std::optional<bool> is_connected = false;
  if (result_.has_due_branch && index_.are_deliveries_due()) return true;
  for (const BlockId& block_id : list_ancestors_()) {
    const bool is_active = get_progress_(block_id) == BlockProgress::kActive;
    const auto entry = result_.has_branch_by_ancestor.find(block_id);
    if (entry == result_.has_branch_by_ancestor.end()) {
      start_lookup(version);
      if (is_active) is_connected.reset();
    } else if (is_active && entry->second) {
      return true;
    }
  }
  return is_connected;
}

void WaitingBranchMonitor::start_lookup(const IndexVersion& version) {
  if (std::exchange(is_lookup_running_, true)) return;
  const auto lookup = std::make_shared<LookupResult>();
  const auto run = [lookup, ancestor_ids = list_ancestors_(),
                    are_deliveries_due = index_.are_deliveries_due(),
                    min_height = index_.get_tip().height + 2](BlockStore& store) {
    for (const BlockId& block_id : ancestor_ids) {
      lookup->has_branch_by_ancestor[block_id] =
          reaches_height(store, store.find_waiting_children(block_id, kMaxLogCredit), min_height);
    }
    lookup->has_due_branch =
        are_deliveries_due &&
        reaches_height(store, store.find_due_blocks(kMaxLogCredit), min_height);
  };
  const auto complete = [this, lookup, version](TimePoint now, const StoreResult& result) {
    is_lookup_running_ = false;
    if (!result.is_success()) return;
    version_ = version;
    result_ = std::move(*lookup);
    handle_result_(now);
  };
  store_.submit_operation(JobKind::kReadBlock, sizeof(StoredBlock), {run, complete});
}

}  // namespace blockrelay
