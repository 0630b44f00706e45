#include "runtime/threaded_job_runner.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <latch>

namespace blockrelay {
namespace {

class ThreadedJobRunnerTest : public testing::Test {
 protected:
  void run_job(JobKind kind, std::function<void()> run = {}) {
    const int expected_count = completion_count_ + 1;
    runner_.submit_job({kind, 0, std::move(run), [this](TimePoint) { ++completion_count_; }});
    const TimePoint deadline = std::chrono::steady_clock::now() + 60s;
    while (completion_count_ < expected_count) {
      ASSERT_LT(event_loop_.process_events(/*requests=*/{}, deadline), deadline);
    }
  }

  int completion_count_ = 0;
  EventLoop event_loop_;
  ThreadedJobRunner runner_{event_loop_};
};

TEST_F(ThreadedJobRunnerTest, FailedAllocationReachesTheEventLoopInsteadOfTheCompletion) {
  EXPECT_THROW(run_job(JobKind::kMatchPool, [] { throw std::bad_alloc(); }), std::bad_alloc);
  EXPECT_EQ(completion_count_, 0);
  runner_.cancel_jobs();
  run_job(JobKind::kMatchPool);
}

TEST_F(ThreadedJobRunnerTest, JobsRunAtThePriorityOfTheProcess) {
  int job_priority = INT_MAX;
  run_job(JobKind::kMatchPool, [&] { job_priority = getpriority(PRIO_PROCESS, 0); });
  EXPECT_EQ(job_priority, getpriority(PRIO_PROCESS, 0));
}

TEST_F(ThreadedJobRunnerTest, BlockedWritesDelayNoOtherKind) {
  std::latch release(1);
  for (int index = 0; index < 16; ++index) {
    runner_.submit_job({JobKind::kWriteBlock, 0, [&] { release.wait(); }});
  }
  for (const JobKind kind : {JobKind::kUpdateIndex, JobKind::kReadBlock, JobKind::kMatchPool})
    run_job(kind);
  release.count_down();
  runner_.stop_workers();
}

TEST_F(ThreadedJobRunnerTest, LongComputationsDelayNoLookupOfASave) {
  std::latch release(1);
  for (int index = 0; index < 16; ++index) {
    runner_.submit_job({JobKind::kEncodeSymbols, 0, [&] { release.wait(); }});
  }
  run_job(JobKind::kFindReferences);
  release.count_down();
  runner_.stop_workers();
}

}  // namespace
}  // namespace blockrelay
