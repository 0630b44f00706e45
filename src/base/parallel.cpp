#include "base/parallel.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <latch>
#include <mutex>
#include <utility>

#include "base/arithmetic.h"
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

/// The threads that join a caller. If a call has more threads than there are cores, each core has
/// its own. Rationale: without an idle core, Linux wakes them all on the caller's, and takes longer
/// to spread them than the call lasts (journal/thread-placement.md).
class HelperThreads {
 public:
  explicit HelperThreads(std::size_t helper_count) : core_indexes_(get_core_indexes()) {
    if (core_indexes_.size() > helper_count) {
      pools_.emplace_back("parallel", helper_count);
      return;
    }
    for (const std::size_t core_index : core_indexes_) {
      pools_.emplace_back("parallel", divide_rounding_up(helper_count, core_indexes_.size()),
                          core_index);
    }
  }

  /// Calls run_tasks on the helpers [begin, end), which start with the core after the caller's.
  void wake_helpers(std::size_t begin, std::size_t end, const std::function<void()>& run_tasks) {
    const std::size_t own_position =
        std::ranges::find(core_indexes_, static_cast<std::size_t>(sched_getcpu())) -
        core_indexes_.begin();
    for (std::size_t index = begin; index < end; ++index)
      pools_[(own_position + 1 + index) % pools_.size()].submit_task(run_tasks);
  }

 private:
  const std::vector<std::size_t> core_indexes_;
  std::deque<WorkerPool> pools_;
};

std::size_t get_max_thread_count() {
  static const std::size_t count = get_max_parallel_thread_count(get_core_count());
  return count;
}

HelperThreads& get_helper_threads() {
  // Never destroyed: its threads would end after OpenSSL's exit handler and leak their state.
  static auto* const helpers = new HelperThreads(get_max_thread_count() - 1);
  return *helpers;
}

/// At a limit of threads or memory, this does nothing, and the caller runs its tasks alone.
void try_waking_helpers(std::size_t begin, std::size_t end, const auto& shared_tasks) try {
  get_helper_threads().wake_helpers(begin, end, [shared_tasks] { shared_tasks->run_tasks(); });
} catch (const std::exception&) {
}

}  // namespace

std::size_t get_max_parallel_thread_count(std::size_t core_count) {
  return core_count == 1 ? 1 : std::min(kThreadsPerCore * core_count, kMaxThreadCount);
}

void run_in_parallel(std::size_t task_count, std::size_t byte_count,
                     const std::function<void(std::size_t)>& run_task) {
  const auto group = std::make_shared<TaskGroup>(task_count, run_task);
  const std::size_t thread_count =
      std::min({get_max_thread_count(), task_count, 1 + byte_count / kBytesPerThread});
  if (thread_count > 1) try_waking_helpers(0, thread_count - 1, group);
  group->run_tasks();
  group->unfinished.wait();
  if (group->exception) std::rethrow_exception(std::exchange(group->exception, nullptr));
}

/// Shared with the helpers, like a TaskGroup.
struct TaskQueue::State {
  void run_tasks() {
    std::unique_lock lock(mutex);
    while (!tasks.empty()) {
      const std::function<void()> task = std::move(tasks.front());
      tasks.pop_front();
      lock.unlock();
      task();
      lock.lock();
      if (--unfinished_count == 0) finished.notify_one();
    }
  }

  std::mutex mutex;
  std::condition_variable finished;
  std::deque<std::function<void()>> tasks;
  std::size_t added_count = 0, unfinished_count = 0;
};

void TaskQueue::add_task(std::function<void()> task) {
  if (get_max_thread_count() == 1) return task();
  if (!state_) state_ = std::make_shared<State>();
  {
    const std::lock_guard lock(state_->mutex);
    state_->tasks.push_back(std::move(task));
    ++state_->unfinished_count;
  }
  const std::size_t helper_index = state_->added_count++ % get_max_thread_count();
  try_waking_helpers(helper_index, helper_index + 1, state_);
}

void TaskQueue::finish_tasks() {
  if (!state_) return;
  state_->run_tasks();
  std::unique_lock lock(state_->mutex);
  state_->finished.wait(lock, [this] { return state_->unfinished_count == 0; });
}

}  // namespace blockrelay
