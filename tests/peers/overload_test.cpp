#include "tests/peers/peer_manager_fixture.h"

namespace blockrelay {
namespace {

using PeerOverloadTest = PeerManagerTest;

TEST_F(PeerOverloadTest, OnlyLinksThatBothEndsHaveAcceptedCarryProbes) {
  start_manager(
      {.configured_peers = {make_address(1), make_address(2)}, .max_inbound_peer_count = 1});
  for (const LinkId index : {1, 2})
    ASSERT_TRUE(connect_peer(index, "127.0.0.1", /*is_outbound=*/true));
  ASSERT_TRUE(connect_peer(3));
  ASSERT_FALSE(connect_peer(4));
  EXPECT_EQ(driver_.provisional_links, LinkSet().set(1).set(2).set(4));
  receive_message(1, {PeerMessage::Type::kAddresses});
  receive_message(2, {PeerMessage::Type::kRefusal});
  EXPECT_EQ(driver_.provisional_links, LinkSet().set(2).set(4));
}

TEST_F(PeerOverloadTest, AnOverloadedNodeRunsTwoDialsAtOnce) {
  start_manager({.configured_peers = {make_address(1)}});
  ASSERT_TRUE(connect_peer(1, "127.0.0.1", /*is_outbound=*/true));
  PeerMessage message{PeerMessage::Type::kAddresses};
  for (LinkId index = 2; index < 20; ++index)
    message.records.push_back(make_record(index, "127.0.0.2"));
  receive_message(1, message);
  driver_.add_scheduling_delay(now_, 100ms);
  EXPECT_EQ(advance_time(500ms), 2);
  EXPECT_GE(advance_time(1s), 7);
}

}  // namespace
}  // namespace blockrelay
