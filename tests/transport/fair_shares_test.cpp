#include <gtest/gtest.h>

#include <algorithm>

#include "tests/transport_support/star_network.h"

namespace blockrelay {
namespace {

/// Queues more than the uplink can send during a test, as the replies to a flood would.
void queue_backlog(StarNetwork& network, LinkId link_id, Channel channel) {
  const SharedBytes message = share_bytes(Bytes(kMaxMessageBytes));
  for (int index = 0; index < 100; ++index) {
    network.get_sender().transport->send_message(link_id, channel, message);
  }
  network.poll_endpoints();
}

TEST(FairShares, ControlRepliesToAThirdOfThePeersLeaveABurstMostOfTheUplink) {
  StarNetwork network({.uplink_mbps = 20, .rtts = std::vector<Duration>(9, 2ms)});
  network.advance_time(5s);
  for (const LinkId link_id : {0, 1, 2}) queue_backlog(network, link_id, Channel::kControl);
  network.advance_time(1s);
  EXPECT_GT(network.send_burst(LinkSet(0b111'111'000), 400ms).delivered_mbps, 20 / 1.5);
}

TEST(FairShares, AFloodThatStartsWithABurstDelaysItBriefly) {
  StarNetwork network({.uplink_mbps = 20, .rtts = std::vector<Duration>(9, 2ms)});
  network.advance_time(5s);
  for (const LinkId link_id : {0, 1, 2}) queue_backlog(network, link_id, Channel::kControl);
  EXPECT_GT(network.send_burst(LinkSet(0b111'111'000), 400ms).delivered_mbps, 0.6 * 20);
}

TEST(FairShares, CongestedPeersThatReceivedEverythingDoNotSlowABurstToTheOthers) {
  StarNetwork network({.uplink_mbps = 20, .rtts = std::vector<Duration>(9, 250ms)});
  network.advance_time(5s);
  // To the sender, this is the same as an overflow of the four peers' downlinks.
  network.get_model().set_uplink_rate(0, testnet::from_mbps(3));
  network.send_continuously(LinkSet(0b1'111), 0s);
  ASSERT_TRUE(network.run_until([&] { return network.get_estimated_mbps() < 10; }, 2s));
  network.get_model().set_uplink_rate(0, testnet::from_mbps(20));
  network.send_continuously(network.get_all_links(), 100ms);
  EXPECT_NEAR(network.get_estimated_mbps(), 20, 1);
}

TEST(FairShares, ABlockKeepsTheCapacityThoughEarlierTrafficHasNearlyEndedItsHolding) {
  StarNetwork network({.uplink_mbps = 20, .rtts = std::vector<Duration>(9, 2ms)});
  network.advance_time(5s);
  network.get_model().set_uplink_rate(0, testnet::from_mbps(12));
  network.send_continuously(LinkSet(0b1'111), 900ms);
  network.get_sender().transport->start_block();
  const auto measure_sent_mbps = [&](Duration duration) {
    const std::uint64_t initial_bytes = network.get_model().get_node_counters(0).sent_bytes;
    network.advance_time(duration);
    const double sent_bytes = network.get_model().get_node_counters(0).sent_bytes - initial_bytes;
    return sent_bytes / to_seconds(duration) / testnet::from_mbps(1);
  };
  network.send_continuously(network.get_all_links(), 600ms);
  EXPECT_NEAR(measure_sent_mbps(200ms), 20, 1);
  network.advance_time(2s);
  EXPECT_LT(network.get_estimated_mbps(), 13);
  EXPECT_LT(measure_sent_mbps(1s), 13);
}

TEST(FairShares, ControlRepliesDoNotStarveBulkMessages) {
  StarNetwork network({.uplink_mbps = 20, .rtts = {2ms, 50ms}});
  network.advance_time(2s);
  queue_backlog(network, 0, Channel::kControl);
  queue_backlog(network, 1, Channel::kBulk);
  network.advance_time(10s);
  const Transport& transport = *network.get_sender().transport;
  EXPECT_GT(transport.get_link_statistics(1).sent_bytes, 0.35 * 10 * testnet::from_mbps(20));
}

TEST(FairShares, APeerThatDownloadsBulkMessagesKeepsItsPartOfABurst) {
  StarNetwork network({.uplink_mbps = 20, .rtts = std::vector<Duration>(9, 2ms)});
  network.advance_time(2s);
  queue_backlog(network, 0, Channel::kBulk);
  network.advance_time(2s);
  const TransferResult result = network.send_continuously(network.get_all_links(), 500ms);
  EXPECT_GT(result.peer_mbps[0], 0.9 * result.peer_mbps[1]);
  EXPECT_GT(result.delivered_mbps, 0.8 * 20);
}

TEST(FairShares, ManyLinksOfOneSubnetGetOneShare) {
  // Subnet 2 is idle, so subnets 0 and 1 divide its share too.
  StarNetwork network({.uplink_mbps = 10, .subnet_ids = {1, 2}});
  const LinkSet links = network.get_all_links().reset(1);
  network.send_continuously(links, 8s);
  const TransferResult result = network.send_continuously(links, 4s);
  EXPECT_NEAR(result.peer_mbps[0], 5, 0.3);
  EXPECT_NEAR(result.peer_mbps[2], 5.0 / 8, 0.1);
}

TEST(FairShares, ExemptRunsAreNotChargedToTheirLink) {
  // Link 2 has an eighth of link 0's share, and the sender selects the writable links in turn.
  StarNetwork network({.uplink_mbps = 10, .subnet_ids = {1, 2}});
  network.get_sender().share_exempt_links.set(2);
  const LinkSet links = network.get_all_links().reset(1);
  network.send_continuously(links, 8s);
  const TransferResult result = network.send_continuously(links, 4s);
  EXPECT_GT(result.peer_mbps[2], 0.9 * result.peer_mbps[0]);
  EXPECT_NEAR(result.peer_mbps[3], result.peer_mbps[0] / 8, 0.1);
}

TEST(FairShares, DiscardsOnlyTheFloodingPeersInput) {
  StarNetwork network({.rtts = {2ms, 2ms, 2ms, 2ms}});
  network.advance_time(2s);
  for (int step = 0; step < 1'000; ++step) {
    Transport& flooder = *network.get_peer(0).transport;
    while (flooder.get_unsent_bytes(0, Channel::kControl) < 500) {
      flooder.send_message(0, Channel::kControl, share_bytes({0}));
    }
    network.get_peer(1).transport->send_message(0, Channel::kControl, share_bytes({1}));
    network.poll_endpoints();
    network.advance_time(1ms);
  }
  network.advance_time(2ms);
  const TestEndpoint& node = network.get_sender();
  EXPECT_LT(std::ranges::count(node.received_messages, Bytes{0}), 60'000);
  EXPECT_EQ(std::ranges::count(node.received_messages, Bytes{1}), 1'000);
  EXPECT_GT(node.transport->get_link_statistics(0).throttled_packet_count, 0);
  EXPECT_EQ(node.transport->get_link_statistics(1).throttled_packet_count, 0);
}

}  // namespace
}  // namespace blockrelay
