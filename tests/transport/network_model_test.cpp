#include "testnet/network/network_model.h"

#include <gtest/gtest.h>

namespace blockrelay::testnet {
namespace {

/// Takes 1 ms on each link of create_model_config.
constexpr std::size_t kModelPayloadBytes = 1'000 - kPacketHeaderBytes;

NetworkConfig create_model_config(double loss_rate = 0) {
  return {.nodes = std::vector<AccessLink>(3, {1e6, 1e6}),
          .get_path =
              [=](NodeIndex, NodeIndex) {
                return PathProperties{10ms, loss_rate};
              },
          .queue_capacity = 5'500us};
}

/// Returns -1 for a drop.
double to_result_ms(std::optional<TimePoint> time) {
  return time ? std::chrono::round<std::chrono::microseconds>(time->time_since_epoch()) / 1.0ms
              : -1;
}

double send_model_packet(NetworkModel& model, Duration time, NodeIndex source = 0,
                         NodeIndex destination = 1) {
  return to_result_ms(
      model.send_packet(TimePoint(time), source, destination, kModelPayloadBytes).arrival_time);
}

TEST(NetworkModel, AllPathsShareBoundedUplinkAndDownlinkQueues) {
  NetworkModel model(create_model_config());
  for (NodeIndex index = 0; index < 6; ++index) {
    const NodeIndex peer = 1 + index % 2;
    EXPECT_EQ(send_model_packet(model, 0s, 0, peer), index < 5 ? 11.0 + index : -1);
    EXPECT_EQ(to_result_ms(model.receive_packet(TimePoint(), peer, 0, kModelPayloadBytes)),
              index < 5 ? 1.0 + index : -1);
  }
  const TrafficCounters counters = model.get_total_counters();
  EXPECT_EQ(counters.sent_bytes, 6'000u);
  EXPECT_EQ(counters.delivered_bytes, 5'000u);
  EXPECT_EQ(counters.uplink_drop_count, 1u);
  EXPECT_EQ(counters.downlink_drop_count, 1u);
}

TEST(NetworkModel, FollowsAChangedUplinkRate) {
  NetworkModel model(create_model_config());
  model.set_uplink_rate(0, 0.5e6);
  EXPECT_EQ(send_model_packet(model, 0s), 12);
}

TEST(NetworkModel, BackgroundTrafficTakesItsShare) {
  NetworkConfig config = create_model_config();
  config.background_rate = 0.3e6;
  NetworkModel model(config);
  for (Duration time = 0s; time < 1s; time += 1ms) send_model_packet(model, time);
  EXPECT_NEAR(model.get_total_counters().uplink_drop_count, 300, 6);
}

TEST(NetworkModel, BurstsKeepTheLossRate) {
  NetworkConfig config = create_model_config(/*loss_rate=*/0.05);
  config.loss_burst_length = 4;
  NetworkModel model(config);
  double burst_count = 0;
  bool was_lost = false;
  for (Duration time = 0s; time < 400s; time += 2ms) {
    const bool is_lost = send_model_packet(model, time) < 0;
    burst_count += is_lost && !was_lost;
    was_lost = is_lost;
  }
  const double loss_count = model.get_total_counters().path_loss_count;
  EXPECT_NEAR(loss_count / 200'000, 0.05, 0.004);
  EXPECT_NEAR(loss_count / burst_count, 4, 0.25);
}

TEST(NetworkModel, DuplicatesHaveTheirOwnJitter) {
  NetworkConfig config = create_model_config();
  config.nodes[0].jitter = 6ms;
  config.duplication_rate = 1;
  NetworkModel model(config);
  Duration total_difference{};
  for (TimePoint time; time < TimePoint(10s); time += 10ms) {
    const auto [first, second] = model.send_packet(time, 0, 1, kModelPayloadBytes);
    ASSERT_NEAR(to_milliseconds(first.value() - time), 14, 3);
    total_difference += std::chrono::abs(*first - second.value());
  }
  EXPECT_NEAR(to_milliseconds(total_difference) / 1'000, 2, 0.2);
}

TEST(NetworkModel, OrderedJitterNeverReordersAndStaysWithinItsLimit) {
  NetworkConfig config = create_model_config();
  config.nodes[0].jitter = 20ms;
  config.nodes[0].jitter_reorders = false;
  NetworkModel model(config);
  double previous_ms = 0;
  for (int time_ms = 0; time_ms < 1'000; time_ms += 2) {
    const double arrival_ms = send_model_packet(model, time_ms * 1ms);
    ASSERT_GE(arrival_ms, previous_ms);
    ASSERT_LE(arrival_ms, time_ms + 31);
    previous_ms = arrival_ms;
  }
  EXPECT_GT(previous_ms, 998 + 16);
}

TEST(NetworkModel, ATokenBucketPassesItsBurstAtOnceAndRefills) {
  NetworkConfig config = create_model_config();
  config.nodes[0].burst_bytes = 3'000;
  NetworkModel model(config);
  for (const int time_ms : {0, 100}) {
    for (const int expected_ms : {10, 10, 10, 11, 12}) {
      EXPECT_EQ(send_model_packet(model, time_ms * 1ms), time_ms + expected_ms);
    }
  }
}

TEST(NetworkModel, FairQueueingLetsASparseFlowPassAFullQueue) {
  NetworkConfig config = create_model_config();
  config.nodes[0].has_fair_queueing = true;
  NetworkModel model(config);
  for (int index = 0; index < 5; ++index) send_model_packet(model, 0s);
  EXPECT_EQ(send_model_packet(model, 0s), -1);
  EXPECT_EQ(send_model_packet(model, 0s, 0, 2), 12);
}

TEST(NetworkModel, ALateWakeupDeliversPacketsTogether) {
  NetworkConfig config = create_model_config();
  config.nodes[1].wakeup_delay = 20ms;
  NetworkModel model(config);
  for (const auto& [time, expected_ms] : {std::pair(0ms, 21), {15ms, 21}, {25ms, 46}}) {
    EXPECT_EQ(to_result_ms(model.receive_packet(TimePoint(time), 0, 1, kModelPayloadBytes)),
              expected_ms);
  }
}

TEST(NetworkModel, ACubicFlowFillsTheUplinkAndItsQueue) {
  NetworkConfig config = create_model_config();
  config.queue_capacity = 100ms;
  config.nodes[0].tcp_flow_count = 1;
  NetworkModel model(config);
  send_model_packet(model, 0s);
  const std::uint64_t initial_bytes = model.get_total_counters().tcp_bytes;
  for (Duration time = 0s; time < 40s; time += 4ms) send_model_packet(model, time);
  const TrafficCounters counters = model.get_total_counters();
  EXPECT_NEAR(counters.tcp_bytes - initial_bytes, 0.75 * 40e6, 0.02 * 40e6);
  EXPECT_NEAR(to_milliseconds(counters.uplink_queue_time) / 10'000, 80, 12);
}

TEST(NetworkModel, PartitionsDropOnlyTheirDirectionUntilRemoved) {
  using enum PartitionDirection;
  for (const PartitionDirection direction : {kBoth, kOutbound, kInbound}) {
    NetworkModel model(create_model_config());
    const PartitionId partition_id = model.add_partition(std::vector<NodeIndex>{0, 1}, direction);
    EXPECT_GT(send_model_packet(model, 0s, 0, 1), 0);
    EXPECT_EQ(send_model_packet(model, 0s, 0, 2) > 0, direction == kInbound);
    EXPECT_EQ(send_model_packet(model, 0s, 2, 0) > 0, direction == kOutbound);
    EXPECT_EQ(model.receive_packet(TimePoint(), 2, 0, 1).has_value(), direction == kOutbound);
    model.add_partition(std::vector<NodeIndex>{1});
    model.remove_partition(partition_id);
    EXPECT_GT(send_model_packet(model, 1s, 0, 2), 0);
    EXPECT_GT(send_model_packet(model, 1s, 2, 0), 0);
    EXPECT_EQ(send_model_packet(model, 1s, 0, 1), -1);
  }
}

}  // namespace
}  // namespace blockrelay::testnet
