#include <gtest/gtest.h>

#include "testnet/simulator/identity.h"
#include "testnet/simulator/simulated_endpoint.h"

namespace blockrelay::testnet {
namespace {

constexpr Duration kOneWayDelay = 50ms;
constexpr double kAccessRate = 1e6;

class RecordingNode final : public LinkListener {
 public:
  RecordingNode(NodeIndex node, PacketNetwork& network) : endpoint(node, now, network, *this) {}

  void handle_link_up(LinkId, const PeerInfo& peer) override {
    link_up_times.push_back(now);
    is_outbound = peer.is_outbound;
    wire_version = peer.wire_version;
  }
  void handle_link_down(LinkId) override { ++link_down_count; }
  void handle_packets(TimePoint arrival_time, LinkId, std::span<const ByteSpan> run) override {
    for (const ByteSpan packet : run)
      packets.emplace(arrival_time, Bytes(packet.begin(), packet.end()));
  }

  TimePoint now;
  SimulatedEndpoint endpoint;
  std::vector<TimePoint> link_up_times;
  bool is_outbound = false;
  WireVersion wire_version = 0;
  int link_down_count = 0;
  std::multimap<TimePoint, Bytes> packets;
};

class SimulatedLink : public testing::Test {
 protected:
  SimulatedLink() {
    restart_node(0);
    restart_node(1);
  }

  void restart_node(NodeIndex node) {
    nodes[node].emplace(node, network).now = event_loop.get_time();
  }

  void dial_peer(NodeIndex node) {
    nodes[node]->endpoint.dial_peer(make_simulated_address(1 - node));
  }

  void advance_time(Duration duration) {
    event_loop.schedule_task(event_loop.get_time() + duration, [&] { event_loop.request_stop(); });
    event_loop.run_until_stopped();
    for (auto& node : nodes) node->now = event_loop.get_time();
  }

  TimePoint run_node(NodeIndex node, TimePoint end_time) {
    while (network.find_next_delivery_time(node, end_time) < end_time) {
      const Delivery delivery = network.pop_delivery(node);
      nodes[node]->now = delivery.time;
      nodes[node]->endpoint.handle_delivery(delivery);
    }
    return network.find_next_delivery_time(node, end_time);
  }

  EventLoop event_loop{2, kOneWayDelay, std::bind_front(&SimulatedLink::run_node, this)};
  PacketNetwork network{{.nodes = {2, {kAccessRate, kAccessRate}},
                         .get_path = [](auto, auto) { return PathProperties{kOneWayDelay}; }},
                        event_loop};
  std::array<std::optional<RecordingNode>, 2> nodes;
};

TEST_F(SimulatedLink, UsesTheHighestCommonWireVersion) {
  network.get_max_wire_version = [](NodeIndex node) { return 2 + node; };
  dial_peer(1);
  advance_time(1s);
  for (const auto& node : nodes) EXPECT_EQ(node->wire_version, 2);
}

TEST_F(SimulatedLink, HandshakeTakesThreeRoundTrips) {
  const TimePoint start_time = event_loop.get_time();
  dial_peer(0);
  advance_time(1s);
  EXPECT_EQ((nodes[0]->link_up_times.at(0) - start_time) / kOneWayDelay, 6);
  EXPECT_EQ((nodes[1]->link_up_times.at(0) - start_time) / kOneWayDelay, 5);
}

TEST_F(SimulatedLink, SimultaneousDialsCreateOneLink) {
  dial_peer(0);
  dial_peer(1);
  advance_time(1s);
  EXPECT_EQ(nodes[0]->link_up_times.size(), 1u);
  EXPECT_EQ(nodes[1]->link_up_times.size(), 1u);
  EXPECT_NE(nodes[0]->is_outbound, nodes[1]->is_outbound);
}

TEST_F(SimulatedLink, ChargesRecordAndPacketHeadersOnBothAccessLinks) {
  dial_peer(0);
  advance_time(1s);
  const TimePoint send_time = event_loop.get_time();
  // IPv4, UDP and the record add 48 B.
  OutgoingPacket packet{.head = Bytes(52, 7), .tail = share_bytes(Bytes(900, 7))};
  nodes[0]->endpoint.send_packet(packet);
  advance_time(1s);
  ASSERT_EQ(nodes[1]->packets.size(), 1u);
  const auto& [arrival_time, bytes] = *nodes[1]->packets.begin();
  EXPECT_EQ(bytes, Bytes(952, 7));
  EXPECT_NEAR(to_milliseconds(arrival_time - send_time - kOneWayDelay), 2, 1e-4);
}

TEST_F(SimulatedLink, RestartedNodeDiscardsOldSessionAndReplacesIt) {
  dial_peer(0);
  advance_time(1s);
  restart_node(1);
  OutgoingPacket packet{.head = {1}};
  nodes[0]->endpoint.send_packet(packet);
  dial_peer(1);
  advance_time(1s);
  EXPECT_TRUE(nodes[1]->packets.empty());
  EXPECT_EQ(nodes[0]->link_down_count, 1);
  EXPECT_EQ(nodes[0]->link_up_times.size(), 2u);
}

}  // namespace
}  // namespace blockrelay::testnet
