#include "tests/peers/peer_manager_fixture.h"
#include "tests/peers_support/discovery_mesh.h"

namespace blockrelay {
namespace {

class SeedTest : public PeerManagerTest {
 protected:
  SeedTest() {
    start_manager({.seeds = {parse_seed_address("seed", "first.example:1"),
                             parse_seed_address("seed", "second.example:1")}});
  }

  void refuse_seed_dial(const std::vector<AddressRecord>& records) {
    constexpr LinkId kSeed = 99;
    driver_.statistics[kSeed] = {};
    std::ignore = manager_->handle_link_up(now_, kSeed,
                                           {.node_id = make_test_node_id(kSeed),
                                            .ip_address = make_ipv4_address(0x7f000001),
                                            .port = 1,
                                            .is_outbound = true,
                                            .wire_version = kMinWireVersion,
                                            .was_any_id_accepted = true});
    receive_message(kSeed, {PeerMessage::Type::kRefusal, records});
    EXPECT_EQ(close_requested_links(), std::vector{kSeed});
  }
};

TEST_F(SeedTest, DialsEverySeedAndUsesTheFirstAnswer) {
  EXPECT_TRUE(manager_->has_known_peers());
  EXPECT_EQ(advance_time(1'300ms), 2);
  EXPECT_EQ(get_dialled_hosts(), (std::set<std::string>{"first.example", "second.example"}));
  refuse_seed_dial({make_record(1, "127.0.0.2"), {kAnyNodeId, make_ipv4_address(0x7f000003), 1}});
  advance_time(1s);
  EXPECT_EQ(get_dialled_hosts(), std::set<std::string>{"127.0.0.2"});
}

TEST_F(SeedTest, AsksAgainSoonOnlyWhileItLacksPeers) {
  for (LinkId index = 1; index <= 3; ++index) ASSERT_TRUE(connect_peer(index));
  refuse_seed_dial({});
  EXPECT_EQ(advance_time(20min), 0);
  manager_->handle_link_down(now_, 1);
  EXPECT_EQ(advance_time(1ms), 1);
}

TEST_F(SeedTest, RequiresDiscovery) {
  EXPECT_THROW(start_manager({.seeds = {make_address(1)}, .is_private = true}), InputError);
}

TEST(Seed, AnswersEachNodeOfASimultaneousStartAboutOnce) {
  DiscoveryMesh mesh({.node_count = 600, .is_seed_configured_peer = false});
  mesh.advance_time(20s);
  EXPECT_GE(mesh.get_peer_counts().front(), 4);
  EXPECT_LE(mesh.get_seed_handshake_count(), 2 * 600);
}

}  // namespace
}  // namespace blockrelay
