#include <gtest/gtest-spi.h>

#include "tests/peers/peer_manager_fixture.h"
#include "tests/peers_support/discovery_mesh.h"

namespace blockrelay {
namespace {

/// The node has the inbound peers 1 and 2.
class IntroductionTest : public PeerManagerTest {
 protected:
  using enum PeerMessage::Type;

  IntroductionTest() {
    wire_version_ = kMaxWireVersion;
    start_manager({});
    EXPECT_TRUE(connect_peer(1, get_host(1)) && connect_peer(2, get_host(2)));
    advertise_peers(1, 2);
  }

  static std::string get_host(LinkId index) { return "32." + std::to_string(index) + ".0.1"; }
  static AddressRecord make_public_record(LinkId index) {
    return make_record(index, get_host(index));
  }

  std::vector<std::pair<LinkId, PeerMessage>> take_messages(PeerMessage::Type type) {
    auto messages = std::exchange(driver_.messages, {});
    std::erase_if(messages, [&](const auto& entry) { return entry.second.type != type; });
    return messages;
  }
};

TEST_F(IntroductionTest, ForwardsOnlyTheObservedAddressesOfItsPeersAndOneOffer) {
  receive_message(1, {kIntroduction, {make_record(1, get_host(9))}, /*count=*/5});
  const auto introductions = take_messages(kIntroduction);
  ASSERT_EQ(introductions.size(), 1);
  EXPECT_EQ(introductions[0].first, 2);
  EXPECT_EQ(introductions[0].second.records, std::vector{make_public_record(1)});
  EXPECT_EQ(introductions[0].second.count, 1);
  for (const LinkId sender : {1, 2, 2})
    receive_message(sender, {kOffer, {make_public_record(1), make_record(2, get_host(9))}});
  const auto offers = take_messages(kOffer);
  ASSERT_EQ(offers.size(), 1);
  EXPECT_EQ(offers[0].first, 1);
  EXPECT_EQ(offers[0].second.records.back(), make_public_record(2));
}

TEST_F(IntroductionTest, APeerMayNameThePortOfItsLatestFlow) {
  AddressRecord record = make_public_record(1);
  record.port = 1'234;
  receive_message(1, {kIntroduction, {record}});
  EXPECT_EQ(take_messages(kIntroduction).at(0).second.records, std::vector{record});
}

TEST_F(IntroductionTest, AFloodCausesFewPacketsAndNoDial) {
  std::size_t forwarded_count = 0;
  for (LinkId index = 10; index < 250; ++index) {
    receive_message(1, {kIntroduction, {make_public_record(index)}, /*count=*/3});
    receive_message(1, {kOffer, {make_public_record(0), make_public_record(index)}});
    forwarded_count += take_messages(kIntroduction).size();
  }
  advance_time(10s);
  EXPECT_EQ(forwarded_count, 12 - 4);
  EXPECT_EQ(driver_.punches.size(), 4 * 5);
  EXPECT_TRUE(driver_.dials.empty());
}

TEST_F(IntroductionTest, APublicNodeMakesOffersOnlyWhileItLacksPeers) {
  for (LinkId index = 3; index <= 7; ++index)
    ASSERT_TRUE(connect_peer(index, get_host(index), /*is_outbound=*/index == 3));
  ASSERT_EQ(manager_->get_reachability(), Reachability::kPublic);
  receive_message(1, {kIntroduction, {make_public_record(20)}, /*count=*/3});
  EXPECT_EQ(take_messages(kOffer).size(), 1);
  ASSERT_TRUE(connect_peer(20, get_host(20)));
  receive_message(1, {kIntroduction, {make_public_record(21)}, /*count=*/3});
  EXPECT_TRUE(take_messages(kOffer).empty());
}

TEST_F(IntroductionTest, APublicPeerCannotIntroduceAPrivateAddress) {
  receive_message(1, {kIntroduction, {make_record(9, "10.0.0.1")}, /*count=*/3});
  advance_time(1s);
  EXPECT_TRUE(driver_.punches.empty());
  EXPECT_TRUE(take_messages(kIntroduction).empty());
}

TEST_F(IntroductionTest, InvolvesNoPeerWithoutDiscoveryOrOfVersion2) {
  manager_->handle_link_down(now_, 2);
  ASSERT_TRUE(connect_peer(3, get_host(3)));
  wire_version_ = 2;
  ASSERT_TRUE(connect_peer(4, get_host(4), /*is_outbound=*/true));
  advertise_peers(4, 4);
  receive_message(1, {kIntroduction, {make_public_record(1)}});
  advance_time(5s);
  EXPECT_TRUE(take_messages(kIntroduction).empty());
}

TEST_F(IntroductionTest, AnIntroducedAddressIsNotPassedOn) {
  receive_message(1, {kIntroduction, {make_public_record(9)}, /*count=*/3});
  ASSERT_TRUE(connect_peer(9, get_host(9)));
  advertise_peers(9, 9);
  EXPECT_EQ(request_addresses(1), (std::vector{make_public_record(2), make_public_record(1)}));
}

TEST_F(IntroductionTest, AnUnreachableAddressIsNeitherPassedOnNorDialled) {
  receive_message(2, {kUnreachable});
  manager_->handle_link_down(now_, 2);
  EXPECT_EQ(advance_time(1h), 0);
  EXPECT_EQ(request_addresses(1), std::vector{make_public_record(1)});
}

TEST_F(IntroductionTest, FalseProbeRepliesDoNotOutweighADialFromAStranger) {
  ASSERT_TRUE(connect_peer(3, get_host(3), /*is_outbound=*/true));
  advertise_peers(3, 3);
  advance_time(1s);
  const auto probes = take_messages(kProbe);
  ASSERT_EQ(probes.size(), 3);
  for (const auto& [link_id, probe] : probes)
    receive_message(link_id, {kProbeReply, {make_public_record(0)}});
  advance_time(2s);
  EXPECT_EQ(manager_->get_reachability(), Reachability::kPublic);
}

TEST(Reachability, NearlyEveryNodeFindsItsKindOfNat) {
  DiscoveryMesh mesh({.node_count = 300,
                      .first_ip_address = 0x20000001,
                      .ip_address_step = 1 << 16,
                      .nat_nodes_per_ten = 7,
                      .symmetric_nat_percent = 30,
                      .is_seed_configured_peer = false});
  mesh.advance_time(2min);
  std::size_t error_count = 0;
  for (std::uint32_t index = 1; index < 300; ++index) {
    const testnet::NatKind kind = mesh.get_nat_kind(index);
    if (kind == testnet::NatKind::kPublic) {
      EXPECT_EQ(mesh.get_reachability(index), Reachability::kPublic) << "index=" << index;
    } else {
      error_count +=
          mesh.get_reachability(index) !=
          (kind == testnet::NatKind::kCone ? Reachability::kNat : Reachability::kSymmetricNat);
    }
  }
  EXPECT_LE(error_count, 3);
}

TEST(Introductions, ANewcomerBehindANatSoonHasEightPeers) {
  DiscoveryMesh mesh({.node_count = 200,
                      .first_ip_address = 0x20000001,
                      .ip_address_step = 1 << 16,
                      .nat_nodes_per_ten = 8,
                      .symmetric_nat_percent = 0,
                      .is_seed_configured_peer = false});
  for (std::uint32_t index = 5; index < 100; index += 10) {
    mesh.schedule_event(mesh.get_time(), [&, index] { mesh.kill_node(index); });
  }
  mesh.advance_time(60s);
  EXPECT_GE(mesh.get_peer_counts()[10], 8);
  for (std::uint32_t index = 5; index < 100; index += 10) {
    mesh.start_node(index);
    EXPECT_TRUE(mesh.run_until([&] { return mesh.count_peers(index, 1s) >= 8; }, 15s))
        << "index=" << index;
  }
}

/// Returns how many of 24 newcomers to small, young networks lack peer_count peers after 30 s.
std::size_t count_late_newcomers(testnet::NatKind kind, std::size_t peer_count) {
  constexpr std::uint32_t kNodeCount = 43;
  std::size_t late_count = 0;
  for (std::uint32_t seed = 1; seed <= 8; ++seed) {
    DiscoveryMesh mesh({.seed = seed,
                        .node_count = kNodeCount,
                        .first_ip_address = 0x20000001 + (seed << 22),
                        .ip_address_step = 1 << 16,
                        .nat_nodes_per_ten = 8,
                        .symmetric_nat_percent = 16});
    std::vector<std::uint32_t> newcomers;
    for (std::uint32_t index = kNodeCount - 1; newcomers.size() < 3; --index) {
      if (mesh.get_nat_kind(index) != kind) continue;
      newcomers.push_back(index);
      mesh.schedule_event(mesh.get_time(), [&, index] { mesh.kill_node(index); });
    }
    mesh.advance_time(40s);
    for (const std::uint32_t index : newcomers) {
      mesh.start_node(index);
      late_count += !mesh.run_until([&] { return mesh.count_peers(index, 1s) >= peer_count; }, 30s);
    }
  }
  return late_count;
}

TEST(Introductions, ASmallNetworkKeepsSlotsForNewcomers) {
  EXPECT_LE(count_late_newcomers(testnet::NatKind::kCone, 8), 1);
}

/// Expected to fail: see docs/known-issues.md.
TEST(Introductions, ANewcomerBehindASymmetricNatGetsFourPeersInAYoungNetwork) {
  const std::size_t late_count = count_late_newcomers(testnet::NatKind::kSymmetric, 4);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late_count, 0), "late_count");
}

