#include "testnet/network/tcp_flow.h"

#include <gtest/gtest.h>

namespace blockrelay::testnet {
namespace {

class TcpFlowTest : public testing::Test {
 protected:
  std::optional<Duration> add_segment(bool is_lost = false, bool is_client = false) {
    return flow_.add_record(now_, /*rtt=*/100ms, /*byte_count=*/1'448, is_lost, is_client);
  }

  TimePoint now_{1h};
  TcpFlow flow_;
};

TEST_F(TcpFlowTest, EachBurstStartsSlowly) {
  for (int burst = 0; burst < 2; ++burst, now_ += 2s) {
    for (int round = 0; round < 3; ++round) {
      for (int index = 0; index < 10 << round; ++index) EXPECT_EQ(add_segment(), round * 100ms);
    }
  }
}

TEST_F(TcpFlowTest, ALostSegmentDelaysTheLaterOnes) {
  for (int index = 0; index < 4; ++index) add_segment();
  EXPECT_EQ(add_segment(/*is_lost=*/true), 125ms);
  now_ += 25ms;
  EXPECT_EQ(add_segment(), 100ms);
}

TEST_F(TcpFlowTest, AClientConnectsFirstAndHasABoundedQueue) {
  EXPECT_EQ(add_segment(/*is_lost=*/false, /*is_client=*/true), 100ms);
  int count = 0;
  while (count < 1'000 && add_segment()) ++count;
  EXPECT_GT(count, 100);
  EXPECT_LT(count, 300);
}

}  // namespace
}  // namespace blockrelay::testnet
