#include "transport/downlink_allocator.h"

#include <gtest/gtest.h>

#include "tests/support/random.h"
#include "tests/transport_support/star_network.h"
#include "transport/congestion_control.h"
#include "transport/link.h"

namespace blockrelay {
namespace {

using testnet::from_mbps;

/// Ten peers with 10 Mbit/s each send to the centre of the star, whose downlink has 40 Mbit/s.
class FanIn {
 public:
  explicit FanIn(StarOptions options) : network_(set_uplink(std::move(options))) {
    network_.advance_time(20s);
  }

  void set_sending(LinkId link_id, bool is_sending) {
    network_.get_peer(link_id).target_links = LinkSet().set(0);
    network_.get_peer(link_id).unsent_data_count = is_sending ? SIZE_MAX : 0;
    network_.poll_endpoints();
  }
  void start_all_peers() {
    for (LinkId link_id = 0; link_id < kPeerCount; ++link_id) set_sending(link_id, true);
  }

  TransferResult measure_transfer(Duration duration) {
    TestEndpoint& receiver = network_.get_sender();
    receiver.received_datagrams.clear();
    const std::vector<double> initial_bytes = get_received_bytes();
    network_.advance_time(duration);
    TransferResult result{.peer_mbps = get_received_bytes()};
    for (LinkId link_id = 0; link_id < kPeerCount; ++link_id) {
      double& mbps = result.peer_mbps[link_id];
      mbps = (mbps - initial_bytes[link_id]) / to_seconds(duration) / from_mbps(1);
      result.delivered_mbps += mbps;
    }
    return result;
  }
  /// Includes the queue of the downlink.
  Duration get_smoothed_rtt(LinkId link_id) {
    return network_.get_peer(link_id).transport->get_link_statistics(0).smoothed_rtt;
  }

 private:
  static constexpr LinkId kPeerCount = 10;

  static StarOptions set_uplink(StarOptions options) {
    options.uplink_mbps = 10;
    return options;
  }
  std::vector<double> get_received_bytes() {
    std::vector<double> byte_counts;
    for (LinkId link_id = 0; link_id < kPeerCount; ++link_id) {
      byte_counts.push_back(
          network_.get_sender().transport->get_link_statistics(link_id).received_bytes);
    }
    return byte_counts;
  }

