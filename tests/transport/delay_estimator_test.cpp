#include "transport/delay_estimator.h"

#include <gtest/gtest.h>

namespace blockrelay {
namespace {

TEST(RttEstimator, TheClaimedRttExcludesThePlaceholderAndAPeersPause) {
  RttEstimator estimator;
  EXPECT_EQ(estimator.get_claimed_rtt(), 0ms);
  estimator.add_sample({}, /*elapsed_time=*/502ms, /*claimed_ack_delay=*/500ms);
  estimator.add_sample({}, /*elapsed_time=*/30ms, /*claimed_ack_delay=*/0ms);
  EXPECT_EQ(estimator.get_claimed_rtt(), 2ms);
  EXPECT_EQ(estimator.get_min_rtt(), 30ms);
  estimator.add_sample({}, /*elapsed_time=*/30ms, /*claimed_ack_delay=*/1s);
  EXPECT_EQ(estimator.get_claimed_rtt(), 0ms);
}

}  // namespace
}  // namespace blockrelay
