#include "engine/orphan_checker.h"

namespace blockrelay {
namespace {

/// Bounds one job to about 20 ms.
constexpr std::size_t kScanEntryCount = 512;
/// Bounds the memory, and the queries that wait for one peer.
constexpr std::size_t kMaxParentCount = 256;
/// A shorter interval costs a message per link more often while no peer has a header.
constexpr Duration kPassInterval = 30s;
/// Bounds the rate of the passes that a series of orphans causes.
constexpr Duration kNewBlockPassDelay = 1s;
/// Bounds the delay that a silent peer or a long search adds to the answer to a rejection.
constexpr Duration kPassTimeout = 2s;

/// Returns true if the block has a waiting child, and is neither waiting itself nor decided.
bool is_missing_parent(BlockStore& store, const BlockId& block_id) {
  const std::optional<StoredBlock> entry = store.find_entry(block_id);
  if (entry &&
      (entry->state != BlockState::kHeld || entry->availability == Availability::kStored)) {
    return false;
  }
  return !store.find_waiting_children(block_id, 1).empty();
}

}  // namespace

void OrphanChecker::Scan::read_entries(BlockStore& store, const LogCursor& log_end) {
  std::erase_if(parents,
                [&](const auto& entry) { return !is_missing_parent(store, entry.first.block_id); });
  if (parents.size() >= kMaxParentCount && cursor != log_end) {
    if (std::ranges::count(parents, Status::kDue, [](const auto& entry) { return entry.second; }) >
        0)
      return;
    parents.clear();
    is_incomplete = true;
  }
  if (parents.empty() && !is_incomplete) first_cursor = cursor;
  const LogPage page = store.read_log(cursor, log_end, kScanEntryCount);
  for (const BlockReference& block : page.entries) {
    const std::optional<StoredBlock> entry = store.find_entry(block.block_id);
    if (entry && entry->state == BlockState::kHeld && is_missing_parent(store, entry->parent_id)) {
      parents.emplace(BlockReference{entry->height - 1, entry->parent_id}, Status::kDue);
    }
  }
  cursor = page.cursor;
}

void OrphanChecker::restart_pass() {
  // A prune may have turned a waiting block into a missing parent.
  if (scan_.is_incomplete || index_.get_prune_height() > 0) scan_ = {};
  for (auto& [parent, status] : scan_.parents) status = Scan::Status::kDue;
  is_pass_running_ = true;
  log_end_.reset();
  preceding_save_count_ = writer_.get_save_count();
  ++restart_count_;
}

void OrphanChecker::handle_waiting_block(TimePoint now) {
  next_pass_time_ = std::min(next_pass_time_, now + kNewBlockPassDelay);
}

void OrphanChecker::await_pass(TimePoint now, Callback callback) {
  callbacks_.emplace_back(now + kPassTimeout, std::move(callback));
}

void OrphanChecker::check_orphans(TimePoint now, const LinkSet& links) {
  const IndexTotals& totals = index_.get_totals();
  if ((links & ~std::exchange(previous_links_, links)).any()) next_pass_time_ = now;
  start_due_pass(now);
  if (!is_scan_running_ && !writer_.has_pending_save(preceding_save_count_)) {
    if (totals.waiting_count == 0) scan_ = {totals.log_end};
    if (totals.waiting_count == 0 || !has_had_rejections(index_)) is_pass_running_ = false;
    if (is_pass_running_) continue_pass(now, links);
  }
  if (is_scan_running_) {
    // AncestorSearch discards a search that is not polled, and keeps the result of one that is.
    for (const auto& [parent, status] : scan_.parents) {
      if (status == Scan::Status::kDue) search_.poll_search(now, parent, links, {});
    }
  }
  const bool is_finished = !is_pass_running_ && !refusals_.has_unsaved_gaps();
  while (!callbacks_.empty() && (is_finished || now >= callbacks_.front().first)) {
    const Callback callback = std::move(callbacks_.front().second);
    callbacks_.pop_front();
    callback(now);
  }
}

void OrphanChecker::start_due_pass(TimePoint now) {
  if (is_pass_running_) {
    // An interruption must not prevent the pass from reaching the remaining parents.
    const bool has_all_parents = log_end_ == scan_.cursor && !scan_.is_incomplete;
    if (now < next_pass_time_ || !has_all_parents) return;
  } else if (now < next_pass_time_ && !has_inherited_searches_) {
    return;
  }
  if (scan_.is_incomplete) scan_ = {scan_.first_cursor};
  for (auto& [parent, status] : scan_.parents) {
    if (status == Scan::Status::kUnavailable) status = Scan::Status::kDue;
  }
  has_inherited_searches_ = std::exchange(is_pass_running_, true);
  log_end_.reset();
  next_pass_time_ = now + kPassInterval;
}

void OrphanChecker::continue_pass(TimePoint now, const LinkSet& links) {
  if (!log_end_ || (scan_.cursor != *log_end_ && scan_.parents.size() < kMaxParentCount))
    return start_scan();
  bool is_searching = false;
  for (auto& [parent, status] : scan_.parents) {
    if (status != Scan::Status::kDue) continue;
    const auto result = search_.poll_search(now, parent, links, /*min_query_duration=*/{});
    is_searching |= !result;
    if (!result) continue;
    const bool is_unavailable = result->outcome == AncestorSearch::Result::Outcome::kUnavailable;
    status = is_unavailable ? Scan::Status::kUnavailable : Scan::Status::kFinished;
    if (result->refusal) refusals_.add_refused_gap(now, *result->refusal);
    if (result->upper_refusal) refusals_.add_refused_gap(now, *result->upper_refusal);
  }
  if (is_searching) return;
  if (scan_.cursor != *log_end_) return start_scan();
  is_pass_running_ = false;
}

void OrphanChecker::start_scan() {
  is_scan_running_ = true;
  const LogCursor log_end = log_end_.value_or(index_.get_totals().log_end);
  const auto scan = std::make_shared<Scan>(scan_);
  const auto complete = [this, scan, log_end, restart_count = restart_count_](
                            TimePoint, const StoreResult& result) {
    is_scan_running_ = false;
    if (!result.is_success()) return;
    if (restart_count == restart_count_) {
      scan_ = std::move(*scan);
      log_end_ = log_end;
    }
    push_action(AdvancedSearch());
  };
  store_.submit_operation(
      JobKind::kReadBlock, kScanEntryCount * sizeof(StoredBlock),
      {[scan, log_end](BlockStore& store) { scan->read_entries(store, log_end); }, complete});
}

}  // namespace blockrelay
