#include "engine/target_finder.h"

namespace blockrelay {
namespace {

/// Each kUnthrottledRowCount rows of a summary delay the next by this time: a tenth of one core.
constexpr Duration kSummaryDelay = 50ms;
constexpr std::size_t kUnthrottledRowCount = 256;

}  // namespace

void TargetFinder::update_target(TimePoint now, const HolderClient& holder_client,
                                 const LinkSet& chosen_links, bool is_catching_up,
                                 SyncProgress& progress) {
  const IndexTotals& totals = index_.get_totals();
  const std::uint64_t tip_height = progress.tip_height = index_.get_tip().height;
  std::uint64_t height = tracker_.get_max_missing_height();
  if (std::exchange(tip_height_, tip_height) < tip_height &&
      (height > tip_height + 1 || tracker_.get_count(BlockTracker::State::kDelayed) > 0)) {
    rise_time_ = now;
  }
  // When blocks overlap, a current node always lacks some that the producer holds.
  if (height > 0 && tracker_.is_following_streams() && !holder_client.has_initial_entries() &&
      !progress.has_disk_failure) {
    height = 0;
  }
  if (summary_ && totals.waiting_count == 0) summary_->gaps.clear();
  const bool are_deliveries_due = index_.are_deliveries_due();
  if (summary_ && (height > 0 || are_deliveries_due)) {
    for (const auto& [block, gap] : summary_->gaps) {
      if (tracker_.get_progress(block.block_id) == BlockProgress::kActive)
        height = std::max(height, gap.max_height);
    }
  }
  const std::optional<BlockReference> backlog = find_backlog(now, holder_client, chosen_links);
  progress.is_target_delayed = backlog.has_value();
  progress.target_height = std::max(height, backlog ? backlog->height : 0);

  const bool is_valid = summary_ && lookup_generation_ == index_.get_lookup_generation();
  if (is_valid && !are_deliveries_due && summary_->totals.header_log_end == totals.header_log_end &&
      (totals.waiting_count == 0 || summary_->totals.event_sequence == totals.event_sequence)) {
    const bool is_new_needed = summary_->new_pending_height > get_required_block(totals).height &&
                               summary_->new_pending_height >= totals.prune_height;
    progress.pending_height = summary_->pending_height > tip_height ? summary_->pending_height
                              : is_new_needed                       ? summary_->new_pending_height
                                                                    : 0;
  }
  if ((is_catching_up || backlog || totals.waiting_count > 0) &&
      (!is_valid || summary_->totals != totals || (backlog && backlog != checked_backlog_))) {
    start_summary(now, backlog);
  }
}

std::optional<BlockReference> TargetFinder::find_backlog(TimePoint now,
                                                         const HolderClient& holder_client,
                                                         const LinkSet& chosen_links) const {
  if (tracker_.get_count(BlockTracker::State::kDelayed) == 0) return std::nullopt;
  constexpr Duration kTimeout = ReadinessTracker::kCatchUpTimeout;
  const auto& records = tracker_.get_records();
  for (auto entry = records.rbegin();
       entry != records.rend() && entry->first.height > index_.get_tip().height + 1; ++entry) {
    const auto& [block, record] = *entry;
    if (tracker_.get_progress(block.block_id) != BlockProgress::kDelayed ||
        (record.stall_time && !record.has_data()) || tree_.find_node(block.block_id)->is_excluded) {
      continue;
    }
    LinkSet holders;
    for (const LinkId link_id : record.holders)
      holders.set(link_id, holder_client.get_tip_height(link_id) >= block.height);
    const bool is_followed = holders.any() && now - rise_time_ < kTimeout &&
                             growth_limiter_.get_delay(record.get_header().producer_key) < kTimeout;
    if (is_followed || 2 * (holders & chosen_links).count() > chosen_links.count()) return block;
  }
  return std::nullopt;
}

void TargetFinder::start_summary(TimePoint now, const std::optional<BlockReference>& backlog) {
  struct Result {
    TreeSummary summary;
    bool is_excluded = false;
    std::size_t row_count = 0;
  };
  const IndexTotals& totals = index_.get_totals();
  const auto delay_count = static_cast<std::int64_t>(
      (totals.waiting_count + (backlog ? checked_row_count_ : 0)) / kUnthrottledRowCount);
  if (now < summary_time_ + delay_count * kSummaryDelay || std::exchange(is_summary_running_, true))
    return;
  BlockId first_id{};
  std::optional<BlockReference> parent;
  if (backlog)
    parent = tree_.find_branch_parent(*backlog, get_required_block(totals).height, &first_id);
  const auto result = std::make_shared<Result>();
  const auto run = [=, header_count = initial_header_count_](BlockStore& store) {
    result->summary = read_tree_summary(store, totals, header_count);
    result->is_excluded = parent && is_branch_excluded(store, *parent, result->row_count);
  };
  const auto complete = [=, this, generation = index_.get_lookup_generation()](
                            TimePoint time, const StoreResult& store_result) {
    is_summary_running_ = false;
    summary_time_ = time;
    if (!store_result.is_success()) return;  // The next update repeats it.
    summary_ = std::move(result->summary);
    lookup_generation_ = generation;
    checked_backlog_ = backlog;
    checked_row_count_ = result->row_count;
    if (result->is_excluded && generation == index_.get_lookup_generation()) {
      tree_.exclude_branch(first_id);
      // Blocks between the two may have been saved meanwhile, and have left the tree's memory.
      tree_.exclude_branch(backlog->block_id);
    }
    handle_change_();
  };
  store_.submit_operation(JobKind::kReadBlock, (totals.waiting_count + 1) * sizeof(StoredBlock),
                          {run, complete});
}

std::multimap<PublicKey, BlockId> TargetFinder::list_gaps() const {
  std::multimap<PublicKey, BlockId> block_ids;
  if (!summary_) return block_ids;
  for (const auto& [block, gap] : summary_->gaps) {
    for (const PublicKey& key : gap.producer_keys) block_ids.emplace(key, block.block_id);
  }
  return block_ids;
}

std::set<BlockReference> TargetFinder::list_missing_parents() const {
  std::set<BlockReference> blocks = tree_.list_missing_parents();
  if (!summary_) return blocks;
  for (const auto& [block, gap] : summary_->gaps) {
    if (!gap.has_header && tree_.find_node(block.block_id) == nullptr) blocks.insert(block);
  }
  return blocks;
}

std::set<BlockReference> TargetFinder::list_untracked_gaps() const {
  std::set<BlockReference> blocks;
  if (!summary_) return blocks;
  for (const auto& [block, gap] : summary_->gaps) {
    if (gap.is_needed && !is_tracked(tracker_.get_progress(block.block_id)) &&
        !index_.is_held(block.block_id)) {
      blocks.insert(block);
    }
  }
  return blocks;
}

}  // namespace blockrelay
