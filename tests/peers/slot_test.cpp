// Who earns, keeps and loses a slot.
#include "peers/link_ranker.h"
#include "tests/peers/peer_manager_fixture.h"

namespace blockrelay {
namespace {

/// The node starts with the inbound peers 1 to 8, which fill its inbound slots.
class PeerSlotTest : public PeerManagerTest {
 protected:
  static constexpr LinkId kSeed = 99;

  PeerSlotTest() {
    start_manager({.configured_peers = {make_address(kSeed)}});
    for (LinkId index = 1; index <= 8; ++index) EXPECT_TRUE(connect_peer(index));
    advertise_peers(1, 8);
    advance_time(1s);
  }

  /// Lets the nodes 10 to 89 dial, and returns the initial peers that they evict.
  std::set<LinkId> connect_newcomers() {
    std::set<LinkId> evicted_links;
    for (LinkId index = 10; index < 90; ++index) {
      if (!connect_peer(index)) manager_->handle_link_down(now_, index);
      for (const LinkId link_id : close_requested_links()) {
        if (link_id <= 8) evicted_links.insert(link_id);
      }
    }
    return evicted_links;
  }

  /// Returns the peers that lose their slots without any newcomer.
  std::vector<LinkId> wait_for_closes() {
    advance_time(6min);
    return close_requested_links();
  }

