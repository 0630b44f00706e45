#include "sync/waiting_branch.h"

#include <utility>

#include "sync/sync_messages.h"

namespace blockrelay {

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
  if (!branch_) return false;
  const BlockId& parent_id = branch_->first_block.parent_id;
  return get_progress_(parent_id) == BlockProgress::kActive ||
         (branch_->has_parent_entry && index_.are_deliveries_due());
}

void WaitingBranchMonitor::start_lookup(const IndexVersion& version) {
  if (std::exchange(is_lookup_running_, true)) return;
  const auto branch = std::make_shared<std::optional<WaitingBranch>>();
  const auto run = [branch, min_height = index_.get_tip().height + 2](BlockStore& store) {
    *branch = find_waiting_branch(store, min_height);
  };
  const auto complete = [this, branch, version](TimePoint now, const StoreResult& result) {
    is_lookup_running_ = false;
    if (!result.is_success()) return;
    version_ = version;
    branch_ = *branch;
    handle_result_(now);
  };
  store_.submit_operation(JobKind::kReadBlock, sizeof(StoredBlock), {run, complete});
}

}  // namespace blockrelay
