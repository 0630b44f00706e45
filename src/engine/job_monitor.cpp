#include "engine/job_monitor.h"

namespace blockrelay {
namespace {

// A job is stalled after the timeout plus the time for its bytes at this rate. A shorter time
// reports a frozen disk sooner, and makes a node with a busy disk unready more often.
constexpr Duration kJobTimeout = 10s;
constexpr double kMinJobBytesPerSecond = 20e6;

bool is_disk_job(JobKind kind) {
  return kind == JobKind::kWriteBlock || kind == JobKind::kWriteExtents ||
         kind == JobKind::kReadBlock || kind == JobKind::kUpdateIndex;
}

}  // namespace

void JobMonitor::submit_job(Job job) {
  const Duration timeout =
      kJobTimeout + from_seconds(static_cast<double>(job.byte_count) / kMinJobBytesPerSecond);
  std::list<PendingJob> new_jobs{{is_disk_job(job.kind), elapsed_time_, timeout}};
  job.complete = [this, self = std::weak_ptr(self_), entry = new_jobs.begin(),
                  complete = std::move(job.complete)](TimePoint now) {
    if (self.expired()) return;
    jobs_.erase(entry);
    if (complete) complete(now);
    handle_completion_(now);
  };
  job_runner_.submit_job(std::move(job));
  jobs_.splice(jobs_.end(), new_jobs);
}

std::optional<Duration> JobMonitor::find_stall_duration(bool uses_disk) const {
  for (const PendingJob& job : jobs_) {
    const Duration age = elapsed_time_ - job.start_time;
    if (job.uses_disk == uses_disk && age > job.timeout) return age;
  }
  return std::nullopt;
}

}  // namespace blockrelay
