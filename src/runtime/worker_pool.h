// Threads that run blocking work below the network thread's priority.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <thread>
#include <vector>

namespace blockrelay {

/// Starts a thread only when a task finds none idle. Thread safety: any thread may submit.
class WorkerPool {
 public:
  WorkerPool(const char* thread_name, std::size_t max_thread_count)
      : thread_name_(thread_name), max_thread_count_(max_thread_count) {}
  ~WorkerPool() { stop_workers(); }

  /// Tasks start in order of submission. task must not throw.
  void submit_task(std::function<void()> task);
  /// Waits for the running tasks. No further task starts.
  void stop_workers();

 private:
  void run_worker();

  const char* thread_name_;
  std::size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::function<void()>> tasks_;
  std::vector<std::thread> threads_;
  std::size_t running_task_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace blockrelay
