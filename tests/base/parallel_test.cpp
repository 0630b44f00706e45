#include "base/parallel.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <latch>
#include <set>

#include "base/cores.h"

namespace blockrelay {
namespace {

/// Returns the cores to which a thread of a call with four tasks is bound.
std::set<std::size_t> list_bound_cores() {
  std::array<std::vector<std::size_t>, 4> masks;
  std::latch started(masks.size());
  run_in_parallel(masks.size(), /*byte_count=*/1 << 30, [&](std::size_t index) {
    started.arrive_and_wait();
    masks[index] = get_core_indexes();
  });
  std::set<std::size_t> core_indexes;
  for (const std::vector<std::size_t>& mask : masks) {
    if (mask.size() == 1) core_indexes.insert(mask[0]);
  }
  return core_indexes;
}

// A new process is necessary, because the helper threads start once.
TEST(RunInParallel, HasAHelperOnEachOfTwoCores) {
  if (get_core_count() < 2) GTEST_SKIP() << "needs two cores";
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const std::vector<std::size_t> core_indexes = get_core_indexes();
  cpu_set_t mask{};
  CPU_SET(core_indexes[0], &mask);
  CPU_SET(core_indexes[1], &mask);
  const auto count_bound_cores = [&] {
    return sched_setaffinity(0, sizeof mask, &mask) == 0 ? list_bound_cores().size() : 0;
  };
  EXPECT_EXIT(_exit(static_cast<int>(count_bound_cores())), testing::ExitedWithCode(2), "");
}

TEST(TaskQueue, RunsEachTaskOnceBeforeItFinishesOrIsDestroyed) {
  std::vector<int> run_counts(200);
  {
    TaskQueue queue;
    for (std::size_t index = 0; index < run_counts.size(); ++index) {
      queue.add_task([&run_counts, index] { ++run_counts[index]; });
      if (index != 99) continue;
      queue.finish_tasks();
      EXPECT_EQ(std::ranges::count(run_counts, 1), 100);
    }
  }
  EXPECT_EQ(std::ranges::count(run_counts, 1), 200);
}

TEST(TaskQueue, StartsATaskWhileTheCallerContinues) {
  if (get_core_count() < 2) GTEST_SKIP() << "needs two cores";
  std::promise<void> started;
  const std::future<void> future = started.get_future();
  TaskQueue queue;
  queue.add_task([&] { started.set_value(); });
  EXPECT_EQ(future.wait_for(std::chrono::seconds(60)), std::future_status::ready);
}

}  // namespace
}  // namespace blockrelay
