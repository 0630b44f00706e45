#include "index/pool_log_scheduler.h"

#include <algorithm>

#include "block/list_segment.h"

namespace blockrelay {
namespace {

/// Applies until the first long write, which the log's own appends usually supply.
constexpr double kAssumedWriteRate = 125e6;
/// A block's early write overlaps its decoding by about this time. The gap prevents flapping.
constexpr Duration kActivationWriteTime = 100ms, kDeactivationWriteTime = 70ms;
/// A faster block file is not worth the second write.
constexpr Duration kMinDeferredWriteTime = 30ms;
/// A reference file has at least three pages.
constexpr std::size_t kMinReferencedListBytes = 32 << 10;
constexpr std::size_t kRecentBlockCount = 16;
/// One more block may start while these are not exceeded. They also bound the work of a restart.
constexpr std::size_t kMaxDeferredBytes = 384 << 20, kMaxDeferredCount = 64;

/// The disk time of a background job, which a save may have to wait for.
constexpr Duration kIdleJobDuration = 64ms, kImminentJobDuration = 12ms;
constexpr std::size_t kMinBackgroundJobBytes = 256 << 10, kMaxBackgroundJobBytes = 16 << 20;
constexpr std::size_t kMaxAppendBytes = 4 << 20;

// In calls of run_maintenance.
constexpr std::uint64_t kMaxBackoffTickCount = 64;
/// An inactive log is deleted after a minute.
constexpr std::uint64_t kLogRetentionTickCount = 120;
/// Two minutes for the ledger to mirror its pool again, and for the node to catch up.
constexpr std::uint64_t kRestoredLifetimeTickCount = 240;

double compute_write_time_s(const PoolLogStatus& status, std::uint64_t byte_count) {
  return static_cast<double>(byte_count) / status.write_rate.value_or(kAssumedWriteRate);
}

}  // namespace

PoolLogScheduler::PoolLogScheduler(StoreClient& store,
                                   std::function<SaveActivity()> get_save_activity,
                                   std::function<void()> handle_progress)
    : store_(store),
      log_(store.get_pool_log()),
      get_save_activity_(std::move(get_save_activity)),
      handle_progress_(std::move(handle_progress)) {}

bool PoolLogScheduler::permits_references(std::size_t list_bytes) {
  if (!is_active_ || list_bytes < kMinReferencedListBytes) return false;
  const PoolLogStatus status = log_->get_status();
  return status.log_bytes > 0 && status.deferred_count < kMaxDeferredCount &&
         status.deferred_bytes + finishing_bytes_ <= kMaxDeferredBytes &&
         (status.mode == PoolLogMode::kOn ||
          compute_write_time_s(status, list_bytes) >= to_seconds(kMinDeferredWriteTime));
}

std::shared_ptr<ReferenceQueue> PoolLogScheduler::create_reference_queue(double max_byte_share) {
  return std::make_shared<ReferenceQueue>(*this, log_->begin_reference_write(), max_byte_share);
}

void PoolLogScheduler::finish_reference_file(ReferenceQueue& queue, const BlockPtr& block,
                                             ReferenceQueue::FinishHandler handle_finish) {
  const std::size_t list_bytes = block->header.get_list_bytes();
  finishing_bytes_ += list_bytes;
  queue.finish_file(block, [this, list_bytes, handle_finish = std::move(handle_finish)](
                               TimePoint now, bool is_saved) {
    finishing_bytes_ -= list_bytes;
    handle_finish(now, is_saved);
  });
}

void PoolLogScheduler::submit_reference_job(JobKind kind, std::size_t byte_count,
                                            StoreOperation operation) {
  ++reference_job_count_;
  operation.complete = [this, complete = std::move(operation.complete)](TimePoint now,
                                                                        const StoreResult& result) {
    --reference_job_count_;
    complete(now, result);
    handle_progress_();
    start_background_job();
  };
  store_.submit_operation(kind, byte_count, std::move(operation));
}

void PoolLogScheduler::record_block(std::size_t list_bytes) {
  if (log_ == nullptr) return;
  if (recent_list_bytes_.size() == kRecentBlockCount) recent_list_bytes_.pop_front();
  recent_list_bytes_.push_back(list_bytes);
  added_bytes_at_save_ = log_->get_status().added_bytes;
}

void PoolLogScheduler::run_maintenance() {
  if (log_ == nullptr) return;
  ++tick_;
  const PoolLogStatus status = log_->get_status();
  update_activation(status);
  if (is_active_) last_active_tick_ = tick_;
  is_cleanup_requested_ = status.log_bytes > 0 || status.is_log_full || status.has_abandoned_writes;
  is_flush_requested_ = true;
  start_background_job();
}

void PoolLogScheduler::update_activation(const PoolLogStatus& status) {
  if (status.mode != PoolLogMode::kAuto) {
    is_active_ = status.mode == PoolLogMode::kOn;
    return;
  }
  std::uint64_t expected_bytes = status.added_bytes - added_bytes_at_save_;
  for (const std::uint64_t list_bytes : recent_list_bytes_)
    expected_bytes = std::max(expected_bytes, list_bytes);
  // The rest of a larger block is written while its later segments arrive.
  const double write_time_s =
      compute_write_time_s(status, std::min<std::uint64_t>(expected_bytes, kMaxWholeListBytes));
  is_active_ =
      write_time_s > to_seconds(is_active_ ? kDeactivationWriteTime : kActivationWriteTime);
}

void PoolLogScheduler::start_background_job() {
  if (log_ == nullptr || is_job_running_) return;
  const PoolLogStatus status = log_->get_status();
  if (status.restorable_bytes > 0) {
    restored_expiry_tick_ = tick_ + kRestoredLifetimeTickCount;
    return submit_background_job(JobKind::kReadBlock, status.restorable_bytes, nullptr,
                                 &PoolLog::restore_transactions);
  }
  if (restored_expiry_tick_ && tick_ >= *restored_expiry_tick_) {
    restored_expiry_tick_.reset();
    return submit_background_job(JobKind::kReadBlock, 0, nullptr,
                                 &PoolLog::remove_restored_transactions);
  }
  if (std::exchange(is_cleanup_requested_, false)) {
    const bool keeps_log =
        status.mode != PoolLogMode::kOff && tick_ < last_active_tick_ + kLogRetentionTickCount;
    return submit_background_job(JobKind::kReadBlock, 0, nullptr,
                                 [keeps_log](PoolLog& log) { log.remove_unused_files(keeps_log); });
  }
  if (status.next_deferred_bytes == 0 && !is_active_) return;
  const SaveActivity activity = get_save_activity_();
  if (activity != SaveActivity::kWriting && reference_job_count_ == 0)
    start_disk_write(status, activity);
}

void PoolLogScheduler::start_disk_write(const PoolLogStatus& status, SaveActivity activity) {
  const Duration duration =
      activity == SaveActivity::kIdle ? kIdleJobDuration : kImminentJobDuration;
  const std::size_t max_bytes =
      std::clamp(static_cast<std::size_t>(to_seconds(duration) / compute_write_time_s(status, 1)),
                 kMinBackgroundJobBytes, kMaxBackgroundJobBytes);
  if (status.next_deferred_bytes > 0 && tick_ >= deferred_backoff_.next_tick) {
    return submit_background_job(
        JobKind::kWriteBlock, std::min(max_bytes, status.next_deferred_bytes), &deferred_backoff_,
        [max_bytes](PoolLog& log) { log.write_deferred_part(max_bytes); });
  }
  if (!is_active_ || status.is_log_full || tick_ < append_backoff_.next_tick) return;
  const std::size_t full_bytes = std::min(max_bytes, kMaxAppendBytes);
  const std::size_t byte_count = std::min(full_bytes, log_->estimate_unlogged_bytes());
  if (byte_count < full_bytes && !(std::exchange(is_flush_requested_, false) && byte_count > 0))
    return;
  submit_background_job(JobKind::kWriteExtents, byte_count, &append_backoff_,
                        [byte_count](PoolLog& log) { log.append_transactions(byte_count); });
}

void PoolLogScheduler::submit_background_job(JobKind kind, std::size_t byte_count, Backoff* backoff,
                                             std::function<void(PoolLog&)> run) {
  is_job_running_ = true;
  // A failure loses nothing. If the disk keeps failing, the saves report it.
  const auto complete = [this, backoff](TimePoint, const StoreResult& result) {
    is_job_running_ = false;
    if (backoff != nullptr && !result.is_success()) {
      const bool is_repeated = tick_ < backoff->next_tick + kMaxBackoffTickCount;
      backoff->tick_count =
          is_repeated ? std::min(2 * backoff->tick_count, kMaxBackoffTickCount) : 1;
      backoff->next_tick = tick_ + backoff->tick_count;
    }
    start_background_job();
  };
  store_.submit_operation(
      kind, byte_count, {[log = log_, run = std::move(run)](BlockStore&) { run(*log); }, complete});
}

}  // namespace blockrelay
