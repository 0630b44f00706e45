// Decides when the node uses its pool log, and runs the log's work while the disk is otherwise
// idle.
#pragma once

#include "index/reference_queue.h"

namespace blockrelay {

/// What the saves need of the disk.
enum class SaveActivity {
  kIdle,
  /// A block is arriving, so a write may start at any time.
  kImminent,
  kWriting,
};

/// - In PoolLogMode::kAuto, the log is active while the recent blocks, or the pool's growth since
///   the latest one, would wait for their block files. Rationale: it doubles the disk's writes.
/// - A deferred block file precedes the log's appends, and neither starts during a save. Each runs
///   in short jobs, one at a time. A disk that cannot keep up therefore stops logging first.
/// - A block is refused references while the deferred blocks exceed a limit, which bounds memory.
class PoolLogScheduler {
 public:
  /// handle_progress is called after each job of a ReferenceQueue.
  PoolLogScheduler(StoreClient& store, std::function<SaveActivity()> get_save_activity,
                   std::function<void()> handle_progress);

  /// Returns whether a list of that size may be saved by references now.
  bool permits_references(std::size_t list_bytes);
  /// The arguments are those of ReferenceQueue.
  std::shared_ptr<ReferenceQueue> create_reference_queue(double max_byte_share);
  /// Calls queue.finish_file, and counts the block as deferred meanwhile.
  void finish_reference_file(ReferenceQueue& queue, const BlockPtr& block,
                             ReferenceQueue::FinishHandler handle_finish);
  /// For ReferenceQueue.
  void submit_reference_job(JobKind kind, std::size_t byte_count, StoreOperation operation);

  /// Call when a save starts.
  void record_block(std::size_t list_bytes);
  /// Call every 0.5 s.
  void run_maintenance();
  /// Call whenever the SaveActivity may have fallen.
  void start_background_job();

  bool is_active() const { return is_active_; }

 private:
  /// Spaces the attempts of a failing operation.
  struct Backoff {
    std::uint64_t next_tick = 0;
    std::uint64_t tick_count = 1;
  };

  void update_activation(const PoolLogStatus& status);
  void start_disk_write(const PoolLogStatus& status, SaveActivity activity);
  void submit_background_job(JobKind kind, std::size_t byte_count, Backoff* backoff,
                             std::function<void(PoolLog&)> run);

  StoreClient& store_;
  /// Null if the store has none.
  PoolLog* const log_;
  std::function<SaveActivity()> get_save_activity_;
  std::function<void()> handle_progress_;

  bool is_active_ = false;
  /// The list sizes of the latest saves, and PoolLogStatus::added_bytes at the last one.
  std::deque<std::size_t> recent_list_bytes_;
  std::uint64_t added_bytes_at_save_ = 0;

  std::uint64_t tick_ = 0;
  std::uint64_t last_active_tick_ = 0;
  std::optional<std::uint64_t> restored_expiry_tick_;
  Backoff deferred_backoff_, append_backoff_;
  bool is_flush_requested_ = false;
  bool is_cleanup_requested_ = false;
  bool is_job_running_ = false;
  std::size_t reference_job_count_ = 0;
  std::size_t finishing_bytes_ = 0;
};

}  // namespace blockrelay
