// A loaded host can only delay a packet. Lower bounds are therefore exact, and upper bounds apply
// to the fastest of many samples. No test has more packets in flight than a default socket buffer
// holds.
#include <gtest/gtest.h>
#include <netinet/udp.h>

#include "tests/testnet/udp_client.h"

namespace blockrelay::testnet {
namespace {

constexpr Duration kReceiveTimeout = 30s;
constexpr double kUnlimitedRate = 1e9;
/// A packet of kWirePayload takes 10 ms at this rate.
constexpr double kSlowRate = 10'000;
const Bytes kWirePayload(100 - kPacketHeaderBytes, 7);

struct LinkOptions {
  double uplink_rate = kUnlimitedRate;
  double downlink_rate = kUnlimitedRate;
  PathProperties path{.one_way_delay = 1ms};
  Duration queue_capacity = 10s;
};

/// The options apply from sender to receiver, which belong to different emulator threads.
struct EmulatedLink {
  explicit EmulatedLink(const LinkOptions& options)
      : emulator(
            {.nodes = {{options.uplink_rate, kUnlimitedRate},
                       {kUnlimitedRate, options.downlink_rate}},
             .get_path = [=](NodeIndex source,
                             NodeIndex) { return source == 0 ? options.path : PathProperties(); },
             .queue_capacity = options.queue_capacity},
            {.thread_count = 2, .min_path_delay = 1ms}) {
    sender.send_packet({});
    while (emulator.get_model().get_node_counters(0).sent_packet_count == 0) sched_yield();
    receiver.send_packet({});
    EXPECT_TRUE(sender.receive_packet(kReceiveTimeout));
  }

  /// Skips the empty packet that registered the sender's port.
  Bytes receive_payload() {
    Bytes payload;
    while (payload.empty()) payload = receiver.receive_packet(kReceiveTimeout).value();
    return payload;
  }

  /// Sends a burst that the kernel gives one timestamp.
  void send_burst(std::size_t packet_count) {
    sender.set_option(SOL_UDP, UDP_SEGMENT, kWirePayload.size());
    sender.send_packet(Bytes(packet_count * kWirePayload.size(), kWirePayload.front()));
  }

  /// Returns how many packets of a burst arrive before a marker that is sent after it.
  std::size_t count_arrivals(std::size_t packet_count) {
    send_burst(packet_count);
    const Bytes marker{++marker_count};
    for (std::size_t count = 0;;) {
      const std::optional<Bytes> payload = receiver.receive_packet(5ms);
      if (payload == marker) return count;
      if (!payload) sender.send_packet(marker);
      count += payload == kWirePayload;
    }
  }

  /// Expects that a burst never takes less than expected_time, and at least once at most 5% more.
  void expect_burst_time(std::size_t packet_count, Duration expected_time) {
    const TimePoint deadline = std::chrono::steady_clock::now() + kReceiveTimeout;
    for (TimePoint start; (start = std::chrono::steady_clock::now()) < deadline;) {
      send_burst(packet_count);
      for (std::size_t index = 0; index < packet_count; ++index) {
        ASSERT_EQ(receive_payload(), kWirePayload);
      }
      const double ratio =
          to_seconds(std::chrono::steady_clock::now() - start) / to_seconds(expected_time);
      ASSERT_GE(ratio, 0.999);
      if (ratio <= 1.05) return;
    }
    FAIL() << "every burst took more than 105% of " << to_milliseconds(expected_time) << " ms";
  }

  LinkEmulator emulator;
  UdpClient sender{emulator, 0, 1};
  UdpClient receiver{emulator, 1, 0};
  std::uint8_t marker_count = 0;
};

TEST(LinkEmulator, DelaysPackets) {
  EmulatedLink({.path = {.one_way_delay = 150ms}}).expect_burst_time(1, 150ms);
}

TEST(LinkEmulator, LimitsTheUplinkRateIncludingHeaders) {
  EmulatedLink({.uplink_rate = kSlowRate}).expect_burst_time(30, 301ms);
}

TEST(LinkEmulator, LimitsTheDownlinkRateIncludingHeaders) {
  EmulatedLink({.downlink_rate = kSlowRate}).expect_burst_time(30, 301ms);
}

TEST(LinkEmulator, DropsPacketsBeyondTheQueueCapacity) {
  EXPECT_EQ(EmulatedLink({.uplink_rate = kSlowRate, .queue_capacity = 205ms}).count_arrivals(50),
            20u);
  EXPECT_EQ(EmulatedLink({.downlink_rate = kSlowRate, .queue_capacity = 205ms}).count_arrivals(50),
            20u);
}

TEST(LinkEmulator, LosesPackets) {
  EmulatedLink link({.path = {.one_way_delay = 1ms, .loss_rate = 0.2}});
  std::size_t count = 0;
  for (int burst = 0; burst < 40; ++burst) count += link.count_arrivals(50);
  EXPECT_NEAR(count, 1'600, 100);  // The standard deviation is 18.
}

TEST(LinkEmulator, KeepsPayloadsAndTheirOrder) {
  EmulatedLink link({});
  std::vector<Bytes> payloads;
  for (const std::size_t size : {1'232, 1'232, 1'232, 1, 1, 700, 1'232}) {
    link.sender.send_packet(payloads.emplace_back(size, payloads.size()));
  }
  for (const Bytes& payload : payloads) EXPECT_EQ(link.receive_payload(), payload);
  EXPECT_FALSE(link.emulator.get_statistics().lateness_counts.empty());
}

}  // namespace
}  // namespace blockrelay::testnet
