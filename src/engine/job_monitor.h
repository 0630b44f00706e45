// Notices the jobs that do not return, as on a frozen file system.
#pragma once

#include <list>
#include <memory>
#include <optional>

#include "base/jobs.h"

namespace blockrelay {

/// Passes each job to job_runner, and calls handle_completion after the job's own completion.
/// Neither runs once the monitor is destroyed, so no completion outlives the monitor's owner.
class JobMonitor final : public JobRunner {
 public:
  JobMonitor(JobRunner& job_runner, std::function<void(TimePoint now)> handle_completion)
      : job_runner_(job_runner), handle_completion_(std::move(handle_completion)) {}
  JobMonitor(const JobMonitor&) = delete;

  /// Has no effect if it throws.
  void submit_job(Job job) override;
  /// Call once per interval. The monitor reads no clock, so a paused process stalls no job.
  void add_elapsed_time(Duration interval) { elapsed_time_ += interval; }
  /// Returns the age of the oldest job that has exceeded its timeout, among those that use the disk
  /// or among the others.
  std::optional<Duration> find_stall_duration(bool uses_disk) const;

 private:
  struct PendingJob {
    bool uses_disk = false;
    /// The value of elapsed_time_ at its submission.
    Duration start_time;
    Duration timeout;
  };

  JobRunner& job_runner_;
  std::function<void(TimePoint now)> handle_completion_;
  /// Oldest first.
  std::list<PendingJob> jobs_;
  Duration elapsed_time_{};
  /// Tells a completion whether this object still exists.
  std::shared_ptr<JobMonitor*> self_ = std::make_shared<JobMonitor*>(this);
};

}  // namespace blockrelay
