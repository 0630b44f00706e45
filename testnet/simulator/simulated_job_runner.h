// A node's worker threads, cores and disk in virtual time.
#pragma once

#include <array>
#include <list>
#include <map>

#include "testnet/network/random.h"
#include "testnet/report/observations.h"
#include "testnet/simulator/core_shares.h"
#include "testnet/simulator/simulated_machine.h"

namespace blockrelay::testnet {

/// A job waits for a thread of its pool as in ThreadedJobRunner, and takes effect at the end of the
/// work that cost_table.h gives it. The running jobs share the cores with the network thread and
/// the machine's busy threads.
class SimulatedJobRunner final : public JobRunner {
 public:
  /// now references the clock of the node's network thread. Each completion is delayed by a random
  /// time of up to max_extra_delay, which reorders jobs.
  SimulatedJobRunner(const TimePoint& now, const SimulatedMachine& machine,
                     Duration max_extra_delay, std::uint64_t seed);

  void submit_job(Job job) override;
  /// Charges cost instead of that of job.kind.
  void submit_job(Job job, const JobCost& cost);
  /// Charges the work of an API thread, and then calls complete like a job's completion.
  void submit_pool_update(std::size_t byte_count, std::function<void(TimePoint)> complete);

  /// Returns when a job ends or starts its next part, if the network thread is idle until then.
  TimePoint get_next_event_time() const;
  /// Runs and completes the jobs whose time has elapsed.
  void complete_elapsed_jobs();
  /// Runs the unfinished jobs that write to the disk, without completing them.
  void run_pending_writes();

  /// Later jobs reuse the buffers of a block of this size, without page faults.
  void recycle_buffers(std::size_t list_bytes) {
    recycled_bytes_ = std::max(recycled_bytes_, list_bytes);
  }

  /// Applies from now on.
  void set_network_thread_running(bool is_running);
  /// Returns the fraction of a core that the network thread gets while it runs.
  double get_network_thread_share() const { return shares_[true].network_thread; }

  /// Covers the time until the latest call of another method.
  NodeUsage get_usage() const;

 private:
  enum class Part { kSerial, kParallel, kDisk };

  struct Task {
    Job job;
    JobCost cost;
    std::size_t pool_index = 0;
    Duration extra_delay;
    Part part = Part::kSerial;
    /// The CPU time that the current part still needs, and the threads that provide it.
    double remaining_s = 0;
    std::size_t thread_count = 0;
    TimePoint disk_end_time = kNoDeadline;
  };

  struct ThreadPool {
    std::size_t idle_thread_count = 0;
    std::list<Task> queue;
  };

  void queue_job(Job job, const JobCost& cost, std::size_t pool_index);
  TimePoint find_part_end_time(const Task& task, bool is_network_thread_running) const;
  void advance_to_now();
  /// Returns false if the task has no further part.
  bool start_next_part(Task& task);
  /// Starts queued jobs, and divides the cores among the running ones.
  void assign_threads();

  const TimePoint& now_;
  SimulatedMachine machine_;
  Duration max_extra_delay_;
  Random random_;
  /// Computation, writes, index updates, reads and pool updates.
  std::array<ThreadPool, 5> pools_;
  std::list<Task> running_tasks_;
  std::multimap<TimePoint, Job> finished_jobs_;
  /// Task::remaining_s refers to this time.
  TimePoint update_time_;
  bool is_network_thread_running_ = false;
  /// Indexed by whether the network thread runs.
  std::array<CoreShares, 2> shares_;
  TimePoint disk_idle_time_;
  std::size_t recycled_bytes_ = 0;
  /// disk_s includes the time until disk_idle_time_.
  NodeUsage usage_;
};

}  // namespace blockrelay::testnet
