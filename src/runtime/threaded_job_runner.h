// Runs the engine's jobs on worker threads.
#pragma once

#include "base/jobs.h"
#include "runtime/event_loop.h"
#include "runtime/worker_pool.h"

namespace blockrelay {

/// Computation, writes and reads have separate threads, so that a slow disk delays no decoding, and
/// serving old blocks delays no save.
class ThreadedJobRunner final : public JobRunner {
 public:
  /// event_loop runs the completions, and must outlive this object.
  explicit ThreadedJobRunner(EventLoop& event_loop);

  void submit_job(Job job) override;
  /// Waits for the running jobs. No further job starts.
  void stop_workers();

 private:
  WorkerPool& select_pool(JobKind kind);

  EventLoop& event_loop_;
  WorkerPool compute_pool_;
  WorkerPool write_pool_{"write", 4};
  WorkerPool read_pool_{"read", 2};
};

}  // namespace blockrelay
