#include <gtest/gtest.h>

#include "tests/support/packets.h"
#include "tests/transport_support/star_network.h"

namespace blockrelay {
namespace {

using Falsifier = void (*)(Acknowledgement&);

void freeze_timestamps(Acknowledgement& ack) {
  ack.timestamp = {};
  for (PacketArrival& arrival : ack.arrivals) arrival.age = {};
}

void overstate_ack_delay(Acknowledgement& ack) {
  ack.timestamp += 1s;
  for (PacketArrival& arrival : ack.arrivals) arrival.age += 1s;
}

void scatter_timestamps(Acknowledgement& ack) {
  ack.timestamp += 1us * (testnet::mix_bits(ack.ranges.front().end) >> 15);
}

void omit_arrivals(Acknowledgement& ack) { ack.arrivals.clear(); }

void deny_all_but_the_last_packet(Acknowledgement& ack) {
  ack.ranges = {{ack.ranges.front().end - 1, ack.ranges.front().end}};
  ack.arrivals.clear();
}

void deny_losses(Acknowledgement& ack) {
  ack.ranges = {{ack.ranges.back().begin, ack.ranges.front().end}};
}

/// Peer 0 is the nearest one, so its feedback arrives first.
StarOptions make_liar_options(Falsifier falsifier, std::size_t peer_count) {
  StarOptions options{.uplink_mbps = 20, .rtts = std::vector<Duration>(peer_count, 60ms)};
  options.rtts.front() = 20ms;
  options.falsify_ack = [=](std::size_t peer_index, Acknowledgement& ack) {
    if (peer_index == 0) falsifier(ack);
  };
  return options;
}

class FalseFeedback : public testing::TestWithParam<Falsifier> {};

TEST_P(FalseFeedback, ChangesNeitherTheEstimateNorTheOtherLinksRate) {
  for (const std::size_t peer_count : {4, 10}) {
    SCOPED_TRACE("peer_count=" + std::to_string(peer_count));
    StarNetwork network(make_liar_options(GetParam(), peer_count));
    network.advance_time(5s);
    EXPECT_NEAR(network.get_estimated_mbps(), 20, 1);
    network.send_continuously(network.get_all_links(), 4s);
    EXPECT_NEAR(network.get_estimated_mbps(), 20, 2);
    EXPECT_GT(network.send_continuously(network.get_all_links().reset(0), 2s).delivered_mbps, 18);
  }
}

TEST(FalseTimestamps, LetNoProbeStopTheOtherLinksForLong) {
  const Falsifier stretch_timestamps = [](Acknowledgement& ack) {
    ack.timestamp *= 100;
    for (PacketArrival& arrival : ack.arrivals) arrival.age *= 100;
  };
  StarOptions options = make_liar_options(stretch_timestamps, 4);
  std::fill(options.rtts.begin() + 1, options.rtts.end(), 200ms);
  options.has_policer = true;
  options.burst_bytes = 800e3;
  StarNetwork network(options);
  network.advance_time(700ms);
  TestEndpoint& sender = network.get_sender();
  sender.target_links = LinkSet().set(1);
  for (int index = 0; index < 200; ++index) {
    sender.unsent_urgent_count = 1;
    network.poll_endpoints();
    ASSERT_TRUE(network.run_until([&] { return sender.unsent_urgent_count == 0; }, 500ms));
    network.advance_time(50ms);
  }
}

TEST(FalseRanges, DoNotDecideTheCapacityBehindASmallPolicer) {
  StarOptions options = make_liar_options(deny_all_but_the_last_packet, 3);
  options.uplink_mbps = 100;
  options.has_policer = true;
  options.burst_bytes = 16e3;
  StarNetwork network(options);
  network.advance_time(15s);
  EXPECT_NEAR(network.get_estimated_mbps(), 100, 25);
}

TEST_P(FalseFeedback, DoesNotHideASlowerUplink) {
  StarNetwork network(make_liar_options(GetParam(), 4));
  network.send_continuously(network.get_all_links(), 3s);
  network.get_model().set_uplink_rate(0, testnet::from_mbps(8));
  network.advance_time(5s);
  EXPECT_NEAR(network.get_estimated_mbps(), 8, 1);
}

TEST_P(FalseFeedback, DoesNotLowerTheRtt) {
  StarNetwork network(make_liar_options(GetParam(), 4));
  network.send_continuously(network.get_all_links(), 1s);
  EXPECT_GE(to_milliseconds(network.get_sender().transport->get_link_statistics(0).min_rtt), 20);
}

TEST_P(FalseFeedback, GainsNoMoreThanItsShareForReliableMessages) {
  StarNetwork network(make_liar_options(GetParam(), 4));
  network.advance_time(2s);
  Transport& transport = *network.get_sender().transport;
  const SharedBytes message = share_bytes(Bytes(kMaxMessageBytes));
  for (LinkId index = 0; index < 80; ++index)
    transport.send_message(index % 4, Channel::kBulk, message);
  const std::uint64_t initial_bytes = transport.get_link_statistics(0).sent_bytes;
  network.poll_endpoints();
  network.advance_time(2s);
  EXPECT_LT(transport.get_link_statistics(0).sent_bytes - initial_bytes,
            0.27 * 2 * testnet::from_mbps(20));
}

INSTANTIATE_TEST_SUITE_P(, FalseFeedback,
                         testing::Values(freeze_timestamps, overstate_ack_delay, scatter_timestamps,
                                         omit_arrivals, deny_all_but_the_last_packet, deny_losses));

/// Passes a packet to the sender as if peer 0 had sent it.
void inject_packet(StarNetwork& network, const PacketHeader& header,
                   std::optional<FrameHeader> frame = {}) {
  Bytes packet;
  WireWriter writer(packet);
  write_packet_header(writer, header);
  if (frame) write_frame_header(writer, *frame);
  if (frame && frame->type == FrameType::kDownlinkRate) writer.write_integer(std::uint32_t{1});
  network.get_sender().transport->handle_packets(network.get_time(), network.get_time(), 0,
                                                 make_run(packet));
  network.poll_endpoints();
}

TEST(FalseHeader, PingsWithScatteredNumbersTakeLittleOfTheUplink) {
  StarNetwork network({.uplink_mbps = 10});
  network.advance_time(2s);
  network.send_continuously(network.get_all_links().reset(0), 0s);
  network.get_model().add_partition(std::array{testnet::NodeIndex{1}});
  const LinkStatistics& statistics = network.get_sender().transport->get_link_statistics(0);
  const std::uint64_t initial_bytes = statistics.sent_bytes;
  for (std::uint64_t index = 0; index < 20'000; ++index) {
    inject_packet(network, {1'000'000 + 2 * index, AckPolicy::kImmediate});
    network.advance_time(50us);
  }
  EXPECT_LT(statistics.sent_bytes - initial_bytes, 0.25 * testnet::from_mbps(10));
}

TEST(FalseHeader, AJumpOfThePacketNumberDiscardsOnlyItsSendersPackets) {
  StarNetwork network({.uplink_mbps = 10});
  network.advance_time(1s);
  network.get_model().add_partition(std::array{testnet::NodeIndex{1}},
                                    testnet::PartitionDirection::kInbound);
  inject_packet(network, {1'000'000});
  for (const std::uint8_t index : {0, 1}) {
    network.get_peer(index).transport->send_message(0, Channel::kControl, share_bytes({index}));
  }
  network.poll_endpoints();
  network.advance_time(1s);
  EXPECT_EQ(network.get_sender().received_messages, std::vector<Bytes>{{1}});
}

/// Peer 0 guesses perfectly: it acknowledges each packet within 1 ms of its departure.
struct EarlyAcknowledgement : testing::Test {
  void advance_time(Duration duration) {
    for (const TimePoint end_time = network.get_time() + duration; network.get_time() < end_time;) {
      while (acknowledge_next_packet()) ++acknowledged_count;
      network.poll_endpoints();
      network.advance_time(1ms);
    }
  }

