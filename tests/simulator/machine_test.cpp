#include <gtest/gtest.h>

#include "testnet/simulator/simulated_job_runner.h"
#include "testnet/simulator/thread_scheduler.h"

namespace blockrelay::testnet {
namespace {

/// Returns the seconds until the last of job_count simultaneous jobs of 32 MB has completed.
double measure_jobs_s(const SimulatedMachine& machine, JobKind kind, std::size_t job_count = 1) {
  TimePoint now;
  SimulatedJobRunner runner(now, machine, /*max_extra_delay=*/0s, /*seed=*/1);
  std::vector<double> completion_times_s;
  for (std::size_t index = 0; index < job_count; ++index) {
    runner.submit_job({.kind = kind, .byte_count = 32'000'000, .complete = [&](TimePoint time) {
                         completion_times_s.push_back(to_seconds(time.time_since_epoch()));
                       }});
  }
  while ((now = runner.get_next_event_time()) != kNoDeadline) runner.complete_elapsed_jobs();
  return completion_times_s.at(job_count - 1);
}

double measure_relative_duration(const SimulatedMachine& machine, JobKind kind,
                                 std::size_t job_count) {
  return measure_jobs_s(machine, kind, job_count) / measure_jobs_s(machine, kind);
}

TEST(SimulatedJobRunner, HasFourCoresAndOneDiskByDefault) {
  EXPECT_NEAR(measure_relative_duration({}, JobKind::kServeChunks, 4), 1, 1e-6);
  EXPECT_NEAR(measure_relative_duration({}, JobKind::kServeChunks, 5), 2, 1e-6);
  EXPECT_GT(measure_relative_duration({}, JobKind::kWriteBlock, 2), 1.5);
}

TEST(SimulatedJobRunner, SharesTheCoresWithOtherJobsAndBusyThreads) {
  EXPECT_NEAR(measure_relative_duration({.core_count = 1}, JobKind::kServeChunks, 3), 3, 1e-6);
  const auto measure_slowdown = [](JobKind kind) {
    return measure_jobs_s({.core_count = 2, .busy_thread_count = 2}, kind) /
           measure_jobs_s({.core_count = 2}, kind);
  };
  EXPECT_NEAR(measure_slowdown(JobKind::kServeChunks), 1 + 1 / kWorkerWeight, 1e-5);
  // This job is almost all parallel, and has two threads on each core.
  EXPECT_NEAR(measure_slowdown(JobKind::kEncodeSymbols), 1 + 0.5 / kWorkerWeight, 0.015);
}

TEST(SimulatedJobRunner, WritesAtTheDisksRate) {
  EXPECT_NEAR(measure_jobs_s({.disk_write_rate = 100e6}, JobKind::kWriteBlock), 0.32, 0.01);
}

TEST(SimulatedJobRunner, RunningNetworkThreadDelaysAJobOnItsCore) {
  TimePoint now;
  SimulatedJobRunner runner(now, {.core_count = 1}, /*max_extra_delay=*/0s, /*seed=*/1);
  runner.submit_job({.kind = JobKind::kServeChunks, .byte_count = 32'000'000});
  const TimePoint end_time = runner.get_next_event_time();
  runner.set_network_thread_running(true);
  now += 1ms;
  runner.set_network_thread_running(false);
  EXPECT_DOUBLE_EQ(runner.get_network_thread_share(), 1 / (1 + kWorkerWeight));
  EXPECT_NEAR(to_milliseconds(runner.get_next_event_time() - end_time),
              runner.get_network_thread_share(), 1e-4);
}

TEST(SimulatedJobRunner, OnlyTheFirstLargeBlockPaysForPageFaults) {
  TimePoint now;
  SimulatedJobRunner runner(now, {.core_count = 2}, /*max_extra_delay=*/0s, /*seed=*/1);
  const auto measure_s_per_byte = [&](std::size_t byte_count) {
    const TimePoint start_time = now;
    runner.submit_job({.kind = JobKind::kPrepareDecoder, .byte_count = byte_count});
    while (runner.get_next_event_time() != kNoDeadline) {
      now = runner.get_next_event_time();
      runner.complete_elapsed_jobs();
    }
    return to_seconds(now - start_time) / byte_count;
  };
  const double small_cost = measure_s_per_byte(32'000'000);
  EXPECT_GT(measure_s_per_byte(320'000'000) / small_cost, 1.5);
  runner.recycle_buffers(320'000'000);
  EXPECT_NEAR(measure_s_per_byte(320'000'000) / small_cost, 1, 0.01);
}

TEST(ThreadScheduler, ThreadAboveItsShareWaitsForTheTickAndThenRunsAtFullSpeed) {
  ThreadScheduler scheduler(/*tick_phase=*/0s);
  EXPECT_EQ(scheduler.run_thread(500us, /*share=*/0.5), 1ms);
  const TimePoint now(1ms);
  EXPECT_EQ(scheduler.find_start_time(now, now + 1us), now + 1us);
  EXPECT_EQ(scheduler.find_start_time(now, now - 1us), TimePoint(4ms));
  scheduler.start_iteration(3ms);
  EXPECT_EQ(scheduler.run_thread(3ms, /*share=*/0.5), 3ms);
  EXPECT_EQ(scheduler.find_start_time(TimePoint(7ms), now), TimePoint(7ms));
  EXPECT_EQ(scheduler.get_total_wait(), 3'500us);
}

TEST(CoreShares, ThreadsPreferAnIdleCore) {
  EXPECT_EQ(compute_core_shares(2, {.busy_count = 1, .worker_count = 1}, 0.25).worker, 1);
  const CoreShares shares = compute_core_shares(2, {2, 2, /*has_network_thread=*/true}, 1);
  EXPECT_DOUBLE_EQ(shares.network_thread, 1.0 / 3);
  EXPECT_DOUBLE_EQ(shares.worker, (1.0 / 3 + 1.0 / 2) / 2);
}

}  // namespace
}  // namespace blockrelay::testnet
