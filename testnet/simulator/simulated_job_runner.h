// A node's cores and disk in virtual time.
#pragma once

#include <array>
#include <map>

#include "testnet/network/random.h"
#include "testnet/simulator/cost_table.h"

namespace blockrelay::testnet {

/// A job takes effect at the end of the time that cost_table.h gives it.
class SimulatedJobRunner final : public JobRunner {
 public:
  /// now references the clock of the node's network thread. Each completion is delayed by a random
  /// time of up to max_extra_delay, which reorders jobs.
  SimulatedJobRunner(const TimePoint& now, Duration max_extra_delay, std::uint64_t seed)
      : now_(now), max_extra_delay_(max_extra_delay), random_(seed) {}

  void submit_job(Job job) override;

  TimePoint get_next_completion_time() const {
    return jobs_.empty() ? kNoDeadline : jobs_.begin()->first;
  }
  /// Runs and completes the jobs whose time has elapsed.
  void complete_elapsed_jobs();
  /// Runs the unfinished jobs that write to the disk, without completing them.
  void run_pending_writes();

  Duration get_cpu_time() const { return cpu_time_; }

 private:
  /// Occupies the core that is idle first, and returns the end time.
  TimePoint reserve_core(TimePoint ready_time, Duration duration);

  const TimePoint& now_;
  Duration max_extra_delay_;
  Random random_;
  std::multimap<TimePoint, Job> jobs_;
  std::array<TimePoint, kNodeCoreCount> core_idle_times_{};
  TimePoint disk_idle_time_;
  Duration cpu_time_{};
};

}  // namespace blockrelay::testnet
