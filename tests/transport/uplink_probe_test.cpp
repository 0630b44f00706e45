#include <gtest/gtest.h>

#include "tests/support/random.h"
#include "tests/transport_support/star_network.h"
#include "transport/capacity_probe.h"

namespace blockrelay {
namespace {

void expect_probed_rates(StarOptions options, double max_error) {
  for (const double uplink_mbps : {3, 12, 200}) {
    for (const std::uint64_t seed : get_test_seeds(5)) {
      SCOPED_TRACE(describe_seed(seed));
      options.seed = seed;
      options.uplink_mbps = uplink_mbps;
      StarNetwork network(options);
      network.advance_time(3s);
      EXPECT_NEAR(network.get_estimated_mbps(), uplink_mbps, max_error * uplink_mbps);
    }
  }
}

TEST(UplinkProbe, MeasuresRatesFromOneMegabitToOneGigabitWithinASecond) {
  for (const double uplink_mbps : {1, 5, 50, 1'000}) {
    StarNetwork network({.uplink_mbps = uplink_mbps});
    network.advance_time(1s);
    EXPECT_NEAR(network.get_estimated_mbps(), uplink_mbps, 0.01 * uplink_mbps);
  }
}

TEST(UplinkProbe, WorksWithOneLink) { expect_probed_rates({.rtts = {0ms}}, 0.01); }

TEST(UplinkProbe, ToleratesBatchedDelivery) { expect_probed_rates({.batch_interval = 1ms}, 0.05); }

TEST(UplinkProbe, ToleratesJitter) { expect_probed_rates({.jitter = 5ms}, 0.1); }

TEST(UplinkProbe, ToleratesStalls) { expect_probed_rates({.stall_duration = 50ms}, 0.05); }

TEST(UplinkProbe, ToleratesHeavyLoss) { expect_probed_rates({.loss_rate = 0.3}, 0.05); }

TEST(UplinkProbe, WorksWithAQueueOfTwoPackets) {
  expect_probed_rates({.queue_capacity = 8ms}, 0.05);
}

TEST(UplinkProbe, IgnoresSlowDownlinks) { expect_probed_rates({.downlink_mbps = {1, 2}}, 0.05); }

TEST(UplinkProbe, IgnoresANearPeerWithFalseTimestamps) {
  expect_probed_rates({.clock_speeds = {1, 0.5}}, 0.05);
  expect_probed_rates({.clock_speeds = {1, 4}}, 0.05);
}

TEST(UplinkProbe, ToleratesASenderThatLacksCpuTime) {
  for (const std::uint64_t seed : get_test_seeds(20)) {
    StarNetwork network({.seed = seed, .uplink_mbps = 100, .jitter = 5ms});
    network.set_sender_stall(100ms);
    network.advance_time(5s);
    EXPECT_NEAR(network.get_estimated_mbps(), 100, 15) << describe_seed(seed);
  }
}

TEST(UplinkProbe, BoundsTheErrorOnASaturatedHost) {
  for (const std::uint64_t seed : get_test_seeds(12)) {
    StarNetwork network({.seed = seed,
                         .uplink_mbps = 6,
                         .stall_duration = 150ms,
                         .timer_lateness = 100ms,
                         .peer_wakeup_delay = 70ms});
    network.set_sender_stall(200ms);
    network.advance_time(20s);
    EXPECT_GT(network.get_estimated_mbps(), 0.5 * 6) << describe_seed(seed);
    EXPECT_LT(network.get_estimated_mbps(), 3 * 6) << describe_seed(seed);
    network.send_continuously(network.get_all_links(), 5s);
    EXPECT_GT(network.get_estimated_mbps(), 0.5 * 6) << describe_seed(seed);
  }
}

TEST(UplinkProbe, IsNotRepeatedBecauseOfJitter) {
  StarNetwork network({.uplink_mbps = 3, .jitter = 10ms});
  network.advance_time(10s);
  const std::uint64_t initial_count = network.get_model().get_node_counters(0).sent_packet_count;
  network.advance_time(60s);
  const std::uint64_t keepalive_count = 60 * network.get_all_links().count();
  EXPECT_EQ(network.get_model().get_node_counters(0).sent_packet_count - initial_count,
            keepalive_count);
}

TEST(UplinkProbe, FollowsARateChangeBetweenShortBursts) {
  for (const double new_mbps : {4, 80}) {
    StarNetwork network({.uplink_mbps = 40});
    network.advance_time(5s);
    network.get_model().set_uplink_rate(0, testnet::from_mbps(new_mbps));
    for (int index = 0; index < 4; ++index) {
      network.send_burst(network.get_all_links(), new_mbps < 40 ? 20ms : 200ms);
      network.advance_time(4s);
    }
    EXPECT_NEAR(network.get_estimated_mbps(), new_mbps, 0.05 * new_mbps);
  }
}

TEST(UplinkProbe, FindsAFarHigherRateDuringTheFirstBlock) {
  for (const double burst_bytes : {0.0, 32e3}) {
    StarNetwork network({.rtts = {2ms, 2ms, 2ms}, .burst_bytes = burst_bytes});
    network.get_model().set_uplink_rate(0, testnet::from_mbps(2));
    network.advance_time(5s);
    ASSERT_NEAR(network.get_estimated_mbps(), 2, 0.2);
    network.get_model().set_uplink_rate(0, testnet::from_mbps(100));
    network.advance_time(20s);
    // 16 Mbit, which the earlier rate would carry in 8 s.
    const double duration_s =
        16 / network.send_burst(network.get_all_links(), 160ms).delivered_mbps;
    EXPECT_LT(duration_s, 2) << "burst_bytes=" << burst_bytes;
  }
}

TEST(UplinkProbe, FindsAHigherRateWhileWakeupsAreBatched) {
  StarNetwork network({.sender_wakeup_interval = 12ms});
  network.get_model().set_uplink_rate(0, testnet::from_mbps(20));
  network.advance_time(5s);
  ASSERT_NEAR(network.get_estimated_mbps(), 20, 1);
  network.get_model().set_uplink_rate(0, testnet::from_mbps(100));
  network.send_burst(network.get_all_links(), 160ms);
  network.advance_time(5s);
  EXPECT_NEAR(network.get_estimated_mbps(), 100, 5);
}

TEST(UplinkProbe, IsNotRepeatedBecauseOfATokenBucketOrATcpFlow) {
  for (StarOptions options : {StarOptions{.burst_bytes = 128e3}, {.tcp_flow_count = 1}}) {
    SCOPED_TRACE("tcp_flow_count=" + std::to_string(options.tcp_flow_count));
    options.uplink_mbps = 25;
    StarNetwork network(options);
    network.advance_time(30s);
    const std::uint64_t initial_bytes = network.get_model().get_node_counters(0).sent_bytes;
    for (int index = 0; index < 10; ++index) {
      network.send_burst(network.get_all_links(), 500ms);
      EXPECT_NEAR(network.get_estimated_mbps(), 25, 0.5);
      network.advance_time(30s);
    }
    // Keepalives add 2% to the bursts.
    EXPECT_LT(network.get_model().get_node_counters(0).sent_bytes - initial_bytes,
              1.025 * 10 * 0.5 * testnet::from_mbps(25));
  }
}

TEST(UplinkProbe, IsNotRepeatedOnAnOverloadedHost) {
  StarNetwork network({.uplink_mbps = 20});
  network.advance_time(5s);
  network.get_model().set_uplink_rate(0, testnet::from_mbps(40));
  network.send_burst(network.get_all_links(), 700ms);
  for (int index = 0; index < 10; ++index) {
    network.get_sender().transport->add_scheduling_delay(network.get_time(), 50ms);
    network.advance_time(500ms);
  }
  EXPECT_NEAR(network.get_estimated_mbps(), 20, 1);
  network.advance_time(5s);
  EXPECT_NEAR(network.get_estimated_mbps(), 40, 2);
}

/// Each packet takes the sender 1 ms, which is 10 Mbit/s, and meets no queue.
void send_slow_train(TimePoint& now, CapacityProbe& probe) {
  probe.start_train(now, false);
  for (PacketTrain& train = probe.get_train().value(); train.is_sending();) {
    train.pop_packet(now);
    SentPacket packet{.send_time = now};
    train.add_packet(packet);
    train.handle_outcome(packet, {.delay = DelaySample{}});
    train.confirm_departure(now += 1ms);
  }
}

TEST(UplinkProbe, TakesAPreemptedTrainOnlyAsALowerBound) {
  HostLoad host_load;
  CapacityProbe probe(HUGE_VAL, host_load);
  probe.set_links(LinkSet(0b111));
  TimePoint now(1h);
  for (int index = 0; index < 5; ++index) {
    send_slow_train(now, probe);
    EXPECT_FALSE(probe.poll_result(now, testnet::from_mbps(100)));
  }
  for (int index = 0; index < 5; ++index) {
    send_slow_train(now, probe);
    host_load.add_scheduling_delay(now, 50ms);
    EXPECT_NEAR(probe.poll_result(now, testnet::from_mbps(2)).value().rate, testnet::from_mbps(10),
                2e4);
    EXPECT_FALSE(probe.has_result());
  }
}

TEST(UplinkProbe, MeasuresAShortQueueDespiteJitterAndTcp) {
  for (const unsigned tcp_flow_count : {0, 1}) {
    for (const std::uint64_t seed : get_test_seeds(5)) {
      StarNetwork network({.seed = seed,
                           .uplink_mbps = 30,
                           .queue_capacity = 4ms,
                           .jitter = 40ms,
                           .tcp_flow_count = tcp_flow_count});
      network.advance_time(8s);
      EXPECT_NEAR(network.get_estimated_mbps(), 30, 0.25 * 30) << describe_seed(seed);
    }
  }
}

TEST(UplinkProbe, KeepsTheEstimateWhileTheNetworkStallsMostOfTheTime) {
  for (const std::uint64_t seed : get_test_seeds(6)) {
    StarNetwork network({.seed = seed, .uplink_mbps = 6});
    network.advance_time(3s);
    network.set_network_stall(200ms);
    for (int burst_index = 0; burst_index < 5; ++burst_index) {
      network.send_burst(network.get_all_links(), 700ms);
      network.advance_time(2s);
      EXPECT_GT(network.get_estimated_mbps(), 5) << describe_seed(seed);
    }
  }
}

TEST(UplinkProbe, MeasuresTheRateOfATokenBucket) {
  for (const bool has_policer : {false, true}) {
    for (const double uplink_mbps : {12, 50, 200}) {
      StarNetwork network(
          {.uplink_mbps = uplink_mbps, .burst_bytes = 256e3, .has_policer = has_policer});
      network.advance_time(4s);
      EXPECT_NEAR(network.get_estimated_mbps(), uplink_mbps, 0.05 * uplink_mbps)
          << "has_policer=" << has_policer;
    }
  }
}

TEST(UplinkProbe, ToleratesPeersThatWakeLate) {
  expect_probed_rates({.peer_wakeup_delay = 20ms}, 0.25);
}

TEST(UplinkProbe, ToleratesJitterThatKeepsPacketsInOrder) {
  expect_probed_rates({.jitter = 20ms, .jitter_reorders = false}, 0.25);
}

TEST(UplinkProbe, MeasuresAnUplinkThatIsFasterThanEveryPeersDownlink) {
  StarNetwork network({.uplink_mbps = 200, .downlink_mbps = std::vector<double>(10, 50)});
  network.advance_time(3s);
  EXPECT_NEAR(network.get_estimated_mbps(), 200, 10);
}

TEST(UplinkProbe, NineTenthsOfTheSinglePeerNodesThatStartTogetherFindTheirRates) {
  constexpr LinkId kPeerCount = 64;
  for (const Duration queue_capacity : {5ms, 100ms}) {
    SCOPED_TRACE("queue_ms=" + std::to_string(queue_capacity / 1ms));
    // The downlink of the centre carries the trains of four peers.
    StarNetwork network(
        {.rtts = std::vector<Duration>(kPeerCount, 20ms), .queue_capacity = queue_capacity});
    network.advance_time(60s);
    std::vector<double> rates;
    for (LinkId link_id = 0; link_id < kPeerCount; ++link_id) {
      rates.push_back(network.get_peer(link_id).transport->get_uplink_rate());
    }
    std::ranges::sort(rates);
    EXPECT_GT(rates[kPeerCount / 10], testnet::from_mbps(85));
    EXPECT_LT(rates.back(), testnet::from_mbps(125));
  }
}

}  // namespace
}  // namespace blockrelay
