#include "peers/link_table.h"
#include "tests/peers/peer_manager_fixture.h"

namespace blockrelay {
namespace {

TEST_F(PeerManagerTest, NeverBacksOffWithoutDiscovery) {
  start_manager({.configured_peers = {make_address(1)}, .is_discovery_enabled = false});
  ASSERT_TRUE(connect_peer(2));
  advance_time(10min);
  EXPECT_EQ(advance_time(60s), 150);
}

TEST_F(PeerManagerTest, ARenewedOutboundLinkKeepsItsSlotOnAFullNode) {
  start_manager({.configured_peers = {make_address(1)}});
  ASSERT_TRUE(connect_peer(1));
  receive_message(1, {PeerMessage::Type::kAddresses, {make_record(2, "127.0.0.2")}});
  advance_time(500ms);
  ASSERT_TRUE(connect_peer(2, "127.0.0.2", /*is_outbound=*/true));
  for (LinkId index = 3; index <= 10; ++index) ASSERT_TRUE(connect_peer(index));
  manager_->handle_link_down(now_, 2);
  EXPECT_TRUE(connect_peer(2, "127.0.0.2", /*is_outbound=*/true));
  EXPECT_TRUE(close_requested_links().empty());
}

TEST_F(PeerManagerTest, EndsTheBackoffWithItsLastLink) {
  start_manager({.configured_peers = {make_address(1), make_address(2)}});
  ASSERT_TRUE(connect_peer(2));
  advance_time(1h);
  manager_->handle_link_down(now_, 2);
  EXPECT_EQ(advance_time(2min), 2 * 300);
}

TEST_F(PeerManagerTest, RedialsATimedOutPeerUntilItIsRemovedOrExpires) {
  start_manager({});
  ASSERT_TRUE(connect_peer(3));
  for (const LinkId index : {1, 2}) {
    ASSERT_TRUE(connect_peer(index, "127.0.1." + std::to_string(index), /*is_outbound=*/true));
    driver_.statistics[index].last_receive_time = now_ - 10s;
    manager_->handle_link_down(now_, index);
  }
  manager_->remove_peer(now_, make_test_node_id(2));
  EXPECT_GE(advance_time(10min), 600);
  EXPECT_EQ(get_dialled_hosts(), std::set<std::string>{"127.0.1.1"});
  EXPECT_LE(advance_time(60s), 3);
}

TEST_F(PeerManagerTest, RedialsASeedQuicklyForAMinuteAndThenForEver) {
  start_manager({.configured_peers = {make_address(0), make_address(1)}});
  ASSERT_TRUE(connect_peer(2));
  EXPECT_EQ(advance_time(60s), 150);
  advance_time(2h);
  EXPECT_EQ(advance_time(60s), 6);
  ASSERT_TRUE(connect_peer(1));
  EXPECT_EQ(advance_time(1s), 0);
  manager_->handle_link_down(now_, 1);
  EXPECT_EQ(advance_time(2s), 5);
}

TEST_F(PeerManagerTest, DefersTheRedialOfASeedThatClosesWithoutARefusal) {
  start_manager({.configured_peers = {make_address(1)}});
  ASSERT_TRUE(connect_peer(1));
  manager_->handle_link_down(now_, 1);
  EXPECT_EQ(advance_time(4s), 0);
  EXPECT_GT(advance_time(2s), 0);
}

TEST_F(PeerManagerTest, ABusySeedGivesAddressesToEveryNodeAndKeepsFewLinks) {
  start_manager({.max_inbound_peer_count = 1});
  ASSERT_TRUE(connect_peer(1));
  advertise_peers(1, 1);
  for (LinkId index = 2; index < 100; ++index) {
    now_ += 1ms;
    ASSERT_FALSE(connect_peer(index));
    ASSERT_EQ(driver_.messages.size(), index - 1);
    EXPECT_EQ(driver_.messages.back().second.records.size(), 1);
    EXPECT_EQ(close_requested_links(), std::vector<LinkId>(index >= 34, index - 32));
  }
}

TEST_F(PeerManagerTest, AddsAndRemovesPeersAtRunTime) {
  start_manager({});
  EXPECT_FALSE(manager_->has_known_peers());
  EXPECT_THROW(manager_->add_peer(now_, make_address(0)), InputError);
  manager_->add_peer(now_, make_address(1));
  EXPECT_EQ(manager_->get_configured_peers(), std::vector{make_address(1)});
  EXPECT_EQ(advance_time(1ms), 1);
  ASSERT_TRUE(connect_peer(1));
  EXPECT_TRUE(manager_->remove_peer(now_, make_test_node_id(1)));
  EXPECT_EQ(close_requested_links(), std::vector<LinkId>{1});
  EXPECT_FALSE(manager_->remove_peer(now_, make_test_node_id(1)));
  EXPECT_EQ(advance_time(60s), 0);
}

TEST_F(PeerManagerTest, NeitherDialsNorAcceptsAPeerUntilItsBanExpires) {
  start_manager({.configured_peers = {make_address(1)}});
  ASSERT_TRUE(connect_peer(1));
  manager_->ban_peer(now_, make_test_node_id(1), 10s);
  EXPECT_EQ(close_requested_links(), std::vector<LinkId>{1});
  EXPECT_FALSE(connect_peer(1));
  EXPECT_EQ(advance_time(5s), 0);
  EXPECT_EQ(close_requested_links(), std::vector<LinkId>{1});
  EXPECT_EQ(advance_time(5s), 0);
  EXPECT_EQ(advance_time(1ms), 1);
  EXPECT_TRUE(connect_peer(1));
}

TEST_F(PeerManagerTest, AnAcceptedLinkEndsTheDelayAfterARefusal) {
  start_manager({.configured_peers = {make_address(1)}, .is_discovery_enabled = false});
  ASSERT_TRUE(connect_peer(1));
  receive_message(1, {PeerMessage::Type::kRefusal});
  EXPECT_EQ(close_requested_links(), std::vector<LinkId>{1});
  EXPECT_EQ(advance_time(8s), 0);
  ASSERT_TRUE(connect_peer(1));
  manager_->handle_link_down(now_, 1);
  EXPECT_EQ(advance_time(1s), 2);
}

TEST_F(PeerManagerTest, NoPeerFailsAnAuditOfARejectedBlock) {
  for (const bool is_released : {false, true}) {
    start_manager({.is_discovery_enabled = false, .max_inbound_peer_count = 1});
    ASSERT_TRUE(connect_peer(1));
    verify_block();
    if (is_released) manager_->release_block(blocks_.back()->block_id);
    blocks_.clear();
    advance_time(60s);
    EXPECT_EQ(connect_peer(2), !is_released);
  }
}

TEST_F(PeerManagerTest, GivesAddressesToARefusedPeer) {
  start_manager({.configured_peers = {make_address(20)}});
  for (LinkId index = 1; index <= 8; ++index) ASSERT_TRUE(connect_peer(index));
  advertise_peers(1, 8);
  EXPECT_FALSE(connect_peer(9));
  ASSERT_EQ(driver_.messages.size(), 1);
  EXPECT_EQ(driver_.messages[0].second.type, PeerMessage::Type::kRefusal);
  EXPECT_EQ(driver_.messages[0].second.records.size(), 8);
  EXPECT_TRUE(connect_peer(20));
}

TEST_F(PeerManagerTest, UsesTheAddressesOfARefusalAndDelaysTheRedial) {
  start_manager({.configured_peers = {make_address(1)}});
  ASSERT_TRUE(connect_peer(1));
  receive_message(1, {PeerMessage::Type::kRefusal, {make_record(2, "127.0.0.2")}});
  EXPECT_EQ(close_requested_links(), std::vector<LinkId>{1});
  advance_time(20s);
  EXPECT_EQ(get_dialled_hosts(), std::set<std::string>{"127.0.0.2"});
  advance_time(20s);
  EXPECT_TRUE(get_dialled_hosts().contains("localhost"));
}

TEST_F(PeerManagerTest, AStartDoesNotWaitForASeedThatHasRefusedTheNode) {
  start_manager({.configured_peers = {make_address(1)}});
  LinkTable links(*manager_, driver_);
  for (const LinkId index : {1, 2}) {
    driver_.statistics[index] = {};
    links.add_link(now_, index, {make_test_node_id(index), make_ipv4_address(0x7f000001), 1});
  }
  receive_message(1, {PeerMessage::Type::kRefusal});
  links.remove_link(now_, 1);
  EXPECT_FALSE(links.are_peers_connected(now_));
  EXPECT_TRUE(links.are_peers_connected(now_ + 2s));
}

TEST_F(PeerManagerTest, RarelyRedialsAFullSeedWhileItHasEnoughPeers) {
  start_manager({.configured_peers = {make_address(1)}});
  for (LinkId index = 1; index <= 9; ++index) ASSERT_TRUE(connect_peer(index));
  receive_message(1, {PeerMessage::Type::kRefusal});
  close_requested_links();
  EXPECT_EQ(advance_time(10min), 0);
  EXPECT_EQ(advance_time(1ms), 1);
}

TEST_F(PeerManagerTest, DialsOnlyPublicAddressesFromAPublicPeer) {
  start_manager({.configured_peers = {make_address(1)}});
  ASSERT_TRUE(connect_peer(1, "192.0.2.1"));
  PeerMessage message{PeerMessage::Type::kAddresses};
  for (const char* host :
       {"127.0.0.1", "::1", "10.0.0.1", "::ffff:192.168.1.1", "fd12::1", "169.254.1.1", "fe80::1",
        "0.0.0.0", "224.0.0.1", "203.0.113.1", "2001:db8::1"}) {
    message.records.push_back(make_record(2 + message.records.size(), host));
  }
  receive_message(1, message);
  advance_time(60s);
  EXPECT_EQ(get_dialled_hosts(), (std::set<std::string>{"203.0.113.1", "2001:db8::1"}));
}

TEST_F(PeerManagerTest, LimitsPeersPerPublicSubnet) {
  start_manager({.configured_peers = {make_address(1)}});
  ASSERT_TRUE(connect_peer(1, "192.0.2.1"));
  receive_message(1, {PeerMessage::Type::kAddresses,
                      {make_record(2, "203.0.113.1"), make_record(3, "203.0.113.2")}});
  EXPECT_EQ(advance_time(1ms), 1);
  for (LinkId index = 4; index < 7; ++index) EXPECT_TRUE(connect_peer(index, "198.51.100.1"));
  EXPECT_FALSE(connect_peer(7, "198.51.100.2"));
}

TEST_F(PeerManagerTest, WithholdsPrivateAddressesFromPublicPeersAndLimitsReplies) {
  start_manager({});
  ASSERT_TRUE(connect_peer(1, "192.0.2.1") && connect_peer(2, "10.0.0.2") &&
              connect_peer(3, "203.0.113.1"));
  advertise_peers(1, 3);
  for (int index = 0; index < 100; ++index) receive_message(1, {PeerMessage::Type::kGetAddresses});
  ASSERT_EQ(driver_.messages.size(), 1);
  EXPECT_EQ(driver_.messages[0].second.records,
            (std::vector{make_record(3, "203.0.113.1"), make_record(1, "192.0.2.1")}));
}

TEST_F(PeerManagerTest, DialsAtMost16FalseAddressesOfOneSubnetAndEachTwice) {
  start_manager({.configured_peers = {make_address(1)}});
  ASSERT_TRUE(connect_peer(1, "192.0.2.1"));
  PeerMessage message{PeerMessage::Type::kAddresses};
  for (LinkId index = 10; index < 42; ++index) {
    message.records.push_back(make_record(index, "3fff:" + std::to_string(index) + "::1"));
  }
  receive_message(1, message);
  ASSERT_TRUE(connect_peer(2, "192.0.2.2"));
  receive_message(2, {PeerMessage::Type::kAdvertisement, {make_record(2, "203.0.113.1")}});
  manager_->handle_link_down(now_, 2);
  constexpr std::size_t kCallCountPerDial = 3;
  EXPECT_EQ(advance_time(1h), 16 * 2 * kCallCountPerDial);
  EXPECT_TRUE(get_dialled_hosts().contains("203.0.113.1"));
}

TEST_F(PeerManagerTest, ARefusalClosesOnlyItsSendersLink) {
  start_manager({});
  ASSERT_TRUE(connect_peer(1) && connect_peer(2));
  receive_message(1, {PeerMessage::Type::kRefusal, {make_record(2, "127.0.0.1")}});
  EXPECT_EQ(advance_time(60s), 0);
  EXPECT_EQ(close_requested_links(), std::vector<LinkId>{1});
}

TEST_F(PeerManagerTest, IgnoresUnrequestedAddresses) {
  start_manager({});
  ASSERT_TRUE(connect_peer(1));
  receive_message(1, {PeerMessage::Type::kAddresses, {make_record(2, "127.0.0.2")}});
  EXPECT_EQ(advance_time(10s), 0);
}

TEST_F(PeerManagerTest, AcceptsButNeverDialsOtherNodesWithoutDiscovery) {
  start_manager({.configured_peers = {make_address(1)}, .is_discovery_enabled = false});
  for (LinkId index = 1; index <= 64; ++index) ASSERT_TRUE(connect_peer(index));
  EXPECT_FALSE(connect_peer(65));
  receive_message(1, {PeerMessage::Type::kAddresses, {make_record(99, "127.0.0.2")}});
  manager_->handle_link_down(now_, 2);
  EXPECT_EQ(advance_time(60s), 0);
}

TEST_F(PeerManagerTest, KeepsDiallingSavedAddressesWhileOffline) {
  start_manager({});
  ASSERT_TRUE(connect_peer(1, "127.0.0.2"));
  advertise_peers(1, 1);
  const Bytes saved_book = manager_->poll_address_book(now_).value();
  start_manager({});
  manager_->load_address_book(saved_book);
  EXPECT_TRUE(manager_->has_known_peers());
  advance_time(1h);
  advance_time(5s);
  EXPECT_EQ(get_dialled_hosts(), std::set<std::string>{"127.0.0.2"});
}

TEST_F(PeerManagerTest, ClosesNoSurplusLinkSoonAfterARestart) {
  start_manager({});
  for (LinkId index = 1; index <= 8; ++index) ASSERT_TRUE(connect_peer(index));
  advertise_peers(1, 8);
  const Bytes saved_book = manager_->poll_address_book(now_).value();
  start_manager({});
  manager_->load_address_book(saved_book);
  advance_time(1ms);
  for (LinkId index = 1; index <= 12; ++index) ASSERT_TRUE(connect_peer(index));
  advance_time(19s);
  EXPECT_TRUE(close_requested_links().empty());
  advance_time(5s);
  EXPECT_FALSE(close_requested_links().empty());
}

TEST_F(PeerManagerTest, ClosesNoSurplusLinkUntilItsStartHasEnded) {
  start_manager({.configured_peers = {make_address(99)}, .waits_for_start = true});
  ASSERT_TRUE(connect_peer(99));
  PeerMessage message{PeerMessage::Type::kAddresses};
  for (LinkId index = 1; index <= 7; ++index)
    message.records.push_back(make_record(index, "127.0.0.1"));
  receive_message(99, message);
  advance_time(1ms);
  for (LinkId index = 1; index <= 11; ++index) ASSERT_TRUE(connect_peer(index));
  advance_time(60s);
  EXPECT_TRUE(close_requested_links().empty());
  manager_->end_start();
  advance_time(2s);
  EXPECT_FALSE(close_requested_links().empty());
}

TEST_F(PeerManagerTest, ClosesOnlyADiscoveredPeerThatRelaysNoBlocks) {
  start_manager({.configured_peers = {make_address(1)}});
  ASSERT_TRUE(connect_peer(1) && connect_peer(2) && connect_peer(3));
  advance_time(1h);
  EXPECT_TRUE(close_requested_links().empty());
  withholding_links_ = {1, 3};
  for (int block_index = 0; block_index < 10; ++block_index) {
    verify_block();
    advance_time(60s);
  }
  EXPECT_EQ(close_requested_links(), std::vector<LinkId>{3});
}

TEST_F(PeerManagerTest, KeepsASlowPeerAfterAPauseInBlockProduction) {
  start_manager({});
  ASSERT_TRUE(connect_peer(1) && connect_peer(2));
  advance_time(1h);
  withholding_links_ = {2};
  verify_block();
  advance_time(30s);
  EXPECT_TRUE(close_requested_links().empty());
}

TEST_F(PeerManagerTest, DialsEveryAddressOfAConfiguredPeer) {
  const NodeId node_id = make_test_node_id(1);
  start_manager({.configured_peers = {{node_id, "127.0.0.1", 1}, {node_id, "127.0.0.2", 1}}});
  advance_time(1s);
  EXPECT_EQ(get_dialled_hosts(), (std::set<std::string>{"127.0.0.1", "127.0.0.2"}));
  manager_->add_peer(now_, make_address(1));
  EXPECT_EQ(manager_->get_configured_peers(), std::vector{make_address(1)});
}

TEST_F(PeerManagerTest, PassesOnOnlyTheAddressesOfAcceptedPeersWithDiscovery) {
  start_manager({.configured_peers = {make_address(2)}, .max_inbound_peer_count = 3});
  ASSERT_TRUE(connect_peer(1) && connect_peer(2, "127.0.0.2", /*is_outbound=*/true) &&
              connect_peer(3) && connect_peer(4));
  ASSERT_FALSE(connect_peer(5));
  advertise_peers(4, 5);
  EXPECT_EQ(request_addresses(1), std::vector{make_record(4, "127.0.0.1")});
  manager_->handle_link_down(now_, 4);
  ASSERT_TRUE(connect_peer(4));  // Restarted without discovery.
  EXPECT_TRUE(request_addresses(1).empty());
}

TEST_F(PeerManagerTest, PassesOnNoSavedAddress) {
  start_manager({});
  ASSERT_TRUE(connect_peer(1));
  advertise_peers(1, 1);
  const Bytes book = manager_->poll_address_book(now_).value();
  start_manager({});
  manager_->load_address_book(book);
  ASSERT_TRUE(connect_peer(2));
  EXPECT_TRUE(request_addresses(2).empty());
}

TEST_F(PeerManagerTest, APrivateNodeRefusesUnknownPeersAndRevealsNoAddress) {
  start_manager({.configured_peers = {make_address(1)}, .is_private = true});
  ASSERT_TRUE(connect_peer(1));
  EXPECT_TRUE(driver_.messages.empty());
  advertise_peers(1, 1);
  EXPECT_FALSE(connect_peer(2));
  receive_message(2, {PeerMessage::Type::kGetAddresses});
  ASSERT_EQ(driver_.messages.size(), 1);
  EXPECT_TRUE(driver_.messages[0].second.records.empty());
  EXPECT_EQ(advance_time(60s), 0);
  EXPECT_EQ(close_requested_links(), std::vector<LinkId>{2});
}

TEST_F(PeerManagerTest, AdvertisesItsConfiguredAddress) {
  EXPECT_THROW(start_manager({.advertised_address = HostPort{"localhost", 1}}), InputError);
  start_manager({.advertised_address = HostPort{"192.0.2.9", 7'000}});
  ASSERT_TRUE(connect_peer(1));
  ASSERT_EQ(driver_.messages.size(), 1);
  EXPECT_EQ(driver_.messages[0].second.records, std::vector{make_record(0, "192.0.2.9")});
}

TEST_F(PeerManagerTest, AcceptsOneAdvertisementOfAPeersOwnIdAndScope) {
  start_manager({});
  ASSERT_TRUE(connect_peer(1, "192.0.2.1") && connect_peer(2, "192.0.2.2") &&
              connect_peer(3, "192.0.2.3") && connect_peer(4));
  receive_message(1, {PeerMessage::Type::kAdvertisement,
                      {make_record(1, "203.0.113.1"), make_record(5, "203.0.113.5")}});
  receive_message(1, {PeerMessage::Type::kAdvertisement, {make_record(1, "203.0.113.2")}});
  receive_message(2, {PeerMessage::Type::kAdvertisement, {make_record(1, "203.0.113.3")}});
  receive_message(3, {PeerMessage::Type::kAdvertisement, {make_record(3, "10.0.0.1")}});
  EXPECT_EQ(request_addresses(4), std::vector{make_record(1, "203.0.113.1")});
}

TEST_F(PeerManagerTest, AppliesTheInboundLimit) {
  for (const bool is_discovery_enabled : {false, true}) {
    for (const std::size_t limit : {0, 2, 40}) {
      start_manager({.configured_peers = {make_address(99)},
                     .is_discovery_enabled = is_discovery_enabled,
                     .max_inbound_peer_count = limit});
      std::size_t accepted_count = 0;
      for (LinkId index = 1; index <= 50; ++index) {
        accepted_count += connect_peer(index);
        accepted_count -= std::ranges::count_if(close_requested_links(),
                                                [&](LinkId link_id) { return link_id != index; });
        ASSERT_LE(accepted_count, limit);
      }
      EXPECT_EQ(accepted_count, limit);
      EXPECT_TRUE(connect_peer(99));
    }
  }
}

TEST_F(PeerManagerTest, ANewcomerEvictsOnlyAPeerThatSuppliesNoBlocks) {
  for (const bool is_discovery_enabled : {false, true}) {
    start_manager({.is_discovery_enabled = is_discovery_enabled, .max_inbound_peer_count = 3});
    ASSERT_TRUE(connect_peer(1) && connect_peer(2) && connect_peer(3));
    withholding_links_ = {2};
    verify_block();
    advance_time(15s);
    EXPECT_TRUE(connect_peer(4));
    EXPECT_EQ(close_requested_links(), std::vector<LinkId>{2});
    EXPECT_FALSE(connect_peer(5));
  }
}

TEST_F(PeerManagerTest, ThreeSubnetsCannotKeepEveryInboundSlot) {
  for (const bool is_discovery_enabled : {false, true}) {
    start_manager({.is_discovery_enabled = is_discovery_enabled});
    const std::array hosts{"192.0.2.1", "198.51.100.1", "203.0.113.1"};
    for (LinkId index = 1; index <= 70; ++index) connect_peer(index, hosts[index % 3]);
    for (LinkId index = 71; index <= 75; ++index) {
      EXPECT_TRUE(connect_peer(index, "3fff:" + std::to_string(index) + "::1"));
    }
  }
}

TEST_F(PeerManagerTest, ReplacesTheLinksThatItChoseBeforeItsSeedAnswered) {
  start_manager({.configured_peers = {make_address(99)}});
  for (LinkId index = 1; index <= 12; ++index) connect_peer(index);
  advertise_peers(1, 12);
  for (LinkId index = 9; index <= 12; ++index) manager_->handle_link_down(now_, index);
  advance_time(2s);
  for (LinkId index = 9; index <= 12; ++index) {
    ASSERT_TRUE(connect_peer(index, "127.0.0.1", /*is_outbound=*/true));
  }
  ASSERT_TRUE(connect_peer(99));
  receive_message(99, {PeerMessage::Type::kRefusal, {make_record(20, "127.0.0.2")}});
  EXPECT_EQ(close_requested_links().size(), 4 + 1);
  advance_time(1s);
  EXPECT_EQ(get_dialled_hosts(), std::set<std::string>{"127.0.0.2"});
}

TEST_F(PeerManagerTest, ReplacesAnUnusableLink) {
  start_manager({});
  ASSERT_TRUE(connect_peer(1, "127.0.0.1") && connect_peer(2, "127.0.0.2"));
  advertise_peers(1, 2);
  driver_.statistics[1].is_unusable = true;
  advance_time(2s);
  EXPECT_EQ(close_requested_links(), std::vector<LinkId>{1});
  manager_->handle_link_down(now_, 2);
  advance_time(60s);
  EXPECT_EQ(get_dialled_hosts(), std::set<std::string>{"127.0.0.2"});
}

}  // namespace
}  // namespace blockrelay
