#include "runtime/threaded_job_runner.h"

#include <algorithm>

#include "base/cores.h"

namespace blockrelay {

ThreadedJobRunner::ThreadedJobRunner(EventLoop& event_loop)
    : event_loop_(event_loop),
      // At least three, so that a short job need not wait for two competing blocks' long ones.
      compute_pool_("compute", std::clamp<std::size_t>(get_core_count(), 3, 8)) {}

void ThreadedJobRunner::submit_job(Job job) {
  WorkerPool& pool = select_pool(job.kind);
  pool.submit_task([this, job = std::move(job)]() mutable {
    // Destroys the captures of run here, because releasing a large buffer is slow.
    if (job.run) std::exchange(job.run, nullptr)();
    if (!job.complete) return;
    event_loop_.post_task(
        [complete = std::move(job.complete)] { complete(std::chrono::steady_clock::now()); });
  });
}

void ThreadedJobRunner::stop_workers() {
  for (WorkerPool* pool : {&compute_pool_, &write_pool_, &read_pool_}) pool->stop_workers();
}

WorkerPool& ThreadedJobRunner::select_pool(JobKind kind) {
  if (kind == JobKind::kWriteBlock || kind == JobKind::kUpdateIndex) return write_pool_;
  return kind == JobKind::kReadBlock ? read_pool_ : compute_pool_;
}

}  // namespace blockrelay
