// The limit of three links for each public subnet includes the links that the node dials.
#include "tests/peers/peer_manager_fixture.h"
#include "tests/peers_support/discovery_mesh.h"

namespace blockrelay {
namespace {

/// The node knows the addresses of the nodes 10 to 19, and has the inbound peers 1 to 3. All are in
/// one subnet.
class SubnetLimitTest : public PeerManagerTest {
 protected:
  static constexpr LinkId kSeed = 99;

  SubnetLimitTest() {
    start_manager({.configured_peers = {make_address(kSeed)}});
    EXPECT_TRUE(connect_peer(kSeed, "192.0.2.1"));
    PeerMessage message{PeerMessage::Type::kAddresses};
    for (LinkId index = 10; index < 20; ++index) {
      message.records.push_back(make_record(index, get_host(index)));
    }
    receive_message(kSeed, message);
    for (LinkId index = 1; index <= 3; ++index) EXPECT_TRUE(connect_peer(index, get_host(index)));
  }

  static std::string get_host(LinkId index) { return "203.0.113." + std::to_string(index); }

  /// Together with the seed, these make four subnets.
  void connect_other_subnets() {
    EXPECT_TRUE(connect_peer(20, "198.51.100.1") && connect_peer(21, "3fff::1"));
  }

  /// Returns true if the link is accepted.
  bool complete_last_dial() {
    const PeerAddress address = driver_.dials.at(driver_.dials.size() - 1);
    return connect_peer(address.node_id[0], address.host, /*is_outbound=*/true);
  }
};

TEST_F(SubnetLimitTest, AnOutboundLinkReplacesTheLeastUsefulInboundPeer) {
  advertise_peers(1, 3);
  for (const LinkId index : {1, 3}) manager_->record_delivery(now_, index);
  advance_time(1s);
  EXPECT_TRUE(complete_last_dial());
  EXPECT_EQ(close_requested_links(), std::vector<LinkId>{2});
}

TEST_F(SubnetLimitTest, WithholdingEarnsNoFurtherLink) {
  connect_other_subnets();
  for (LinkId index = 1; index < 20; ++index) withholding_links_.insert(index);
  verify_block();
  for (int round = 0; round < 3; ++round) {
    advance_time(12s);
    for (int second = 0; second < 5; ++second) {
      if (advance_time(1s) > 0) break;
    }
    EXPECT_TRUE(complete_last_dial());
    EXPECT_EQ(close_requested_links().size(), 1);
  }
}

TEST_F(SubnetLimitTest, ADialThatCompletesDuringATransferGetsNoSlot) {
  advertise_peers(1, 3);
  for (LinkId index = 1; index <= 3; ++index) manager_->record_delivery(now_, index);
  advance_time(1s);
  manager_->record_block_start(now_);
  EXPECT_FALSE(complete_last_dial());
  EXPECT_TRUE(close_requested_links().empty());
}

TEST_F(SubnetLimitTest, ASubnetFullOfPeersWithoutDiscoveryIsNotDialled) {
  EXPECT_EQ(advance_time(3s), 0);
}

TEST_F(SubnetLimitTest, ANodeThatKnowsOneSubnetStillMakesRandomDials) {
  for (LinkId index = 1; index <= 3; ++index) manager_->handle_link_down(now_, index);
  advance_time(1s);
  ASSERT_TRUE(complete_last_dial());
  EXPECT_GT(advance_time(20min), 0U);
}

TEST_F(SubnetLimitTest, AFullSubnetAdmitsNewcomersOnlyWhileTheNodeFindsNoOther) {
  advertise_peers(1, 3);
  for (const LinkId index : {1, 2, 3}) manager_->record_delivery(now_, index);
  advance_time(1s);
  ASSERT_FALSE(connect_peer(4, get_host(4)));
  manager_->handle_link_down(now_, 4);
  advance_time(10s);
  ASSERT_TRUE(connect_peer(4, get_host(4)));
  EXPECT_TRUE(close_requested_links().empty());
  advance_time(1s);
  connect_other_subnets();
  advance_time(3s);
  EXPECT_EQ(close_requested_links(), std::vector<LinkId>{4});
  EXPECT_FALSE(connect_peer(5, get_host(5)));
}

/// Returns the seconds, of 600, for which a mesh that has grown within one subnet is disconnected.
int count_disconnected_seconds(std::uint32_t node_count, Duration start_interval = 1s) {
  DiscoveryMesh mesh({.seed = node_count,
                      .node_count = node_count,
                      .first_ip_address = 0xcb007101,
                      .ip_address_step = 1,
                      .start_interval = start_interval});
  mesh.advance_time(node_count * start_interval + 1min);
  int second_count = 0;
  for (int second = 0; second < 600; ++second) {
    mesh.advance_time(1s);
    second_count += mesh.compute_path_delays(0).back() == Duration::max();
  }
  EXPECT_GE(mesh.get_peer_counts()[node_count / 10], std::min(8U, node_count - 1) - 1);
  return second_count;
}

TEST(SingleSubnetMesh, NeverSplits) {
  for (std::uint32_t node_count = 5; node_count <= 32; ++node_count) {
    EXPECT_EQ(count_disconnected_seconds(node_count), 0) << "node_count=" << node_count;
  }
  EXPECT_EQ(count_disconnected_seconds(100, 0s), 0);
}

}  // namespace
}  // namespace blockrelay
