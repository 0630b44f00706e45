// Runs the engine's jobs on worker threads.
#pragma once

#include <atomic>
#include <shared_mutex>

#include "base/jobs.h"
#include "base/worker_pool.h"
#include "runtime/event_loop.h"

namespace blockrelay {

/// Computation, block writes, index updates and reads have separate threads, so that a slow disk
/// delays no decoding, and serving old blocks delays no save. A std::bad_alloc that leaves a job
/// is rethrown on the event loop thread instead of running the job's completion.
class ThreadedJobRunner final : public JobRunner {
 public:
  /// event_loop runs the completions, and must outlive this object.
  explicit ThreadedJobRunner(EventLoop& event_loop);

  void submit_job(Job job) override;
  /// Waits for the running jobs, and discards the queued jobs and every pending completion.
  /// Thread safety: event loop thread only.
  void cancel_jobs();
  /// Waits for the running jobs. No further job starts.
  void stop_workers();

 private:
  void run_job(Job& job, std::uint64_t cancellation_count);
  WorkerPool& select_pool(JobKind kind);

  EventLoop& event_loop_;
  /// A running job holds a shared lock.
  std::shared_mutex running_mutex_;
  std::atomic<std::uint64_t> cancellation_count_ = 0;
  WorkerPool compute_pool_;
  WorkerPool write_pool_{"write", 3};
  WorkerPool index_pool_{"index", 1};
  WorkerPool read_pool_{"read", 2};
};

}  // namespace blockrelay
