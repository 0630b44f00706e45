#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <map>

#include "tests/support/random.h"
#include "tests/transport_support/star_network.h"

namespace blockrelay {
namespace {

TransferResult measure_steady_transfer(StarNetwork& network, const LinkSet& links,
                                       Duration duration) {
  network.send_continuously(links, 3s);
  return network.send_continuously(links, duration);
}

TransferResult measure_steady_transfer(const StarOptions& options) {
  StarNetwork network(options);
  network.advance_time(2s);
  return measure_steady_transfer(network, network.get_all_links(), 10s);
}

TEST(CongestionControl, SendsAtFullRateOnTheLongestLinkAfterAMinuteIdle) {
  for (const double uplink_mbps : {3, 200}) {
    StarNetwork network({.uplink_mbps = uplink_mbps, .batch_interval = 1ms, .timer_lateness = 2ms});
    network.advance_time(62s);
    const TransferResult result = network.send_burst(LinkSet().set(2), 200ms);
    EXPECT_GT(result.delivered_mbps, 0.95 * uplink_mbps);
    EXPECT_LT(result.queue_delay_ms, 10);
    EXPECT_EQ(result.lost_share, 0);
  }
}

TEST(CongestionControl, KeepsTheQueueShortDuringALongTransfer) {
  StarNetwork network({.uplink_mbps = 20});
  network.send_continuously(network.get_all_links(), 90s);
  const TransferResult result = network.send_continuously(network.get_all_links(), 10s);
  EXPECT_GT(result.delivered_mbps, 19.5);
  EXPECT_LT(result.queue_delay_ms, 8);
}

TEST(CongestionControl, DoesNotMistakeLossForCongestion) {
  for (const double burst_length : {1, 8}) {
    const auto result = measure_steady_transfer(
        {.uplink_mbps = 20, .loss_rate = 0.03, .loss_burst_length = burst_length});
    EXPECT_GT(result.delivered_mbps, 0.95 * 0.97 * 20) << "burst_length=" << burst_length;
  }
}

TEST(CongestionControl, DoesNotMistakeJitterOrStallsForCongestionOrLoss) {
  for (const auto& result :
       {measure_steady_transfer({.uplink_mbps = 20, .jitter = 15ms}),
        measure_steady_transfer({.uplink_mbps = 20, .stall_duration = 50ms})}) {
    EXPECT_GT(result.delivered_mbps, 19);
    EXPECT_LT(result.lost_share, 0.002);
  }
}

TEST(CongestionControl, SendsNoPingBetweenTheTurnsOfASlowUplinksLinks) {
  const auto result = measure_steady_transfer(
      {.uplink_mbps = 5, .rtts = std::vector<Duration>(10, 20ms), .loss_rate = 0.01});
  EXPECT_GT(result.delivered_mbps, 0.97 * 5);
}

TEST(CongestionControl, RespectsTheUploadLimit) {
  const auto result = measure_steady_transfer({.sender_config = {testnet::from_mbps(10)}});
  EXPECT_GT(result.delivered_mbps, 9.8);
  EXPECT_LE(result.delivered_mbps, 10.01);
}

TEST(CongestionControl, DoesNotOverrunABottleneckWithoutAQueue) {
  const auto result = measure_steady_transfer({.uplink_mbps = 3, .queue_capacity = 8ms});
  EXPECT_GT(result.delivered_mbps, 2.7);
  EXPECT_LT(result.lost_share, 0.15);
}

TEST(CongestionControl, FollowsAnUplinkThatHalvesAndRecovers) {
  for (const StarOptions& options :
       {StarOptions{.uplink_mbps = 40}, {.uplink_mbps = 40, .rtts = {80ms}}}) {
    StarNetwork network(options);
    network.send_continuously(network.get_all_links(), 2s);
    for (const double uplink_mbps : {20, 40}) {
      network.get_model().set_uplink_rate(0, testnet::from_mbps(uplink_mbps));
      const TransferResult result = measure_steady_transfer(network, network.get_all_links(), 2s);
      EXPECT_NEAR(network.get_estimated_mbps(), uplink_mbps, 0.05 * uplink_mbps);
      EXPECT_GT(result.delivered_mbps, 0.95 * uplink_mbps);
      EXPECT_LT(result.queue_delay_ms, 10);
      EXPECT_EQ(result.lost_share, 0);
    }
  }
}

TEST(CongestionControl, DrainsTheFullQueueOfASlowUplinkThatHalves) {
  StarNetwork network({.uplink_mbps = 3});
  network.advance_time(2s);
  network.send_continuously(network.get_all_links(), 1s);
  network.get_model().set_uplink_rate(0, testnet::from_mbps(1.5));
  network.advance_time(10s);
  const TransferResult result = measure_steady_transfer(network, network.get_all_links(), 10s);
  EXPECT_NEAR(network.get_estimated_mbps(), 1.5, 0.15);
  EXPECT_LT(result.queue_delay_ms, 50);
  EXPECT_EQ(result.lost_share, 0);
}

TEST(CongestionControl, BacksOffOnlyTheLinkWithASlowDownlink) {
  for (const Duration queue_capacity : {100ms, 10ms}) {
    StarNetwork network(
        {.uplink_mbps = 50, .downlink_mbps = {10}, .queue_capacity = queue_capacity});
    network.advance_time(2s);
    const TransferResult single_result = measure_steady_transfer(network, LinkSet().set(0), 15s);
    EXPECT_GT(single_result.delivered_mbps, 7.5);
    EXPECT_LT(single_result.queue_delay_ms, 40);
    EXPECT_LT(single_result.lost_share, queue_capacity == 100ms ? 0.01 : 0.2);
    EXPECT_NEAR(network.get_estimated_mbps(), 50, 1);
    EXPECT_GT(measure_steady_transfer(network, LinkSet(0b111), 1s).delivered_mbps, 47);
  }
}

TEST(CongestionControl, KeepsASlowDownlinkBusyWhileItsQueueDrains) {
  StarNetwork network({.uplink_mbps = 50, .downlink_mbps = {10}, .queue_capacity = 100ms});
  network.advance_time(2s);
  EXPECT_GT(measure_steady_transfer(network, LinkSet().set(0), 15s).delivered_mbps, 9.7);
}

TEST(CongestionControl, RemembersASlowDownlinkBetweenBursts) {
  StarNetwork network({.uplink_mbps = 50, .downlink_mbps = {10}});
  network.advance_time(3s);
  EXPECT_GT(network.send_burst(LinkSet().set(0), 100ms).lost_share, 0.3);
  network.advance_time(60s);
  const TransferResult result = network.send_burst(LinkSet().set(0), 100ms);
  EXPECT_LT(result.lost_share, 0.03);
  EXPECT_GT(result.delivered_mbps, 9.5);
}

TEST(CongestionControl, FollowsAPolicerOfTheReceiversPacketRate) {
  for (const Duration rtt : {200us, 40'000us}) {
    StarNetwork network(
        {.uplink_mbps = 1'000, .rtts = {rtt, rtt, rtt, rtt}, .max_packet_rate = 2'000});
    Transport& transport = *network.get_sender().transport;
    for (int block_index = 0; block_index < 3; ++block_index) {
      network.advance_time(10s);
      const std::uint64_t initial_bytes = transport.get_link_statistics(0).sent_bytes;
      for (int index = 0; index < 4; ++index) {
        transport.send_message(0, Channel::kBulk, share_bytes(Bytes(500'000)));
      }
      network.poll_endpoints();
      ASSERT_TRUE(network.run_until(
          [&] { return transport.get_queued_bytes(0, Channel::kBulk) == 0; }, 2s));
      // The first block has left before any feedback arrives.
      EXPECT_LT(transport.get_link_statistics(0).sent_bytes - initial_bytes,
                block_index == 0 ? 5.5e6 : 3e6)
          << "rtt_ms=" << to_milliseconds(rtt) << " block_index=" << block_index;
    }
  }
}

TEST(CongestionControl, SendsPacketsTogetherOnlyIntoAQueueWithRoom) {
  // Returns the most packets that have left at one time: in total, and for the first peer.
  const auto count_packets = [](const StarOptions& options, Duration scheduling_delay) {
    StarNetwork network(options);
    network.advance_time(20s);
    network.get_sender().transport->add_scheduling_delay(network.get_time(), scheduling_delay);
    network.send_burst(network.get_all_links(), 50ms);
    std::map<TimePoint, int> counts;
    int max_count = 0;
    std::vector<int> max_counts;
    for (LinkId link_id = 0; link_id < options.rtts.size(); ++link_id) {
      for (const auto& datagram : network.get_peer(link_id).received_datagrams) {
        max_count = std::max(max_count, ++counts[datagram.send_time]);
      }
      max_counts.push_back(max_count);
    }
    return std::pair(max_counts.back(), max_counts.front());
  };
  EXPECT_EQ(count_packets({.uplink_mbps = 96}, 0ms), std::pair(40, 4));
  EXPECT_EQ(count_packets({}, 50ms), std::pair(48, 16));
  EXPECT_GT(count_packets({.loss_rate = 0.01, .jitter = 20ms}, 0ms).first, 32);
  EXPECT_LE(count_packets({.queue_capacity = 2ms}, 0ms).first, 8);
  EXPECT_EQ(count_packets({.tcp_flow_count = 1}, 0ms), std::pair(1, 1));
}

TEST(CongestionControl, LeavesAConstantFlowItsRate) {
  StarNetwork network({.uplink_mbps = 20});
  network.send_continuously(network.get_all_links(), 2s);
  network.start_competing_flow({.mbps = 8});
  const TransferResult result = measure_steady_transfer(network, network.get_all_links(), 10s);
  EXPECT_GT(result.competitor_mbps, 7.9);
  EXPECT_GT(result.delivered_mbps, 11.4);
  EXPECT_LT(result.queue_delay_ms, 20);
}

TEST(CongestionControl, StartsABlockAtTheRateThatAConstantFlowLeftTheLastOne) {
  StarNetwork network({.uplink_mbps = 100});
  const auto send_block = [&] {
    network.advance_time(5s);
    network.get_sender().transport->start_block();
    return network.send_burst(network.get_all_links(), 500ms);
  };
  network.advance_time(3s);
  network.start_competing_flow({.mbps = 35});
  EXPECT_GT(send_block().queue_delay_ms, 40);
  const TransferResult result = send_block();
  EXPECT_NEAR(network.get_estimated_mbps(), 65, 5);
  EXPECT_LT(result.queue_delay_ms, 20);
  EXPECT_EQ(result.lost_share, 0);

  network.start_competing_flow({.mbps = 0.01});
  for (int index = 0; index < 4; ++index) send_block();
  EXPECT_GT(network.get_estimated_mbps(), 95);
}

TEST(CongestionControl, ReportsTheLittleThatAConstantFlowLeavesABlock) {
  StarNetwork network({.uplink_mbps = 50, .queue_capacity = 200ms});
  const auto send_blocks = [&](int block_count) {
    for (int index = 0; index < block_count; ++index) {
      network.advance_time(5s);
      network.get_sender().transport->start_block();
      network.send_burst(network.get_all_links(), 400ms);
    }
  };
  network.advance_time(3s);
  network.start_competing_flow({.mbps = 36});
  send_blocks(2);
  EXPECT_NEAR(network.get_estimated_mbps(), 14, 3);
  network.start_competing_flow({.mbps = 0.01});
  send_blocks(5);
  EXPECT_GT(network.get_estimated_mbps(), 47);
}

TEST(CongestionControl, FindsTheRateThatAConstantFlowLeavesDuringTheFirstSegments) {
  for (const double uplink_mbps : {60, 125, 200}) {
    SCOPED_TRACE(uplink_mbps);
    StarNetwork network({.uplink_mbps = uplink_mbps});
    network.advance_time(3s);
    network.start_competing_flow({.mbps = 36});
    const auto send_segments = [&](int segment_count) {
      for (int index = 0; index < segment_count; ++index) {
        network.get_sender().transport->start_block();
        network.send_continuously(network.get_all_links(), 150ms);
      }
    };
    send_segments(7);
    EXPECT_NEAR(network.get_estimated_mbps(), uplink_mbps - 36, 0.1 * (uplink_mbps - 36));
    const TransferResult result = network.send_continuously(network.get_all_links(), 1s);
    EXPECT_GT(result.delivered_mbps, 0.8 * (uplink_mbps - 36));
    EXPECT_LT(result.queue_delay_ms, 40);
    EXPECT_EQ(result.lost_share, 0);
  }
}

TEST(CongestionControl, KeepsItsShareIfTcpReplacesAConstantFlow) {
  StarNetwork network({.uplink_mbps = 50});
  network.advance_time(3s);
  network.start_competing_flow({.mbps = 20});
  network.get_sender().transport->start_block();
  network.send_continuously(network.get_all_links(), 2s);
  network.start_competing_flow({.mbps = 20, .is_adaptive = true});
  const TransferResult result = measure_steady_transfer(network, network.get_all_links(), 20s);
  EXPECT_GT(result.delivered_mbps, 18);
  EXPECT_GT(result.competitor_mbps, 15);
}

/// Expected to fail: see docs/known-issues.md.
TEST(CongestionControl, StartsEveryBlockBesideCubicAtTheCapacity) {
  StarNetwork network({.uplink_mbps = 90, .queue_capacity = 60ms, .tcp_flow_count = 1});
  network.advance_time(20s);
  double min_start_mbps = HUGE_VAL;
  for (int index = 0; index < 6; ++index) {
    network.advance_time(10s);
    network.get_sender().transport->start_block();
    min_start_mbps = std::min(min_start_mbps, network.get_estimated_mbps());
    network.send_burst(network.get_all_links(), 400ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(min_start_mbps, 85), "min_start_mbps");
}

TEST(CongestionControl, SharesTheUplinkWithAnAimdFlow) {
  StarNetwork network({.uplink_mbps = 20});
  network.send_continuously(network.get_all_links(), 2s);
  network.start_competing_flow({.mbps = 1, .is_adaptive = true});
  const TransferResult result = measure_steady_transfer(network, network.get_all_links(), 60s);
  EXPECT_GT(result.competitor_mbps, 5);
  EXPECT_GT(result.delivered_mbps, 5);
}

TEST(CongestionControl, SharesALongTransferWithCubic) {
  for (const Duration queue_capacity : {2ms, 5ms, 20ms, 200ms}) {
    StarNetwork network({.uplink_mbps = 50, .queue_capacity = queue_capacity, .tcp_flow_count = 1});
    network.advance_time(30s);
    const TransferResult result = measure_steady_transfer(network, LinkSet().set(0), 30s);
    EXPECT_NEAR(result.competitor_mbps / 50, 0.5, 0.15);
    EXPECT_GT(result.delivered_mbps / 50, 0.35);
    EXPECT_LT(result.lost_share, 0.03);
  }
}

TEST(CongestionControl, KeepsTheEstimateThroughBurstsUnderJitterOrCompetition) {
  for (StarOptions options : {StarOptions{.jitter = 100ms},
                              {.jitter = 100ms, .jitter_reorders = false},
                              {.loss_rate = 0.01, .jitter = 20ms, .jitter_reorders = false},
                              {.tcp_flow_count = 1}}) {
    options.uplink_mbps = 30;
    StarNetwork network(options);
    for (int index = 0; index < 6; ++index) {
      network.advance_time(10s);
      EXPECT_NEAR(network.get_estimated_mbps(), 30, 0.25 * 30) << "index=" << index;
      network.send_burst(network.get_all_links(), index == 2 ? 2500ms : 500ms);
    }
  }
}

TEST(CongestionControl, KeepsTheEstimateWhileTheSenderLacksCpuTime) {
  for (const std::uint64_t seed : get_test_seeds(5)) {
    StarNetwork network({.seed = seed, .uplink_mbps = 100, .jitter = 5ms});
    network.advance_time(3s);
    network.set_sender_stall(100ms);
    network.send_continuously(network.get_all_links(), 20s);
    EXPECT_GT(network.get_estimated_mbps(), 90) << describe_seed(seed);
  }
}

TEST(CongestionControl, KeepsTheUplinkBusyDuringShortStallsOfTheSender) {
  StarNetwork network({.uplink_mbps = 6});
  network.advance_time(3s);
  network.set_sender_stall(30ms);
  const TransferResult result = network.send_burst(network.get_all_links(), 3s);
  EXPECT_GT(result.delivered_mbps, 0.85 * 6);
  EXPECT_EQ(result.lost_share, 0);
}

TEST(CongestionControl, KeepsTheEstimateWhileApplicationLimited) {
  StarNetwork network({.uplink_mbps = 50, .stall_duration = 50ms});
  network.advance_time(3s);
  network.get_sender().target_links = network.get_all_links();
  for (int index = 0; index < 1'000; ++index) {
    network.get_sender().unsent_data_count = 10;
    network.poll_endpoints();
    network.advance_time(10ms);
    ASSERT_GT(network.get_estimated_mbps(), 49) << "index=" << index;
  }
}

}  // namespace
}  // namespace blockrelay
