#include "engine/save_pipeline.h"

#include <algorithm>

namespace blockrelay {
namespace {

/// Competing blocks overlap their fsync calls, yet reads still find a free thread.
constexpr std::size_t kMaxRunningWriteCount = 3;
/// A whole download window, so a catch-up drops no block. Two blocks of any size are accepted.
constexpr std::size_t kMaxUnsavedBytes = 192 << 20;
constexpr std::size_t kMinUnsavedCount = 2;
constexpr std::size_t kMaxUnsavedCount = 256;

}  // namespace

SavePipeline::SavePipeline(BlockIndex& index, StoreClient& store, Reporter& reporter,
                           SavedListener listener)
    : index_(index), store_(store), reporter_(reporter), listener_(std::move(listener)) {}

void SavePipeline::commit_due_deliveries() {
  if (index_.are_deliveries_due()) request_commit();
}

bool SavePipeline::has_capacity(const Header& header) const {
  return saves_.size() < kMinUnsavedCount ||
         (saves_.size() < kMaxUnsavedCount &&
          unsaved_bytes_ + header.get_list_bytes() <= kMaxUnsavedBytes);
}

void SavePipeline::save_block(BlockPtr block, BlockSummary summary, SaveCallback callback) {
  const auto [entry, is_new] = saves_.try_emplace(block->block_id, Save{block, std::move(summary)});
  if (callback) entry->second.callbacks.push_back(std::move(callback));
  if (!is_new) return;
  unsaved_bytes_ += block->header.get_list_bytes();
  write_queue_.push_back(block->block_id);
  start_writes();
}

void SavePipeline::retry_failed_saves() {
  if (!commit_error_.empty()) request_commit();
  for (auto& [block_id, save] : saves_) {
    if (save.stage != Stage::kWriteFailed) continue;
    save.stage = Stage::kQueued;
    write_queue_.push_back(block_id);
  }
  start_writes();
}

BlockPtr SavePipeline::find_unsaved_block(const BlockId& block_id) const {
  const auto entry = saves_.find(block_id);
  return entry == saves_.end() ? nullptr : entry->second.block;
}

std::string SavePipeline::get_storage_error() const {
  for (const auto& [block_id, save] : saves_) {
    if (!save.write_error.empty()) return save.write_error;
  }
  return commit_error_;
}

void SavePipeline::start_writes() {
  while (!write_queue_.empty() && running_write_count_ < kMaxRunningWriteCount) {
    const BlockId block_id = write_queue_.front();
    write_queue_.pop_front();
    Save& save = saves_.at(block_id);
    save.stage = Stage::kWriting;
    ++running_write_count_;
    store_.submit_operation(JobKind::kWriteBlock, save.block->header.get_list_bytes(),
                            {[block = save.block](BlockStore& store) { store.write_block(block); },
                             [this, block_id](TimePoint now, const StoreResult& result) {
                               --running_write_count_;
                               handle_write_result(now, block_id, result);
                               start_writes();
                             }});
  }
}

void SavePipeline::handle_write_result(TimePoint now, const BlockId& block_id,
                                       const StoreResult& result) {
  Save& save = saves_.at(block_id);
  if (!result.is_success()) {
    save.stage = Stage::kWriteFailed;
    save.write_error = result.error;
    reporter_.report_save_failure(now, result.error);
    run_callbacks(now, save, result.error);
  } else if (index_.contains_block(block_id)) {
    finish_save(now, block_id, /*is_repair=*/true);
  } else {
    save.stage = Stage::kWritten;
    save.summary.written_time = now;
    request_commit();
  }
}

void SavePipeline::request_commit() {
  if (std::exchange(is_commit_requested_, true)) return;
  store_.enqueue_update([this] { return create_commit(); });
}

StoreOperation SavePipeline::create_commit() {
  is_commit_requested_ = false;
  std::vector<BlockId> block_ids;
  std::vector<SignedHeader> headers;
  for (const auto& [block_id, save] : saves_) {
    if (save.stage != Stage::kWritten) continue;
    block_ids.push_back(block_id);
    headers.push_back(*save.block);
  }
  auto run = [commit = commit_, block_ids,
              request = CommitRequest(index_, headers)](BlockStore& store) {
    if (!is_plan_committed(store, commit->plan)) *commit = {block_ids, plan_commit(store, request)};
    const CommitPlan& plan = commit->plan;
    if (!plan.events.empty()) store.append_events(plan.events, plan.held_headers);
    commit->totals = store.get_totals();
  };
  auto complete = [this, block_ids](TimePoint now, const StoreResult& result) {
    commit_error_ = result.error;
    if (result.is_success()) return finish_commit(now);
    reporter_.report_save_failure(now, result.error);
    for (const BlockId& block_id : block_ids) run_callbacks(now, saves_.at(block_id), result.error);
  };
  return {std::move(run), std::move(complete)};
}

void SavePipeline::finish_commit(TimePoint now) {
  const auto [block_ids, plan, totals] = std::exchange(*commit_, {});
  index_.apply_commit(plan.events, totals, plan.are_deliveries_due);
  reporter_.report_events(now, plan.events);
  for (const BlockId& block_id : block_ids) {
    const bool is_repair =
        std::ranges::count(plan.held_headers, block_id, &SignedHeader::block_id) == 0;
    finish_save(now, block_id, is_repair);
  }
  // The repetition of a failed commit omits the blocks that were written since.
  const auto is_written = [](const auto& entry) { return entry.second.stage == Stage::kWritten; };
  if (plan.are_deliveries_due || std::ranges::any_of(saves_, is_written)) request_commit();
}

void SavePipeline::finish_save(TimePoint now, const BlockId& block_id, bool is_repair) {
  Save save = std::move(saves_.at(block_id));
  saves_.erase(block_id);
  unsaved_bytes_ -= save.block->header.get_list_bytes();
  index_.set_damaged(get_block_reference(*save.block), false);
  if (save.block->header.height < index_.get_prune_height()) {
    run_callbacks(now, save, "the block's height was pruned during the save");
    return;
  }
  listener_(now, save.block, is_repair);
  save.summary.held_time = now;
  if (!is_repair) reporter_.get_observer().handle_block_summary(save.summary);
  run_callbacks(now, save, {});
}

void SavePipeline::run_callbacks(TimePoint now, Save& save, const std::string& storage_error) {
  for (const SaveCallback& callback : std::exchange(save.callbacks, {})) {
    callback(now, storage_error);
  }
}

}  // namespace blockrelay
