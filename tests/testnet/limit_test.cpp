#include "testnet/report/limit.h"

#include <gmock/gmock.h>

#include "tests/testnet/test_plan.h"

namespace blockrelay::testnet {
namespace {

/// 21 nodes are all linked, 50 ms apart, and have 10 MB/s each way. A block has 32 MB.
class LimitTest : public testing::Test {
 protected:
  /// What a node needs for 100,000 transactions of which it lacks 5% and all.
  static constexpr double kNeedBytes = 1.05 * 1.95e6, kFullNeedBytes = 1.05 * 32.35e6;
  static constexpr double kProcessingMs = 70;

  /// Every node lacks missing_bytes. fault_offset is from the first publish call.
  static std::vector<double> compute_test_limits(const std::vector<std::string>& extra_overrides,
                                                 std::uint32_t missing_bytes = 1'600'000,
                                                 Duration fault_offset = {}) {
    std::vector<std::string> overrides{"network.node_count=21",     "network.peer_count=20",
                                       "network.rtt_ms=100",        "network.uplink_mbps=80",
                                       "network.downlink_factor=1", "workload.block_count=1"};
    overrides.insert(overrides.end(), extra_overrides.begin(), extra_overrides.end());
    const Plan plan = create_test_plan(overrides);
    RunRecord record(plan);
    const TimePoint publish_time = TimePoint{} + 100s;
    for (BlockRecord& block : record.blocks) {
      block.header.transaction_count = 100'000;
      block.header.transaction_bytes = 32'000'000;
      block.missing_bytes.assign(plan.get_node_count(), missing_bytes);
      block.publish_time = publish_time;
      block.is_published = true;
    }
    for (TimeInterval& interval : record.fault_intervals) {
      interval.start = publish_time + fault_offset;
    }
    return compute_limits_ms(plan, record);
  }

  /// The producer's uplink delivers from 50 ms on, and relay_count others from 100 ms on.
  static double compute_relay_ms(double total_bytes, double relay_count) {
    return (total_bytes / 1e4 + 50 + relay_count * 100) / (relay_count + 1);
  }
};

TEST_F(LimitTest, IsTheTimeOfAllUplinksTogether) {
  EXPECT_NEAR(compute_test_limits({})[0], compute_relay_ms(19 * kNeedBytes, 20) + kProcessingMs,
              0.01);
}

TEST_F(LimitTest, IsTheTimeOfASlowDownlinkLessBackgroundTrafficAndLoss) {
  const auto limits = compute_test_limits({"network.uplink_mbps=800", "network.downlink_factor=0.1",
                                           "network.background_mbps=40", "network.loss_percent=2",
                                           "network.jitter_ms=20"});
  EXPECT_NEAR(limits[0], 50 + 10 + kNeedBytes / (5e3 * 0.98) + kProcessingMs, 0.01);
}

TEST_F(LimitTest, ProducerSendsWhatAllNodesLack) {
  EXPECT_NEAR(compute_test_limits({"network.downlink_factor=4"}, 32'000'000)[0],
              50 + kFullNeedBytes / 1e4 + kProcessingMs, 0.01);
}

TEST_F(LimitTest, TcpFlowHalvesTheUplinkAndDelaysIt) {
  const auto limits = compute_test_limits(
      {"network.tcp_flow_percent=100", "network.queue_ms=100", "network.downlink_factor=4"},
      32'000'000);
  EXPECT_NEAR(limits[0], 50 + 70 + kFullNeedBytes / 5e3 + kProcessingMs, 0.01);
}

TEST_F(LimitTest, BlockWaitsOnlyForTheUnsentBytesOfEarlierBlocks) {
  const auto limits =
      compute_test_limits({"network.uplink_mbps=800", "network.downlink_factor=0.1",
                           "workload.block_count=3", "workload.block_intervals_s=[0.1, 10]"});
  const double single_ms = 50 + kNeedBytes / 1e4 + kProcessingMs;
  EXPECT_THAT(limits,
              testing::Pointwise(testing::DoubleNear(0.01),
                                 {single_ms, single_ms + kNeedBytes / 1e4 - 100, single_ms}));
}

TEST_F(LimitTest, CompetitorsShareTheDownlinkAndCountCommonTransactionsOnce) {
  const auto limits = compute_test_limits({"network.node_count=61", "network.peer_count=60",
                                           "network.uplink_mbps=800", "network.downlink_factor=0.1",
                                           "fork.0.block=0", "fork.0.overlap_percent=75"});
  const double shared_ms = 50 + (kNeedBytes + 1.05 * (350'000 + 400'000)) / 1e4 + kProcessingMs;
  EXPECT_THAT(limits, testing::Pointwise(testing::DoubleNear(0.01), {shared_ms, shared_ms}));
}

TEST_F(LimitTest, FailedNodesSupplyNothingAndAFaultDuringTheBlockAddsARoundTrip) {
  const std::vector<std::string> overrides{"fault.0.block=0", "fault.0.node_count=10"};
  const double expected_ms = compute_relay_ms(10 * kNeedBytes, 10) + kProcessingMs;
  EXPECT_NEAR(compute_test_limits(overrides, 1'600'000, -1s)[0], expected_ms, 0.01);
  EXPECT_NEAR(compute_test_limits(overrides, 1'600'000, 100ms)[0], expected_ms + 250, 0.01);
}

}  // namespace
}  // namespace blockrelay::testnet