  static AddressRecord make_public_record(LinkId index) {
    return make_record(index, "3fff:" + std::to_string(index) + "::1");
  }
};

TEST_F(PeerSlotTest, NewcomersTakeAtMostHalfOfTheSlotsAndNoneOfADeliveringPeer) {
  verify_block();
  for (const LinkId index : {2, 4, 6, 8}) manager_->record_delivery(now_, index);
  advance_time(30s);
  const std::set<LinkId> evicted_links = connect_newcomers();
  EXPECT_FALSE(evicted_links.empty());
  EXPECT_TRUE(std::ranges::includes(std::set<LinkId>{1, 3, 5, 7}, evicted_links));
}

TEST_F(PeerSlotTest, APreferredNodeThatReconnectsEvictsOnlyThePeerThatTookItsSlot) {
  const LinkRanker ranker(make_test_node_id(0));
  std::vector<LinkId> preferred_links, other_links;
  for (LinkId index = 10; index < 90; ++index) {
    const double rank = ranker.get_inbound_rank(make_record(index, "127.0.0.1"));
    (rank < kPreferredRankLimit ? preferred_links : other_links).push_back(index);
  }
  const LinkId preferred_link = preferred_links.at(0);
  ASSERT_TRUE(connect_peer(preferred_link));
  ASSERT_EQ(close_requested_links().size(), 1);
  for (const LinkId other_link : std::span(other_links).first(3)) {
    manager_->handle_link_down(now_, preferred_link);
    advance_time(1s);
    ASSERT_TRUE(connect_peer(other_link));
    advertise_peers(other_link, other_link);
    manager_->record_delivery(now_, other_link);
    advance_time(1s);
    ASSERT_TRUE(connect_peer(preferred_link));
    EXPECT_EQ(close_requested_links(), std::vector{other_link});
  }
}

TEST_F(PeerSlotTest, NewcomersSpareTheOldestPeersWithoutDiscovery) {
  start_manager({.configured_peers = {make_address(kSeed)}});
  for (LinkId index = 1; index <= 8; ++index) ASSERT_TRUE(connect_peer(index));
  verify_block();
  for (const LinkId index : {5, 6, 7, 8}) manager_->record_delivery(now_, index);
  advance_time(30s);
  const std::set<LinkId> evicted_links = connect_newcomers();
  EXPECT_FALSE(evicted_links.empty());
  EXPECT_TRUE(std::ranges::includes(std::set<LinkId>{5, 6, 7, 8}, evicted_links));
  withholding_links_ = {1};
  verify_block();
  EXPECT_EQ(std::ranges::count(wait_for_closes(), 1), 1);
}

TEST_F(PeerSlotTest, OnlyTheEndOfAnAcceptedLinkSchedulesAnUpdate) {
  start_manager({.configured_peers = {make_address(kSeed)}, .max_inbound_peer_count = 1});
  ASSERT_TRUE(connect_peer(1));
  ASSERT_FALSE(connect_peer(2));
  advance_time(10ms);
  manager_->handle_link_down(now_, 2);
  EXPECT_GT(manager_->get_next_deadline(), now_);
  ASSERT_TRUE(connect_peer(kSeed));
  advance_time(10ms);
  manager_->handle_link_down(now_, 1);
  EXPECT_LE(manager_->get_next_deadline(), now_);
}

TEST_F(PeerSlotTest, DuringATransferNewcomersEvictOnlyAPeerThatSuppliesNothing) {
  withholding_links_ = {3};
  verify_block();
  advance_time(60s);
  manager_->record_block_start(now_);
  advance_time(3s);
  EXPECT_EQ(connect_newcomers(), std::set<LinkId>{3});
}

TEST_F(PeerSlotTest, WithheldBlocksDoNotKeepNewcomersOut) {
  verify_block();
  for (int second = 0; second < 15; ++second) {
    manager_->record_block_start(now_);
    advance_time(1s);
  }
  EXPECT_FALSE(connect_newcomers().empty());
}

TEST_F(PeerSlotTest, NeitherEarlierDeliveriesNorAKeyRenewalKeepAWithholdersSlot) {
  verify_block();
  manager_->record_delivery(now_, 3);
  withholding_links_ = {3};
  verify_block();
  advance_time(4min);
  manager_->handle_link_down(now_, 3);
  ASSERT_TRUE(connect_peer(3));
  advance_time(2min);
  EXPECT_EQ(close_requested_links(), std::vector<LinkId>{3});
}

TEST_F(PeerSlotTest, FalseDataPassesNoAudit) {
  verify_block();
  manager_->handle_timeout(now_ += 1s);
  const auto [link_id, request] = driver_.audit_requests.back();
  withholding_links_ = {link_id};
  EXPECT_TRUE(manager_->handle_audit_reply(
      link_id, make_audit_reply(request, make_random_block(random_, 300)).bytes));
  EXPECT_EQ(wait_for_closes(), std::vector{link_id});
}

TEST_F(PeerSlotTest, CorrectPeersPassWithEmptyBlocksAndLargeTransactions) {
  for (const std::size_t transaction_count : {0, 2}) {
    blocks_.push_back(make_test_block(std::vector(transaction_count, Bytes(1 << 20))));
    manager_->record_verified_block(now_, blocks_.back());
    EXPECT_TRUE(wait_for_closes().empty());
  }
}

TEST_F(PeerSlotTest, BlocksThatOnlyOnePeerHoldsMakeNoOtherPeerFail) {
  for (int index = 0; index < 3; ++index) verify_block();
  // Old blocks of many producers, and a long branch of one.
  BlockPtr tip = blocks_.back();
  for (std::uint64_t index = 0; index < 10; ++index) {
    tip = make_random_block(random_, 1, {.parent = tip.get(), .key_index = 1});
    for (const BlockPtr& block : {tip, make_random_block(random_, 1, {.key_index = index})}) {
      manager_->record_verified_block(now_, block);
      manager_->record_delivery(now_, 1);
    }
  }
  EXPECT_TRUE(wait_for_closes().empty());
}

TEST_F(PeerSlotTest, ReportedAddressesMakeNoSubnetDense) {
  start_manager({.configured_peers = {make_address(kSeed)}});
  PeerMessage message{PeerMessage::Type::kAddresses};
  for (LinkId index = 1; index <= 8; ++index) {
    const std::string host = format_ip_address(make_public_record(index).ip_address);
    ASSERT_TRUE(connect_peer(index, host));
    for (int count = 0; count < 4 && index <= 4; ++count) {
      message.records.push_back(make_record(10 + message.records.size(), host));
    }
  }
  advertise_peers(1, 8);
  ASSERT_TRUE(connect_peer(kSeed, "192.0.2.1"));
  receive_message(kSeed, message);
  EXPECT_TRUE(wait_for_closes().empty());
}

TEST_F(PeerSlotTest, ReplacesAnOutboundPeerThatSuppliesNothing) {
  ASSERT_TRUE(connect_peer(kSeed));
  receive_message(kSeed, {PeerMessage::Type::kAddresses, {make_record(10, "127.0.0.2")}});
  advance_time(1s);
  ASSERT_TRUE(connect_peer(10, "127.0.0.2", /*is_outbound=*/true));
  withholding_links_ = {10, kSeed};
  verify_block();
  advance_time(15s);
  EXPECT_EQ(close_requested_links(), std::vector<LinkId>{10});
}

TEST_F(PeerSlotTest, BothEndsComputeOneRankDespiteAMinorityOfFalseObservations) {
  const AddressRecord client = make_record(1, "192.0.2.1"), server = make_record(2, "198.51.100.1");
  const AddressRecord other = make_record(3, "203.0.113.1");
  LinkRanker client_ranker(client.node_id), server_ranker(server.node_id);
  EXPECT_EQ(client_ranker.get_outbound_rank(server), 1);
  server_ranker.add_observation(other, server.ip_address);
  for (const AddressRecord& observer : {server, other})
    client_ranker.add_observation(observer, client.ip_address);
  for (LinkId index = 10; index < 90; ++index) {
    client_ranker.add_observation(make_record(index, "192.0.2.2"), other.ip_address);
    client_ranker.add_observation(make_public_record(index), make_public_record(1).ip_address);
  }
  // The first four bytes of the SHA-256 of the little-endian u64 values 0xc000 and 0xc633.
  constexpr double kExpectedRank = 0x2ea79ab3 * 0x1p-32;
  EXPECT_EQ(client_ranker.get_outbound_rank(server), kExpectedRank);
  EXPECT_EQ(server_ranker.get_inbound_rank(client), kExpectedRank);
}

}  // namespace
}  // namespace blockrelay
