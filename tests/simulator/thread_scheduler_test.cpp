#include "testnet/simulator/thread_scheduler.h"

#include <gtest/gtest.h>

namespace blockrelay::testnet {
namespace {

TEST(ThreadScheduler, AThreadThatAwaitsATickStartsAtThatTick) {
  ThreadScheduler scheduler(/*tick_phase=*/0ms);
  scheduler.run_thread(/*cost=*/1ms, /*share=*/0.5);
  const TimePoint event_time{1s}, tick_time = event_time + kSchedulerTick;
  EXPECT_EQ(scheduler.find_start_time(event_time + 1us, event_time), tick_time);
  EXPECT_EQ(scheduler.find_start_time(tick_time, event_time), tick_time);
}

}  // namespace
}  // namespace blockrelay::testnet
