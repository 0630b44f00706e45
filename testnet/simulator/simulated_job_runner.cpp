#include "testnet/simulator/simulated_job_runner.h"

#include <algorithm>
#include <cmath>

namespace blockrelay::testnet {
namespace {

/// As in run_in_parallel.
constexpr std::size_t kBytesPerExtraThread = 4 << 20;

Duration compute_cost(double fixed_ms, double ms_per_mb, std::size_t byte_count) {
  return from_seconds((fixed_ms + ms_per_mb * static_cast<double>(byte_count) / 1e6) / 1e3);
}

}  // namespace

void SimulatedJobRunner::submit_job(Job job) {
  const JobCost cost = get_job_cost(job.kind);
  const TimePoint serial_end_time =
      reserve_core(now_, compute_cost(cost.fixed_ms, cost.serial_ms_per_mb, job.byte_count));
  TimePoint end_time = serial_end_time;
  if (cost.parallel_ms_per_mb > 0) {
    const std::size_t thread_count =
        std::min(kNodeCoreCount, 1 + job.byte_count / kBytesPerExtraThread);
    const Duration share = compute_cost(0, cost.parallel_ms_per_mb, job.byte_count / thread_count);
    for (std::size_t thread = 0; thread < thread_count; ++thread) {
      end_time = std::max(end_time, reserve_core(serial_end_time, share));
    }
  }
  if (cost.disk_fixed_ms > 0) {
    disk_idle_time_ = std::max(disk_idle_time_, end_time) +
                      compute_cost(cost.disk_fixed_ms, cost.disk_ms_per_mb, job.byte_count);
    end_time = disk_idle_time_;
  }
  // The exponent makes long delays rare.
  end_time += from_seconds(to_seconds(max_extra_delay_) * std::pow(random_.draw_fraction(), 4));
  jobs_.emplace(end_time, std::move(job));
}

void SimulatedJobRunner::complete_elapsed_jobs() {
  while (get_next_completion_time() <= now_) {
    const Job job = std::move(jobs_.extract(jobs_.begin()).mapped());
    if (job.run) job.run();
    if (job.complete) job.complete(now_);
  }
}

void SimulatedJobRunner::run_pending_writes() {
  for (const auto& [end_time, job] : jobs_) {
    if (job.kind == JobKind::kWriteBlock || job.kind == JobKind::kWriteExtents ||
        job.kind == JobKind::kUpdateIndex) {
      job.run();
    }
  }
}

TimePoint SimulatedJobRunner::reserve_core(TimePoint ready_time, Duration duration) {
  TimePoint& idle_time = *std::ranges::min_element(core_idle_times_);
  idle_time = std::max(idle_time, ready_time) + duration;
  cpu_time_ += duration;
  return idle_time;
}

}  // namespace blockrelay::testnet
