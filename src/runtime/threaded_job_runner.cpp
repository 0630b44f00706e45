#include "runtime/threaded_job_runner.h"

#include <algorithm>

#include "base/cores.h"

namespace blockrelay {

ThreadedJobRunner::ThreadedJobRunner(EventLoop& event_loop)
    : event_loop_(event_loop),
      // At least three, so that a short job need not wait for two competing blocks' long ones.
      // run_in_parallel uses any further cores.
      compute_pool_("compute", std::clamp<std::size_t>(get_core_count(), 3, 4)) {}

void ThreadedJobRunner::submit_job(Job job) {
  WorkerPool& pool = select_pool(job.kind);
  pool.submit_task([this, job = std::move(job), count = cancellation_count_.load()]() mutable {
    run_job(job, count);
  });
}

void ThreadedJobRunner::run_job(Job& job, std::uint64_t cancellation_count) {
  const std::shared_lock lock(running_mutex_);
  if (cancellation_count != cancellation_count_) return;
  try {
    // Destroys the captures of run here, because releasing a large buffer is slow.
    if (job.run) std::exchange(job.run, nullptr)();
    if (!job.complete) return;
    event_loop_.post_task([this, cancellation_count, complete = std::move(job.complete)] {
      if (cancellation_count == cancellation_count_) complete(std::chrono::steady_clock::now());
    });
  } catch (const std::bad_alloc&) {
    event_loop_.report_allocation_failure();
  }
}

void ThreadedJobRunner::cancel_jobs() {
  ++cancellation_count_;
  const std::lock_guard lock(running_mutex_);
}

void ThreadedJobRunner::stop_workers() {
  for (WorkerPool* pool : {&compute_pool_, &write_pool_, &index_pool_, &read_pool_})
    pool->stop_workers();
}

WorkerPool& ThreadedJobRunner::select_pool(JobKind kind) {
  if (kind == JobKind::kWriteBlock || kind == JobKind::kWriteExtents) return write_pool_;
  // A verified block starts long encoding jobs, which must not delay its save.
  if (kind == JobKind::kFindReferences) return write_pool_;
  if (kind == JobKind::kUpdateIndex) return index_pool_;
  return kind == JobKind::kReadBlock ? read_pool_ : compute_pool_;
}

}  // namespace blockrelay
