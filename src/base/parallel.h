// Data parallelism inside one job.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>

namespace blockrelay {

/// Returns the most threads that one call of run_in_parallel uses on core_count cores.
std::size_t get_max_parallel_thread_count(std::size_t core_count);

/// Calls run_task for each index in [0, task_count) and returns when all calls have returned.
/// byte_count is the size of the whole input: the caller's thread is joined by one more thread for
/// each 4 MiB, up to the limit above. Rethrows the first exception.
void run_in_parallel(std::size_t task_count, std::size_t byte_count,
                     const std::function<void(std::size_t task_index)>& run_task);

/// Runs tasks on the threads of run_in_parallel while the caller prepares further ones. Rationale:
/// on busy cores, each call of run_in_parallel ends with a wait for a preempted thread.
/// Destruction finishes the tasks. Thread safety: one caller at a time.
class TaskQueue {
 public:
  TaskQueue() = default;
  TaskQueue(const TaskQueue&) = delete;
  ~TaskQueue() { finish_tasks(); }

  /// task must not throw. On one core it runs at once, and at a limit of threads in finish_tasks.
  void add_task(std::function<void()> task);
  /// Runs the tasks that have not started, and waits for the others.
  void finish_tasks();

 private:
  struct State;
  /// Null until the first task.
  std::shared_ptr<State> state_;
};

}  // namespace blockrelay
