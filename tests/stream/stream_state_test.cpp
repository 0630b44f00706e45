#include "tests/stream/policy_fixture.h"

namespace blockrelay {
namespace {

using SurplusFactorTest = PolicyFixture;

TEST_F(SurplusFactorTest, FillsTheRoundTripsOfAShortStream) {
  const double idle_symbol_count = to_seconds(kRtt) * state.uplink_rate / kSymbolWireBytes;
  state.update_surplus_factor(idle_symbol_count / 1.5);
  EXPECT_NEAR(state.surplus_factor, 1.5, 0.01);
  state.update_surplus_factor(1);
  EXPECT_EQ(state.surplus_factor, kMaxSurplusFactor);
  state.update_surplus_factor(2 * idle_symbol_count);
  EXPECT_EQ(state.surplus_factor, 1);
  EXPECT_EQ(state.get_push_latency(), kPushLatency);
}

TEST_F(SurplusFactorTest, IgnoresTheRttOfOnePeer) {
  state.links.back().rtt = 10s;
  state.update_surplus_factor(2'000);
  EXPECT_EQ(state.surplus_factor, 1);
}

TEST_F(SurplusFactorTest, IsOneWhileOtherWorkNeedsTheNode) {
  for (const Precedence precedence :
       {Precedence{.has_successor = true}, Precedence{.has_preceding_competitor = true}}) {
    state.precedence = precedence;
    state.update_surplus_factor(1);
    EXPECT_EQ(state.surplus_factor, 1);
  }
  state.precedence = {};
  state.overload_end_time = now + 1s;
  state.update_surplus_factor(1);
  EXPECT_EQ(state.surplus_factor, 1);
}

}  // namespace
}  // namespace blockrelay