/// Expected to fail: see docs/known-issues.md.
TEST(Introductions, ASmallNetworkOfUnfilteredNatsGivesItsNodesEightPeers) {
  DiscoveryMesh mesh({.node_count = 40,
                      .first_ip_address = 0x20000001,
                      .ip_address_step = 1 << 16,
                      .nat_nodes_per_ten = 8,
                      .symmetric_nat_percent = 0,
                      .other_nat_kind = testnet::NatKind::kUnfilteredCone});
  mesh.advance_time(40s);
  const std::size_t low_peer_count = mesh.get_peer_counts()[4];
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(low_peer_count, 8), "low_peer_count");
}

TEST(Introductions, APartyThatAbusesThemAndTheReserveGainsNoMajorityWithoutRelaying) {
  DiscoveryMesh mesh({.node_count = 110,
                      .first_ip_address = 0x20000001,
                      .ip_address_step = 1 << 16,
                      .nat_nodes_per_ten = 7,
                      .symmetric_nat_percent = 0,
                      .sybil_subnet_count = 16,
                      .are_sybils_abusive = true,
                      .sybil_service = SybilService::kNothing});
  mesh.advance_time(90s);
  for (std::uint32_t minute = 1; minute <= 4; ++minute) {
    mesh.restart_nodes(minute);
    EXPECT_GE(mesh.get_correct_majority_share(), 0.99) << "minute=" << minute;
  }
}

TEST(Introductions, ARelayingPartyGainsNoLinksByAbusingThemAndTheReserve) {
  DiscoveryMesh mesh({.node_count = 110,
                      .first_ip_address = 0x20000001,
                      .ip_address_step = 1 << 16,
                      .sybil_subnet_count = 16,
                      .uses_one_sybil_per_subnet = true,
                      .are_sybils_abusive = true,
                      .sybil_service = SybilService::kEverything});
  mesh.advance_time(90s);
  for (std::uint32_t minute = 1; minute <= 6; ++minute) {
    mesh.restart_nodes(minute);
    // The mean of version 0.5.0's worst samples, which had neither mechanism.
    EXPECT_GE(mesh.get_correct_majority_share(), 0.42) << "minute=" << minute;
  }
}

}  // namespace
}  // namespace blockrelay