  /// Returns false if the packet is unsent, for which a node would ban the peer.
  bool acknowledge_next_packet() {
    const TimePoint now = network.get_time();
    Bytes packet;
    WireWriter writer(packet);
    write_packet_header(writer, {.packet_number = ++packet_number, .has_ack = true});
    write_acknowledgement(writer, {now - start_time,
                                   {{acknowledged_count, acknowledged_count + 1}},
                                   {{acknowledged_count, 0ms}}});
    try {
      transport.handle_packets(now, now, 0, make_run(packet));
    } catch (const InputError&) {
      return false;
    }
    return true;
  }

  StarNetwork network{{.uplink_mbps = 20, .rtts = std::vector<Duration>(4, 60ms)}};
  Transport& transport = *network.get_sender().transport;
  const TimePoint start_time = network.get_time();
  std::uint64_t packet_number = 0;
  std::uint64_t acknowledged_count = 0;
};

TEST_F(EarlyAcknowledgement, ShortensOnlyItsOwnRttAndGainsNoUplink) {
  network.get_model().add_partition(std::array{testnet::NodeIndex{1}});
  network.advance_time(181ms);  // The links come up.
  advance_time(3s);
  EXPECT_LE(transport.get_link_statistics(0).min_rtt, 1ms);
  EXPECT_GE(transport.get_link_statistics(1).min_rtt, 60ms);
  EXPECT_NEAR(network.get_estimated_mbps(), 20, 1);

  const std::uint64_t initial_bytes = transport.get_link_statistics(0).sent_bytes;
  network.send_continuously(network.get_all_links(), 0s);
  advance_time(3s);
  EXPECT_LT(transport.get_link_statistics(0).sent_bytes - initial_bytes,
            0.27 * 3 * testnet::from_mbps(20));
  EXPECT_NEAR(network.get_estimated_mbps(), 20, 2);

  network.get_model().set_uplink_rate(0, testnet::from_mbps(8));
  advance_time(5s);
  EXPECT_NEAR(network.get_estimated_mbps(), 8, 1);
}

TEST(FalseHeader, ADownlinkRateLimitsOnlyItsOwnLink) {
  StarNetwork network({.uplink_mbps = 10});
  network.advance_time(3s);
  inject_packet(network, {500}, FrameHeader{FrameType::kDownlinkRate, 4});
  network.get_model().add_partition(std::array{testnet::NodeIndex{1}});
  const LinkStatistics& statistics = network.get_sender().transport->get_link_statistics(0);
  const std::uint64_t initial_bytes = statistics.sent_bytes;
  EXPECT_GT(network.send_burst(network.get_all_links(), 200ms).delivered_mbps, 9.7);
  EXPECT_LT(statistics.sent_bytes - initial_bytes, 5'000);
}

TEST(FalseHeader, AGrantLimitsOnlyItsOwnLink) {
  StarNetwork network({.uplink_mbps = 20, .rtts = {20ms, 60ms, 60ms}});
  Transport& transport = *network.get_sender().transport;
  network.advance_time(3s);
  network.get_model().add_partition(std::array{testnet::NodeIndex{1}});
  Bytes packet;
  WireWriter writer(packet);
  write_packet_header(writer, {.packet_number = 1'000, .has_ack = true, .has_grant = true});
  write_acknowledgement(writer, {.ranges = {{0, 1}}});
  write_grant(writer, 0);
  transport.handle_packets(network.get_time(), network.get_time(), 0, make_run(packet));
  const std::uint64_t initial_bytes = transport.get_link_statistics(0).sent_bytes;
  EXPECT_GT(network.send_burst(network.get_all_links(), 200ms).delivered_mbps, 18.5);
  EXPECT_LT(transport.get_link_statistics(0).sent_bytes - initial_bytes, 15'000);
}

TEST(FalseHeader, AnMtuFailureAffectsOnlyItsOwnLink) {
  StarNetwork network({.uplink_mbps = 10});
  network.advance_time(1s);
  inject_packet(network, {1'000'000}, FrameHeader{FrameType::kMtuFailure});
  EXPECT_TRUE(network.get_sender().transport->get_link_statistics(0).is_unusable);
  EXPECT_FALSE(network.get_sender().transport->get_link_statistics(1).is_unusable);
}

}  // namespace
}  // namespace blockrelay
