// Threads that run blocking work for the network thread.
#pragma once

#include <functional>
#include <memory>
#include <optional>

namespace blockrelay {

/// All threads start with the pool, so that a later limit of threads or memory cannot fail a task.
/// Thread safety: any thread may submit.
class WorkerPool {
 public:
  /// Throws std::system_error if a thread cannot start. With core_index, the threads run only on
  /// that core.
  WorkerPool(const char* thread_name, std::size_t thread_count,
             std::optional<std::size_t> core_index = {});
  ~WorkerPool();

  /// Tasks start in order of submission. task must not throw.
  void submit_task(std::function<void()> task);
  /// Waits for the running tasks. No further task starts.
  void stop_workers();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace blockrelay
