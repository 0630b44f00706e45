#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/peers_support/discovery_mesh.h"
#include "tests/peers_support/sybil_simulation.h"
#include "tests/support/random.h"

namespace blockrelay {
namespace {

bool is_mesh_connected(const DiscoveryMesh& mesh) {
  return mesh.compute_path_delays(1).back() != Duration::max();
}

void expect_healthy_mesh(const DiscoveryMesh& mesh) {
  EXPECT_TRUE(is_mesh_connected(mesh));
  const std::vector<std::size_t> peer_counts = mesh.get_peer_counts();
  // At any moment, a few nodes are replacing a link that their peer has just closed.
  EXPECT_GE(peer_counts.front(), 6);
  EXPECT_GE(peer_counts[peer_counts.size() / 10], 8);
  EXPECT_LE(peer_counts.back(), 12);
}

void expect_mesh_formation_and_repair(MeshOptions options) {
  for (const std::uint64_t seed : get_test_seeds(3)) {
    SCOPED_TRACE(describe_seed(seed));
    options.seed = seed;
    DiscoveryMesh mesh(options);
    mesh.advance_time(options.node_count * options.start_interval + 60s);
    expect_healthy_mesh(mesh);
    for (std::uint32_t index = 0; index < options.node_count; index += 5) mesh.kill_node(index);
    EXPECT_TRUE(is_mesh_connected(mesh));
    mesh.advance_time(60s);
    expect_healthy_mesh(mesh);
  }
}

TEST(Discovery, FormsAndRepairsAMeshOnLoopback) { expect_mesh_formation_and_repair({}); }

TEST(Discovery, FormsAndRepairsAMeshThatGrowsInOnePrivateSubnet) {
  expect_mesh_formation_and_repair(
      {.first_ip_address = 0x0a000001, .ip_address_step = 1, .start_interval = 1s});
}

TEST(Discovery, FormsAndRepairsAPublicMeshWithNatNodes) {
  expect_mesh_formation_and_repair(
      {.first_ip_address = 0x20000001, .ip_address_step = 1 << 16, .nat_nodes_per_ten = 2});
}

void expect_rejoin(std::uint32_t node_count, Duration partition_duration, Duration timeout) {
  DiscoveryMesh mesh({.node_count = node_count, .low_latency_slot_count = 0});
  mesh.advance_time(30s);
  mesh.kill_node(0);
  mesh.set_partition(true);
  mesh.advance_time(partition_duration);
  ASSERT_FALSE(is_mesh_connected(mesh));
  mesh.set_partition(false);
  mesh.advance_time(timeout);
  EXPECT_TRUE(is_mesh_connected(mesh));
}

TEST(Discovery, RejoinsAHealedPartitionWithoutTheSeed) {
  expect_rejoin(/*node_count=*/100, 2min, /*timeout=*/60s);
}

TEST(Discovery, RejoinsAHealedPartitionThroughLostPeers) {
  expect_rejoin(/*node_count=*/40, 3min, /*timeout=*/1s);
}

TEST(Discovery, RejoinsALongPartitionThroughRandomLinks) {
  expect_rejoin(/*node_count=*/100, 11min, /*timeout=*/60s);
}

TEST(Discovery, ShortensPathsWithinARegionWithLowLatencySlots) {
  const auto sum_path_delays = [](std::size_t slot_count) {
    DiscoveryMesh mesh({.low_latency_slot_count = slot_count});
    mesh.advance_time(180s);
    double sum_s = 0;
    for (std::uint32_t source = 0; source < 100; ++source) {
      sum_s += to_seconds(mesh.compute_path_delays(source)[100 / 6 - 1]);
    }
    return sum_s;
  };
  EXPECT_LT(sum_path_delays(2), 0.9 * sum_path_delays(0));
}

TEST(Discovery, ClosesFewLinksAfterASimultaneousStart) {
  constexpr std::uint32_t kNodeCount = 24;
  DiscoveryMesh mesh({.node_count = kNodeCount});
  mesh.advance_time(5s);
  const std::size_t initial_count = mesh.get_accepted_link_count();
  mesh.advance_time(75s);
  EXPECT_LE(mesh.get_accepted_link_count() - initial_count, 3 * kNodeCount);
}

TEST(Discovery, GivesARecentProducerMoreNearPeers) {
  constexpr std::uint32_t kProducer = 7;
  DiscoveryMesh mesh({.node_count = 200});
  mesh.advance_time(4min);
  const std::size_t near_peer_count = mesh.count_peers(kProducer, 100ms);
  mesh.record_local_block(kProducer);
  mesh.advance_time(3min);
  EXPECT_GE(mesh.count_peers(kProducer, 100ms), near_peer_count + 3);
  mesh.advance_time(28min);
  EXPECT_LE(mesh.count_peers(kProducer, 1s), 12);
}

/// Each minute, 5% of the correct nodes restart with an empty address book and get 45 s to rejoin.
void expect_correct_majorities(MeshOptions options) {
  options.first_ip_address = 0x20000001;
  options.ip_address_step = 1 << 16;
  options.sybil_subnet_count = 16;
  DiscoveryMesh mesh(options);
  mesh.advance_time(90s);
  for (std::uint32_t minute = 1; minute <= 4; ++minute) {
    mesh.restart_nodes(minute);
    EXPECT_GE(mesh.get_correct_majority_share(), 0.99) << "minute=" << minute;
    EXPECT_TRUE(is_mesh_connected(mesh)) << "minute=" << minute;
  }
}

TEST(Discovery, KeepsCorrectMajoritiesAgainstManyIdentities) {
  expect_correct_majorities({.node_count = 300});
}

TEST(Discovery, KeepsCorrectMajoritiesIfEachNodeSeesOneIdentityPerSubnet) {
  expect_correct_majorities({.node_count = 300, .uses_one_sybil_per_subnet = true});
}

/// Two identities per subnet are not dense, so only their behaviour distinguishes them.
TEST(Discovery, KeepsCorrectMajoritiesAgainstSparseIdentitiesThatSupplyNothing) {
  expect_correct_majorities({.node_count = 110, .sybil_service = SybilService::kNothing});
}

TEST(Discovery, RestartedNodesFindCorrectPeersAlthoughARelayingPartyFillsEverySlot) {
  DiscoveryMesh mesh({.node_count = 110,
                      .first_ip_address = 0x20000001,
                      .ip_address_step = 1 << 16,
                      .sybil_subnet_count = 16,
                      .sybil_service = SybilService::kEverything});
  mesh.advance_time(90s);
  for (std::uint32_t minute = 1; minute <= 6; ++minute) {
    mesh.restart_nodes(minute);
    // Of the 24 restarted nodes, one may choose only the party's nodes by chance.
    EXPECT_LE(std::ranges::count(mesh.compute_path_delays(0), Duration::max()), 1)
        << "minute=" << minute;
  }
  // The other two slots require a low rank.
  EXPECT_GE(mesh.get_peer_counts()[110 / 10], 10);
}

/// Expected to fail: see docs/known-issues.md.
TEST(Discovery, KeepsCorrectMajoritiesAgainstSparseIdentitiesThatRelayCorrectly) {
  DiscoveryMesh mesh({.node_count = 110,
                      .first_ip_address = 0x20000001,
                      .ip_address_step = 1 << 16,
                      .sybil_subnet_count = 16,
                      .sybil_service = SybilService::kEverything});
  mesh.advance_time(90s);
  for (std::uint32_t minute = 1; minute <= 4; ++minute) mesh.restart_nodes(minute);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(mesh.get_correct_majority_share(), 0.99), "majority_share");
}

TEST(Discovery, WholeNodesReplaceAPartyThatStartsToWithhold) {
  const testnet::SybilSimulationResult result =
      testnet::run_sybil_simulation({.node_count = 40,
                                     .sybil_subnet_count = 12,
                                     .behavior = testnet::SybilBehavior::kLaterWithholding,
                                     .block_count = 4,
                                     .scale = 128});
  EXPECT_EQ(result.majority_shares.at(2), 1);
  EXPECT_EQ(result.missing_block_count, 0);
  EXPECT_EQ(result.correct_peer_ban_count, 0);
  EXPECT_EQ(result.violation_count, 0);
}

}  // namespace
}  // namespace blockrelay
