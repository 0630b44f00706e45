#include "testnet/simulator/simulated_job_runner.h"

#include <algorithm>
#include <cmath>

#include "base/parallel.h"

namespace blockrelay::testnet {
namespace {

/// As in run_in_parallel.
constexpr std::size_t kBytesPerExtraThread = 4 << 20;

double compute_cost_s(double fixed_ms, double ms_per_mb, std::size_t byte_count) {
  return (fixed_ms + ms_per_mb * static_cast<double>(byte_count) / 1e6) / 1e3;
}

bool is_write_job(JobKind kind) {
  return kind == JobKind::kWriteBlock || kind == JobKind::kWriteExtents;
}

enum PoolIndex { kComputePool, kWritePool, kIndexPool, kReadPool, kPoolUpdatePool };

PoolIndex select_pool(JobKind kind) {
  if (is_write_job(kind) || kind == JobKind::kFindReferences) return kWritePool;
  if (kind == JobKind::kUpdateIndex) return kIndexPool;
  return kind == JobKind::kReadBlock ? kReadPool : kComputePool;
}

}  // namespace

SimulatedJobRunner::SimulatedJobRunner(const TimePoint& now, const SimulatedMachine& machine,
                                       Duration max_extra_delay, std::uint64_t seed)
    : now_(now),
      machine_(machine),
      max_extra_delay_(max_extra_delay),
      random_(seed),
      pools_{{{std::clamp<std::size_t>(machine.core_count, 3, 4)}, {3}, {1}, {2}, {1}}} {
  assign_threads();
}

void SimulatedJobRunner::submit_job(Job job) {
  const JobCost cost = machine_.get_costs().get_job_cost(job.kind);
  submit_job(std::move(job), cost);
}

void SimulatedJobRunner::submit_job(Job job, const JobCost& cost) {
  const PoolIndex pool_index = select_pool(job.kind);
  queue_job(std::move(job), cost, pool_index);
}

void SimulatedJobRunner::submit_pool_update(std::size_t byte_count,
                                            std::function<void(TimePoint)> complete) {
  queue_job(
      {.kind = JobKind::kHashBlock, .byte_count = byte_count, .complete = std::move(complete)},
      machine_.get_costs().pool_update, kPoolUpdatePool);
}

void SimulatedJobRunner::queue_job(Job job, const JobCost& cost, std::size_t pool_index) {
  advance_to_now();
  const double serial_s = compute_cost_s(cost.fixed_ms, cost.serial_ms_per_mb, job.byte_count);
  // The exponent makes long delays rare.
  const Duration extra_delay =
      from_seconds(to_seconds(max_extra_delay_) * std::pow(random_.draw_fraction(), 4));
  pools_[pool_index].queue.push_back(
      {std::move(job), cost, pool_index, extra_delay, Part::kSerial, serial_s});
  assign_threads();
}

TimePoint SimulatedJobRunner::get_next_event_time() const {
  TimePoint time = finished_jobs_.empty() ? kNoDeadline : finished_jobs_.begin()->first;
  for (const Task& task : running_tasks_) time = std::min(time, find_part_end_time(task, false));
  return time;
}

void SimulatedJobRunner::complete_elapsed_jobs() {
  advance_to_now();
  while (!finished_jobs_.empty() && finished_jobs_.begin()->first <= now_) {
    const Job job = std::move(finished_jobs_.extract(finished_jobs_.begin()).mapped());
    if (job.run) job.run();
    if (job.complete) job.complete(now_);
  }
}

void SimulatedJobRunner::run_pending_writes() {
  const auto run_write = [](const Job& job) {
    if (is_write_job(job.kind) || job.kind == JobKind::kUpdateIndex) job.run();
  };
  for (const auto& [end_time, job] : finished_jobs_) run_write(job);
  for (const Task& task : running_tasks_) run_write(task.job);
}

void SimulatedJobRunner::set_network_thread_running(bool is_running) {
  advance_to_now();
  is_network_thread_running_ = is_running;
}

NodeUsage SimulatedJobRunner::get_usage() const {
  NodeUsage usage = usage_;
  usage.disk_s -= std::max(0.0, to_seconds(disk_idle_time_ - update_time_));
  return usage;
}

TimePoint SimulatedJobRunner::find_part_end_time(const Task& task,
                                                 bool is_network_thread_running) const {
  if (task.part == Part::kDisk) return task.disk_end_time;
  const double rate = task.thread_count * shares_[is_network_thread_running].worker;
  return update_time_ + from_seconds(task.remaining_s / rate);
}

void SimulatedJobRunner::advance_to_now() {
  while (!running_tasks_.empty()) {
    const auto get_end_time = [&](const Task& task) {
      return find_part_end_time(task, is_network_thread_running_);
    };
    const auto first_task = std::ranges::min_element(running_tasks_, {}, get_end_time);
    const TimePoint end_time = get_end_time(*first_task);
    const TimePoint time = std::min(end_time, now_);
    const double elapsed_s = to_seconds(time - std::exchange(update_time_, time));
    const double share = shares_[is_network_thread_running_].worker;
    for (Task& task : running_tasks_) {
      const double work_s = std::min(task.remaining_s, task.thread_count * elapsed_s * share);
      task.remaining_s -= work_s;
      usage_.cpu_s += work_s;
      usage_.core_wait_s += work_s / share - work_s;
    }
    if (end_time > now_) return;
    if (!start_next_part(*first_task)) {
      ++pools_[first_task->pool_index].idle_thread_count;
      finished_jobs_.emplace(time + first_task->extra_delay, std::move(first_task->job));
      running_tasks_.erase(first_task);
    }
    assign_threads();
  }
  update_time_ = now_;
}

bool SimulatedJobRunner::start_next_part(Task& task) {
  const JobCost& cost = task.cost;
  const std::size_t byte_count = task.job.byte_count;
  if (task.part == Part::kSerial && cost.parallel_ms_per_mb > 0) {
    const bool is_resident = byte_count <= std::max(kMaxPrefaultedJobBytes, recycled_bytes_);
    task.part = Part::kParallel;
    task.remaining_s = compute_cost_s(0, cost.parallel_ms_per_mb, byte_count) +
                       compute_cost_s(0, cost.page_fault_ms_per_mb,
                                      is_resident ? 0 : byte_count - recycled_bytes_);
    return true;
  }
  if (task.part == Part::kDisk || cost.disk_fixed_ms == 0) return false;
  const double disk_ms_per_mb = cost.disk_write_equivalent * 1e9 / machine_.disk_write_rate;
  task.part = Part::kDisk;
  const double disk_s = compute_cost_s(cost.disk_fixed_ms, disk_ms_per_mb, byte_count);
  usage_.disk_s += disk_s;
  task.disk_end_time = disk_idle_time_ =
      std::max(disk_idle_time_, update_time_) + from_seconds(disk_s);
  return true;
}

void SimulatedJobRunner::assign_threads() {
  for (ThreadPool& pool : pools_) {
    for (; pool.idle_thread_count > 0 && !pool.queue.empty(); --pool.idle_thread_count) {
      running_tasks_.splice(running_tasks_.end(), pool.queue, pool.queue.begin());
    }
  }
  RunnableThreads threads{.busy_count = machine_.busy_thread_count};
  std::size_t idle_helper_count = get_max_parallel_thread_count(machine_.core_count) - 1;
  for (Task& task : running_tasks_) {
    const std::size_t helper_count =
        task.part == Part::kParallel
            ? std::min(idle_helper_count, task.job.byte_count / kBytesPerExtraThread)
            : 0;
    idle_helper_count -= helper_count;
    task.thread_count = task.part == Part::kDisk ? 0 : 1 + helper_count;
    threads.worker_count += task.thread_count;
  }
  for (const bool has_network_thread : {false, true}) {
    threads.has_network_thread = has_network_thread;
    shares_[has_network_thread] = compute_core_shares(machine_.core_count, threads, kWorkerWeight);
  }
}

}  // namespace blockrelay::testnet
