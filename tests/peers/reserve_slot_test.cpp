#include "tests/peers/peer_manager_fixture.h"
#include "tests/peers_support/discovery_mesh.h"

namespace blockrelay {
namespace {

class ReserveSlotTest : public PeerManagerTest {
 protected:
  ReserveSlotTest() { wire_version_ = kMaxWireVersion; }

  /// Each node has its own subnet, and no link is preferred.
  static std::string get_host(LinkId index) { return "3fff:" + std::to_string(index) + "::1"; }

  void fill_inbound_slots(const PeerManagerConfig& config) {
    start_manager(config);
    for (LinkId index = 1; index <= 8; ++index) ASSERT_TRUE(connect_peer(index, get_host(index)));
  }

  /// Returns true if the node's second dial is accepted.
  bool request_slot(LinkId index, std::uint8_t peer_count, const std::string& host) {
    EXPECT_FALSE(connect_peer(index, host));
    receive_message(index, {.type = PeerMessage::Type::kSlotRequest, .count = peer_count});
    const PeerMessage reply = driver_.messages.back().second;
    EXPECT_EQ(reply.type, PeerMessage::Type::kSlotReply);
    manager_->handle_link_down(now_, index);
    const bool is_accepted = connect_peer(index, host);
    EXPECT_EQ(is_accepted, reply.count > 0);
    if (!is_accepted) manager_->handle_link_down(now_, index);
    return is_accepted;
  }
};

TEST_F(ReserveSlotTest, FewerPeersOpenMoreOfABoundedReserveAndDisplaceNobody) {
  fill_inbound_slots({});
  LinkId index = 10;
  for (const auto& [peer_count, expected_count] :
       {std::pair{4, 0}, {255, 0}, {3, 6}, {2, 2}, {1, 2}, {0, 6}}) {
    const LinkId first_index = index;
    while (request_slot(index, peer_count, get_host(index))) ++index;
    EXPECT_EQ(index - first_index, expected_count) << "peer_count=" << peer_count;
  }
  advance_time(4min);
  EXPECT_TRUE(close_requested_links().empty());
}

TEST_F(ReserveSlotTest, ASubnetGetsOneSlot) {
  fill_inbound_slots({});
  EXPECT_TRUE(request_slot(10, 0, get_host(10)));
  EXPECT_FALSE(request_slot(11, 0, get_host(10)));
}

TEST_F(ReserveSlotTest, AnOperatorsLimitIsNeverExceeded) {
  fill_inbound_slots({.max_inbound_peer_count = 8});
  EXPECT_FALSE(request_slot(10, 0, get_host(10)));
}

TEST_F(ReserveSlotTest, AVersion2PeerNeitherReceivesNorMaySendARequest) {
  start_manager({.configured_peers = {make_address(1)}});
  wire_version_ = 2;
  ASSERT_TRUE(connect_peer(1, "127.0.0.1", /*is_outbound=*/true));
  EXPECT_THROW(receive_message(1, {PeerMessage::Type::kSlotRequest}), InputError);
  driver_.messages.clear();
  receive_message(1, {PeerMessage::Type::kRefusal});
  EXPECT_TRUE(driver_.messages.empty());
  EXPECT_EQ(close_requested_links(), std::vector<LinkId>{1});
}

TEST_F(ReserveSlotTest, ANodeWithoutDiscoveryRedialsAtOnceAfterAGrant) {
  start_manager({.configured_peers = {make_address(1)}, .is_discovery_enabled = false});
  ASSERT_TRUE(connect_peer(1, "127.0.0.1", /*is_outbound=*/true));
  receive_message(1, {PeerMessage::Type::kRefusal});
  EXPECT_EQ(driver_.messages.back().second.type, PeerMessage::Type::kSlotRequest);
  receive_message(1, {.type = PeerMessage::Type::kSlotReply, .count = 1});
  EXPECT_EQ(close_requested_links(), std::vector<LinkId>{1});
  EXPECT_EQ(advance_time(500ms), 1);
}

TEST_F(ReserveSlotTest, ANodeOnTcpBorrowsAFurtherSlotOnlyFromANearerNode) {
  PeerManagerConfig config;
  for (LinkId index = 1; index <= 7; ++index)
    config.configured_peers.push_back(make_address(index));
  start_manager(config);
  is_tcp_ = true;
  for (LinkId index = 1; index <= 4; ++index) {
    ASSERT_TRUE(connect_peer(index, get_host(index), /*is_outbound=*/true));
    driver_.statistics[index].min_rtt = 150ms;
  }
  for (const auto& [index, rtt] : {std::pair<LinkId, Duration>{5, 140ms}, {6, 30ms}}) {
    ASSERT_TRUE(connect_peer(index, get_host(index), /*is_outbound=*/true));
    receive_message(index, {PeerMessage::Type::kRefusal});
    ASSERT_EQ(driver_.messages.back().second.type, PeerMessage::Type::kSlotRequest);
    EXPECT_EQ(driver_.messages.back().second.count, 3);
    advance_time(rtt);
    receive_message(index, {.type = PeerMessage::Type::kSlotReply, .count = 1});
    EXPECT_EQ(close_requested_links(), std::vector{index});
    advance_time(1s);
    const NodeId node_id = make_test_node_id(index);
    EXPECT_EQ(std::ranges::count(driver_.dials, node_id, &PeerAddress::node_id) > 0, rtt == 30ms);
  }
  is_tcp_ = false;
  ASSERT_TRUE(connect_peer(6, get_host(6), /*is_outbound=*/true));
  ASSERT_TRUE(connect_peer(7, get_host(7), /*is_outbound=*/true));
  receive_message(7, {PeerMessage::Type::kRefusal});
  EXPECT_NE(driver_.messages.back().second.type, PeerMessage::Type::kSlotRequest);
}

TEST(ReserveSlots, EveryNodeGetsAPeerAlthoughNineOfTenCanOnlyDial) {
  DiscoveryMesh mesh({.first_ip_address = 0x20000001,
                      .ip_address_step = 1 << 16,
                      .nat_nodes_per_ten = 9,
                      .start_interval = 200ms});
  mesh.advance_time(2min);
  EXPECT_EQ(std::ranges::count(mesh.compute_path_delays(0), Duration::max()), 0);
}

}  // namespace
}  // namespace blockrelay
