#include "base/parallel.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <latch>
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

  /// Starts with the cores that follow the caller's.
  void join_group(const std::shared_ptr<TaskGroup>& group, std::size_t helper_count) {
    const std::size_t own_position =
        std::ranges::find(core_indexes_, static_cast<std::size_t>(sched_getcpu())) -
        core_indexes_.begin();
    for (std::size_t index = 1; index <= helper_count; ++index)
      pools_[(own_position + index) % pools_.size()].submit_task([group] { group->run_tasks(); });
  }

 private:
  const std::vector<std::size_t> core_indexes_;
  std::deque<WorkerPool> pools_;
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
    if (thread_count > 1) {
      // Never destroyed: its threads would end after OpenSSL's exit handler and leak their state.
      static auto* const helpers = new HelperThreads(max_thread_count - 1);
      helpers->join_group(group, thread_count - 1);
    }
  } catch (const std::exception&) {
    // At a limit of threads or memory, the calling thread runs the tasks alone.
  }
  group->run_tasks();
  group->unfinished.wait();
  if (group->exception) std::rethrow_exception(std::exchange(group->exception, nullptr));
}

}  // namespace blockrelay
