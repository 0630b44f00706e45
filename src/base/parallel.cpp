#include "base/parallel.h"

#include <algorithm>
#include <atomic>
#include <latch>
#include <utility>

#include "base/cores.h"
#include "base/worker_pool.h"

namespace blockrelay {
namespace {

constexpr std::size_t kBytesPerThread = 4 << 20;
/// The nine strips of the erasure code take two rounds with five threads, as with eight. Further
/// threads add wake-ups, and compete for memory bandwidth.
constexpr std::size_t kMaxThreadCount = 5;
/// The scheduler divides a core among threads, so beside one busy ledger thread two threads get two
/// thirds of it instead of half (journal/busy-cores.md).
constexpr std::size_t kThreadsPerCore = 2;

/// Shared ownership lets a pool thread start after the caller has returned; it then finds no task.
struct TaskGroup {
  TaskGroup(std::size_t count, const std::function<void(std::size_t)>& function)
      : task_count(count), run_task(function), unfinished(static_cast<std::ptrdiff_t>(count)) {}

  void run_tasks() {
    for (std::size_t index = next_index++; index < task_count; index = next_index++) {
      try {
        run_task(index);
      } catch (...) {
        if (!has_failed.exchange(true)) exception = std::current_exception();
      }
      unfinished.count_down();
    }
  }

  const std::size_t task_count;
  const std::function<void(std::size_t)>& run_task;
  std::latch unfinished;
  std::atomic<std::size_t> next_index = 0;
  std::atomic<bool> has_failed = false;
  std::exception_ptr exception;
};

}  // namespace

std::size_t get_max_parallel_thread_count(std::size_t core_count) {
  return core_count == 1 ? 1 : std::min(kThreadsPerCore * core_count, kMaxThreadCount);
}

void run_in_parallel(std::size_t task_count, std::size_t byte_count,
                     const std::function<void(std::size_t)>& run_task) {
  static const std::size_t max_thread_count = get_max_parallel_thread_count(get_core_count());
  const auto group = std::make_shared<TaskGroup>(task_count, run_task);
  const std::size_t thread_count =
      std::min({max_thread_count, task_count, 1 + byte_count / kBytesPerThread});
  try {
    for (std::size_t index = 1; index < thread_count; ++index) {
      // Never destroyed: its threads would end after OpenSSL's exit handler and leak their state.
      static auto* const pool = new WorkerPool("parallel", max_thread_count - 1);
      pool->submit_task([group] { group->run_tasks(); });
    }
  } catch (const std::exception&) {
    // At a limit of threads or memory, the calling thread runs the tasks alone.
  }
  group->run_tasks();
  group->unfinished.wait();
  if (group->exception) std::rethrow_exception(std::exchange(group->exception, nullptr));
}

}  // namespace blockrelay
