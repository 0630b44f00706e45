#include <gtest/gtest.h>

#include "tests/support/packets.h"
#include "tests/support/random.h"
#include "tests/transport_support/star_network.h"
#include "transport/sent_packet.h"

namespace blockrelay {
namespace {

constexpr testnet::NodeIndex kSenderNodes[] = {0};

void queue_bulk_messages(StarNetwork& network, LinkId link_id, int message_count) {
  const SharedBytes message = share_bytes(Bytes(kMaxMessageBytes));
  for (int index = 0; index < message_count; ++index) {
    network.get_sender().transport->send_message(link_id, Channel::kBulk, message);
  }
  network.poll_endpoints();
}

TEST(Delivery, DeliversMessagesOnceAndInOrderDespiteLossReorderingAndDuplication) {
  for (const std::uint64_t seed : get_test_seeds(10)) {
    SCOPED_TRACE(describe_seed(seed));
    TestRandom random(seed);
    StarNetwork network(
        {.seed = seed, .rtts = {40ms}, .loss_rate = 0.3, .duplication_rate = 0.1, .jitter = 30ms});
    network.advance_time(120ms);
    Transport& transport = *network.get_sender().transport;
    const Channel channel = seed % 2 == 0 ? Channel::kControl : Channel::kBulk;
    std::vector<std::size_t> sizes{0, 1, kMaxDatagramBytes, kMaxDatagramBytes + 1,
                                   kMaxMessageBytes};
    while (sizes.size() < 300) sizes.push_back(random() % (1 << random() % 14));
    std::vector<Bytes> expected_messages;
    for (const std::size_t size : sizes) {
      expected_messages.push_back(make_random_bytes(random, size));
      transport.send_message(0, channel, share_bytes(expected_messages.back()));
    }
    network.poll_endpoints();
    ASSERT_TRUE(
        network.run_until([&] { return transport.get_queued_bytes(0, channel) == 0; }, 10s));
    network.advance_time(2s);
    EXPECT_TRUE(network.get_peer(0).received_messages == expected_messages);
    EXPECT_EQ(transport.get_unsent_bytes(0, channel), 0);
  }
}

TEST(Delivery, ReportsEachLostDatagramSoonAfterOneRtt) {
  StarNetwork network({.uplink_mbps = 20, .rtts = {100ms}, .loss_rate = 0.03});
  network.advance_time(2s);
  TestEndpoint& sender = network.get_sender();
  sender.target_links.set(0);
  sender.unsent_data_count = 1'000;
  network.poll_endpoints();
  network.advance_time(2s);
  ASSERT_FALSE(sender.lost_datagrams.empty());
  EXPECT_EQ(sender.lost_datagrams.size() + network.get_peer(0).received_datagrams.size(), 1'000);
  for (const auto& datagram : sender.lost_datagrams) {
    EXPECT_LT(to_milliseconds(datagram.time - datagram.send_time), 140);
  }
}

TEST(Delivery, ReportsFewDeliveredDatagramsAsLostAtHeavyLoss) {
  StarNetwork network({.uplink_mbps = 200, .loss_rate = 0.3});
  network.advance_time(5s);
  EXPECT_NEAR(network.send_burst(network.get_all_links(), 400ms).lost_share, 0.3, 0.02);
}

TEST(Delivery, ReportsTheLossOfAFinalDatagramSoonAfterOneRtt) {
  StarNetwork network({.uplink_mbps = 20, .rtts = {100ms}});
  network.advance_time(10s);
  TestEndpoint& sender = network.get_sender();
  const auto partition_id = network.get_model().add_partition(kSenderNodes);
  sender.target_links.set(0);
  sender.unsent_urgent_count = 1;
  network.poll_endpoints();
  network.get_model().remove_partition(partition_id);
  EXPECT_TRUE(network.run_until([&] { return sender.lost_datagrams.size() == 1; }, 140ms));
}

TEST(Delivery, SendsNoPingAfterAShortMessageOnAnIdleLink) {
  StarNetwork network({.uplink_mbps = 20, .rtts = {100ms}});
  network.advance_time(10s);
  Transport& transport = *network.get_sender().transport;
  const std::uint64_t initial_bytes = transport.get_link_statistics(0).sent_bytes;
  constexpr int kMessageCount = 40;
  for (int index = 0; index < kMessageCount; ++index) {
    transport.send_message(0, Channel::kControl, share_bytes(Bytes(1)));
    network.poll_endpoints();
    network.advance_time(50ms);
  }
  EXPECT_LT(transport.get_link_statistics(0).sent_bytes - initial_bytes,
            1.5 * kMessageCount * kPacketOverheadBytes);
}

TEST(Delivery, ReachesASilentPeerSoonAfterItsReturnOnAnIdleLink) {
  for (const Duration outage : {3100ms, 3400ms, 3700ms}) {
    StarNetwork network({.rtts = {20ms}});
    network.advance_time(10s);
    const auto partition_id = network.get_model().add_partition(kSenderNodes);
    network.advance_time(outage);
    network.get_model().remove_partition(partition_id);
    const TimePoint return_time = network.get_time();
    const auto has_received = [&] {
      return network.get_peer(0).transport->get_link_statistics(0).last_receive_time > return_time;
    };
    EXPECT_TRUE(network.run_until(has_received, 220ms)) << to_seconds(outage);
  }
}

TEST(Delivery, ResumesSoonAfterAPartition) {
  for (const Duration outage : {1s, 3s, 8s}) {
    StarNetwork network({.uplink_mbps = 50, .rtts = {100ms}});
    network.advance_time(2s);
    const auto partition_id = network.get_model().add_partition(kSenderNodes);
    queue_bulk_messages(network, 0, 6);
    network.advance_time(outage);
    network.get_model().remove_partition(partition_id);
    const auto& messages = network.get_peer(0).received_messages;
    EXPECT_TRUE(network.run_until([&] { return !messages.empty(); }, 500ms)) << to_seconds(outage);
    EXPECT_TRUE(network.run_until([&] { return messages.size() == 6; }, 500ms))
        << to_seconds(outage);
  }
}

TEST(Delivery, SendsControlAndUrgentTrafficAheadOfABacklog) {
  StarNetwork network({.uplink_mbps = 20, .rtts = {20ms, 20ms}});
  network.send_continuously(LinkSet().set(0), 1s);
  queue_bulk_messages(network, 1, 4);
  network.get_sender().transport->send_message(1, Channel::kControl, share_bytes({7}));
  network.get_sender().target_links = LinkSet().set(1);
  network.get_sender().unsent_data_count = 0;
  network.get_sender().unsent_urgent_count = 25;
  network.advance_time(25ms);
  EXPECT_EQ(network.get_peer(1).received_messages, std::vector<Bytes>{{7}});
  EXPECT_EQ(network.get_peer(1).received_datagrams.size(), 25);
}

TEST(Delivery, CombinesSmallFramesInOnePacket) {
  StarNetwork network({.rtts = {20ms}});
  network.advance_time(1500ms);
  const std::uint64_t initial_count = network.get_model().get_node_counters(0).sent_packet_count;
  network.get_sender().transport->send_message(0, Channel::kControl, share_bytes({1}));
  network.get_sender().transport->send_message(0, Channel::kControl, share_bytes({2}));
  network.get_sender().target_links.set(0);
  network.get_sender().unsent_urgent_count = 5;
  network.poll_endpoints();
  EXPECT_EQ(network.get_model().get_node_counters(0).sent_packet_count, initial_count + 1);
  network.advance_time(20ms);
  EXPECT_EQ(network.get_peer(0).received_messages.size(), 2);
  EXPECT_EQ(network.get_peer(0).received_datagrams.size(), 5);
}

TEST(Delivery, DividesAFifthOfAContendedUplinkAmongBulkLinks) {
  StarNetwork network({.uplink_mbps = 20, .rtts = {20ms, 20ms, 200ms}});
  network.advance_time(2s);
  queue_bulk_messages(network, 1, 4);
  queue_bulk_messages(network, 2, 4);
  EXPECT_NEAR(network.send_continuously(LinkSet().set(0), 2s).delivered_mbps, 16, 0.5);
  const Transport& transport = *network.get_sender().transport;
  EXPECT_NEAR(transport.get_unsent_bytes(1, Channel::kBulk), 4 * kMaxMessageBytes - 470e3, 20e3);
  EXPECT_NEAR(transport.get_unsent_bytes(2, Channel::kBulk), 4 * kMaxMessageBytes - 470e3, 20e3);
}

// A request for one link would let a draft for that link overtake a block for another.
TEST(Delivery, OffersEveryWritableLinkForDataBesideARateLimitedLink) {
  StarNetwork network({.rtts = {20ms, 20ms, 20ms}, .downlink_mbps = {5}});
  network.advance_time(2s);
  network.send_continuously(network.get_all_links(), 1s);
  network.get_sender().omitted_links = {};
  network.send_continuously(network.get_all_links(), 200ms);
  EXPECT_TRUE(network.get_sender().omitted_links == LinkSet().set(0));
}

TEST(Delivery, SendsBulkPacketsInRunsPerLink) {
  StarNetwork network({.uplink_mbps = 500, .rtts = {20ms, 20ms, 20ms}});
  network.advance_time(2200ms);
  Transport& transport = *network.get_sender().transport;
  for (const LinkId link_id : {0, 1, 2}) {
    transport.send_message(link_id, Channel::kBulk, share_bytes(Bytes(kMaxMessageBytes)));
  }
  std::vector<LinkId> link_ids;
  for (OutgoingPacket& packet : poll_packets(network.get_time(), transport)) {
    link_ids.push_back(packet.link_id);
  }
  const std::size_t run_count = std::unique(link_ids.begin(), link_ids.end()) - link_ids.begin();
  EXPECT_GE(run_count, 3);
  EXPECT_GE(link_ids.size(), 6 * run_count);
}

TEST(Delivery, SendsOnePacketPerSecondOnEachOfEightIdleLinks) {
  StarNetwork network({.rtts = std::vector<Duration>(8, 80ms)});
  network.advance_time(5s);
  const LinkStatistics& statistics = network.get_peer(0).transport->get_link_statistics(0);
  std::size_t packet_count = 0;
  for (int step = 0; step < 300; ++step) {
    const TimePoint previous_time = statistics.last_receive_time;
    network.advance_time(100ms);
    packet_count += statistics.last_receive_time != previous_time;
  }
  EXPECT_EQ(packet_count, 30);
}

TEST(Delivery, KeepsASingleIdleLinkMeasuredWithTwoPacketsPerSecond) {
  StarNetwork network({.rtts = {80ms}});
  network.advance_time(5s);
  const std::uint64_t initial_count = network.get_model().get_total_counters().sent_packet_count;
  network.advance_time(30s);
  EXPECT_EQ(network.get_model().get_total_counters().sent_packet_count - initial_count, 2 * 60);
  const LinkStatistics& statistics = network.get_sender().transport->get_link_statistics(0);
  EXPECT_LE(to_seconds(network.get_time() - statistics.last_receive_time), 0.5);
  EXPECT_NEAR(to_milliseconds(statistics.min_rtt), 80, 1);
  EXPECT_EQ(statistics.lost_packet_count, 0);
}

}  // namespace
}  // namespace blockrelay
