#include "runtime/wakeup_limiter.h"

#include <gtest/gtest.h>

namespace blockrelay {
namespace {

/// 4 Mbit/s, 200 Mbit/s and 1 Gbit/s.
constexpr double kSlowUplinkRate = 0.5e6;
constexpr double kNominalUplinkRate = 25e6;
constexpr double kFastUplinkRate = 125e6;

void add_repeated_delay(WakeupLimiter& limiter, Duration delay) {
  for (int index = 0; index < 200; ++index) limiter.add_scheduling_delay(delay);
}

TEST(WakeupLimiter, IgnoresOneStallOfAnIdleHost) {
  WakeupLimiter limiter;
  add_repeated_delay(limiter, 100us);
  limiter.add_scheduling_delay(10s);
  EXPECT_EQ(limiter.get_min_interval(kSlowUplinkRate), 0s);
}

TEST(WakeupLimiter, LimitsOnlyASlowUplinkAndOnlyDuringContention) {
  WakeupLimiter limiter;
  add_repeated_delay(limiter, 1s);
  EXPECT_EQ(limiter.get_min_interval(kSlowUplinkRate), 12ms);
  EXPECT_LE(limiter.get_min_interval(kNominalUplinkRate), 2500us);
  EXPECT_EQ(limiter.get_min_interval(kFastUplinkRate), 0s);
  add_repeated_delay(limiter, 100us);
  EXPECT_EQ(limiter.get_min_interval(kSlowUplinkRate), 0s);
}

TEST(WakeupLimiter, BatchesOnlyDenseTraffic) {
  constexpr TimePoint kStart{1h};
  WakeupLimiter limiter;
  add_repeated_delay(limiter, 1s);
  EXPECT_EQ(limiter.add_traffic(kStart, kSlowUplinkRate), kDistantPast);
  EXPECT_EQ(limiter.add_traffic(kStart + 1ms, kSlowUplinkRate), kStart + 13ms);
  EXPECT_EQ(limiter.add_traffic(kStart + 1s, kSlowUplinkRate), kDistantPast);
}

TEST(WakeupLimiter, BoundsTheTimerSlack) {
  EXPECT_EQ(WakeupLimiter::get_timer_slack(kSlowUplinkRate), 2ms);
  EXPECT_LT(WakeupLimiter::get_timer_slack(kFastUplinkRate), 20us);
}

}  // namespace
}  // namespace blockrelay