  StarNetwork network_;
};

TEST(DownlinkGrants, FillTheLineAndDivideItEquallyWhateverTheRtts) {
  for (const std::uint64_t seed : get_test_seeds(3)) {
    SCOPED_TRACE(describe_seed(seed));
    FanIn fan_in({.seed = seed, .loss_rate = 0.01, .jitter = 20ms, .jitter_reorders = false});
    fan_in.start_all_peers();
    fan_in.measure_transfer(1s);
    const TransferResult result = fan_in.measure_transfer(2s);
    EXPECT_GT(result.delivered_mbps, 39.5);
    EXPECT_GT(std::ranges::min(result.peer_mbps), 3.5);
  }
}

TEST(DownlinkGrants, GiveAnUnusedShareToTheOtherLinks) {
  FanIn fan_in({});
  fan_in.start_all_peers();
  fan_in.measure_transfer(1s);
  for (LinkId link_id = 0; link_id < 5; ++link_id) fan_in.set_sending(link_id, false);
  fan_in.measure_transfer(1s);
  EXPECT_GT(fan_in.measure_transfer(1s).delivered_mbps, 39);
}

TEST(DownlinkGrants, KeepADeepQueueShortForAMinute) {
  FanIn fan_in({.queue_capacity = 1s});
  fan_in.start_all_peers();
  EXPECT_GT(fan_in.measure_transfer(60s).delivered_mbps, 0.97 * 40);
  // The idle RTT is 30 ms.
  EXPECT_LT(fan_in.get_smoothed_rtt(1), 130ms);
}

TEST(DownlinkGrants, AreNotSentOnWireVersion2) {
  // A grant would end the test with an InputError.
  FanIn fan_in({.wire_version = 2});
  fan_in.start_all_peers();
  EXPECT_GT(fan_in.measure_transfer(3s).delivered_mbps, 25);
}

TEST(DownlinkGrants, ReachAnIdlePeerWithTheNextShortPacket) {
  const TimePoint now = TimePoint() + 10s;
  PathLimiter limiter;
  TransportLink link(now, limiter, kMaxWireVersion);
  std::vector<ByteSpan> datagrams;
  AckReport report;
  // A packet with the number 0 that requests no acknowledgement.
  ASSERT_TRUE(link.handle_packet(now, now, Bytes{0, 0}, datagrams, report));
  // A link's first packet is a ping, which has an acknowledgement in any case.
  OutgoingPacket ping;
  link.start_due_packet(now, ping);
  link.finish_packet(now, std::nullopt, ping);
  link.set_grant(from_mbps(5));
  OutgoingPacket packet;
  link.start_packet(now, /*first_frame_bytes=*/100, packet);
  link.finish_packet(now, std::nullopt, packet);
  WireReader reader(packet.head);
  EXPECT_TRUE(read_packet_header(reader).has_grant);
}

TEST(DownlinkGrants, ReplaceTheLimitByLoss) {
  const auto measure_packet_interval = [](std::optional<double> grant) {
    TimePoint now = TimePoint() + 10s;
    PathLimiter limiter;
    limiter.set_grant(now, grant);
    for (int index = 0; index < 100; ++index, now += 1ms) {
      limiter.handle_outcome(now + 200ms, {.send_time = now, .wire_bytes = kMaxWireBytes},
                             /*is_lost=*/index % 4 != 0, std::nullopt, /*loss_rate=*/0.75);
    }
    const SentPacket packet{.send_time = now + 200ms, .wire_bytes = kMaxWireBytes};
    limiter.add_packet(packet, 200ms);
    const TimePoint release_time = limiter.get_release_time();
    limiter.add_packet(packet, 200ms);
    return to_seconds(limiter.get_release_time() - release_time);
  };
  EXPECT_GT(measure_packet_interval(std::nullopt), kMaxWireBytes / from_mbps(10));
  EXPECT_NEAR(measure_packet_interval(from_mbps(20)), kMaxWireBytes / from_mbps(20), 1e-5);
}

TEST(DownlinkGrants, OnlyAQueueOnNearlyAllLinksIsASaturation) {
  const HostLoad host_load;
  CongestionControl congestion(std::nullopt, host_load);
  for (LinkId link_id = 0; link_id < 8; ++link_id) congestion.add_link(link_id);
  TimePoint now;
  const auto receive_packets = [&](LinkId delayed_count) {
    for (const TimePoint end_time = now + 500ms; now < end_time; now += 1ms) {
      for (LinkId link_id = 0; link_id < 8; ++link_id) {
        const Duration delay = link_id < delayed_count ? 50ms : 0ms;
        congestion.add_received_packet(
            now, link_id, {.arrival_time = now, .wire_bytes = 1'000, .one_way_delay = delay});
      }
    }
    return congestion.is_downlink_saturated(now);
  };
  EXPECT_FALSE(receive_packets(/*delayed_count=*/0));
  // These may be the queues of the senders' uplinks.
  EXPECT_FALSE(receive_packets(/*delayed_count=*/5));
  EXPECT_TRUE(receive_packets(/*delayed_count=*/8));
}

/// Eight links of a node whose uplink has 50 Mbit/s.
struct DownlinkAllocatorTest : testing::Test {
  DownlinkAllocatorTest() {
    allocator.set_uplink_rate(from_mbps(50));
    for (LinkId link_id = 0; link_id < 8; ++link_id) allocator.add_link(link_id);
  }

  /// Link 0 carries first_mbps, and each other link other_mbps. The first delayed_count links show
  /// a queue of 200 ms.
  void receive_packets(double first_mbps, double other_mbps, LinkId delayed_count) {
    for (const TimePoint end_time = now + 2s; now < end_time; now += 5ms) {
      for (LinkId link_id = 0; link_id < 8; ++link_id) {
        const double bytes = from_mbps(link_id == 0 ? first_mbps : other_mbps) * to_seconds(5ms);
        allocator.add_packet(link_id,
                             {.arrival_time = now, .wire_bytes = static_cast<std::size_t>(bytes)},
                             link_id < delayed_count ? 200ms : 0ms);
      }
    }
  }

  TimePoint now;
  DownlinkAllocator allocator;
};

TEST_F(DownlinkAllocatorTest, FalseTimestampsOfMostPeersCauseNoGrant) {
  receive_packets(6, 6, /*delayed_count=*/6);
  EXPECT_FALSE(allocator.get_grant(now));
  receive_packets(6, 6, /*delayed_count=*/8);
  EXPECT_TRUE(allocator.get_grant(now));
  EXPECT_FALSE(allocator.get_grant(now + 1s));
}

TEST_F(DownlinkAllocatorTest, RemembersTheCapacityForMinutes) {
  receive_packets(6, 6, /*delayed_count=*/0);
  EXPECT_FALSE(allocator.find_capacity(now));
  receive_packets(6, 6, /*delayed_count=*/8);
  EXPECT_NEAR(allocator.find_capacity(now + 60s).value_or(0), from_mbps(48), from_mbps(1));
  EXPECT_FALSE(allocator.find_capacity(now + 600s));
}

TEST_F(DownlinkAllocatorTest, AnotherFlowsQueueCausesNoGrantOnAnIdleNode) {
  receive_packets(0.1, 0.1, /*delayed_count=*/8);
  EXPECT_FALSE(allocator.get_grant(now));
}

TEST_F(DownlinkAllocatorTest, APeerThatIgnoresItsGrantDoesNotLowerThatOfTheOthers) {
  receive_packets(43, 1, /*delayed_count=*/8);
  EXPECT_GT(allocator.get_grant(now), from_mbps(50.0 / 8));
}

TEST_F(DownlinkAllocatorTest, KeepsAFairShareBesideAFlowThatFillsTheQueue) {
  receive_packets(10, 10, /*delayed_count=*/8);
  receive_packets(3, 3, /*delayed_count=*/8);
  EXPECT_GT(allocator.get_grant(now), from_mbps(4.5));
}

}  // namespace
}  // namespace blockrelay
