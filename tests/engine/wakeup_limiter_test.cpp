#include "engine/wakeup_limiter.h"

#include <gtest/gtest.h>

namespace blockrelay {
namespace {

/// 4 Mbit/s, 200 Mbit/s and 1 Gbit/s.
constexpr double kSlowUplinkRate = 0.5e6;
constexpr double kNominalUplinkRate = 25e6;
constexpr double kFastUplinkRate = 125e6;

void add_repeated_delay(HostLoad& load, Duration delay) {
  for (int index = 0; index < 200; ++index) load.add_scheduling_delay({}, delay);
}

TEST(WakeupLimiter, IgnoresOneStallOfAnIdleHost) {
  HostLoad load;
  add_repeated_delay(load, 100us);
  load.add_scheduling_delay({}, 10s);
  EXPECT_EQ(WakeupLimiter::get_min_interval(load, kSlowUplinkRate), 500us);
}

TEST(WakeupLimiter, LengthensTheIntervalOnlyOnASlowUplinkDuringContention) {
  HostLoad load;
  add_repeated_delay(load, 1s);
  EXPECT_EQ(WakeupLimiter::get_min_interval(load, kSlowUplinkRate), 12ms);
  EXPECT_LE(WakeupLimiter::get_min_interval(load, kNominalUplinkRate), 2500us);
  EXPECT_LT(WakeupLimiter::get_min_interval(load, kFastUplinkRate), 500us);
  add_repeated_delay(load, 100us);
  EXPECT_EQ(WakeupLimiter::get_min_interval(load, kSlowUplinkRate), 500us);
}

TEST(WakeupLimiter, BatchesOnlyDenseTraffic) {
  constexpr TimePoint kStart{1h};
  WakeupLimiter limiter;
  HostLoad load;
  add_repeated_delay(load, 1s);
  EXPECT_EQ(limiter.add_traffic(kStart, load, kSlowUplinkRate), kDistantPast);
  EXPECT_EQ(limiter.add_traffic(kStart + 1ms, load, kSlowUplinkRate), kStart + 13ms);
  EXPECT_EQ(limiter.add_traffic(kStart + 1s, load, kSlowUplinkRate), kDistantPast);
}

TEST(WakeupLimiter, BoundsTheTimerSlack) {
  EXPECT_EQ(WakeupLimiter::get_timer_slack(kSlowUplinkRate), 2ms);
  EXPECT_LT(WakeupLimiter::get_timer_slack(kFastUplinkRate), 20us);
}

}  // namespace
}  // namespace blockrelay
