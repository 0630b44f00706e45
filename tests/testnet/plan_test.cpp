#include <gtest/gtest.h>

#include <algorithm>

#include "testnet/scenario/eligibility.h"
#include "tests/testnet/test_plan.h"

namespace blockrelay::testnet {
namespace {

bool is_peer(const Plan& plan, NodeIndex node, NodeIndex peer) {
  return std::ranges::count(plan.topology.peers[node], peer) == 1;
}

TEST(Topology, IsConnectedSymmetricAndWithinDegreeLimits) {
  for (const std::size_t node_count : {2, 4, 10, 14, 64, 300}) {
    for (const Range<std::size_t> degrees : {Range<std::size_t>{8, 12}, {2, 2}, {3, 3}, {1, 4}}) {
      for (std::uint64_t seed = 0; seed < 10; ++seed) {
        const Plan plan = create_plan({seed, {.node_count = node_count, .peer_count = degrees}});
        ASSERT_EQ(label_components(plan, {}, {}), std::vector<NodeIndex>(node_count, 0));
        for (NodeIndex node = 0; node < node_count; ++node) {
          const auto& peers = plan.topology.peers[node];
          ASSERT_GE(peers.size(), std::min(degrees.minimum, node_count - 1));
          ASSERT_LE(peers.size(), degrees.maximum);
          for (const NodeIndex peer : peers) ASSERT_TRUE(peer != node && is_peer(plan, peer, node));
        }
      }
    }
  }
}

TEST(Topology, ScaleDividesRatesAndKeepsDelays) {
  const Topology real = create_test_plan({}).topology;
  const Topology scaled = create_test_plan({"network.scale=16"}).topology;
  EXPECT_EQ(real.uplink_mbps, scaled.uplink_mbps);
  EXPECT_EQ(scaled.network.nodes[3].uplink_rate, from_mbps(real.uplink_mbps[3]) / 16);
  EXPECT_EQ(scaled.network.nodes[3].downlink_rate, from_mbps(real.uplink_mbps[3]) / 4);
  EXPECT_EQ(real.network.get_path(1, 2).one_way_delay, scaled.network.get_path(2, 1).one_way_delay);
}

TEST(Topology, RegionalRttRisesWithRingDistance) {
  const Plan plan = create_test_plan({"network={rtt_model='regions', rtt_ms=[0, 400]}"});
  for (const auto& [peer, distance] : {std::pair{6, 0}, {1, 1}, {5, 1}, {2, 2}, {4, 2}, {3, 3}}) {
    EXPECT_EQ(2 * plan.topology.network.get_path(0, peer).one_way_delay / 100ms, distance);
  }
}

TEST(Plan, ZipfProducersAreUnevenAndNeverCold) {
  const Plan plan = create_test_plan({"workload={block_count=4000, cold_node_percent=50}"});
  std::map<NodeIndex, int> block_counts;
  for (const PlannedBlock& block : plan.blocks) ++block_counts[block.producer];
  EXPECT_EQ(plan.cold_nodes.size(), 16u);
  EXPECT_EQ(block_counts.size(), 8u);
  int max_count = 0;
  for (const auto& [producer, count] : block_counts) {
    EXPECT_FALSE(plan.is_cold_node(producer));
    max_count = std::max(max_count, count);
  }
  EXPECT_NEAR(max_count, 4000 / 2.718, 120);  // The eighth harmonic number is 2.718.
}

TEST(Plan, SlowestUplinksProduceInTurn) {
  const Plan plan =
      create_test_plan({"workload={producer_selection='slowest_uplink', producer_count=3}"});
  std::vector<double> rates = plan.topology.uplink_mbps;
  std::ranges::sort(rates);
  for (const PlannedBlock& block : plan.blocks) {
    EXPECT_EQ(plan.topology.uplink_mbps[block.producer], rates[block.index % 3]);
  }
}

TEST(Plan, EverySelectionHasNodePercentAndOnlyOneHitsTheProducer) {
  const Plan plan = create_test_plan(
      {"fault=[{selection='random'}, {selection='producer_peers'}, {selection='fastest_uplink'}, "
       "{selection='producer'}]"});
  const NodeIndex producer = plan.blocks[1].producer;
  for (const PlannedFault& fault : plan.faults) {
    EXPECT_EQ(fault.nodes.size(), 3u);
    EXPECT_EQ(fault.has_node(producer), &fault == &plan.faults.back());
    for (const BlockOrdinal later : {2, 3, 4}) {
      EXPECT_FALSE(fault.has_node(plan.blocks[later].producer));
    }
  }
  for (const NodeIndex node : plan.faults[1].nodes) EXPECT_TRUE(is_peer(plan, producer, node));
  std::vector<double> rates = plan.topology.uplink_mbps;
  rates[producer] = 0;
  std::ranges::sort(rates, std::greater());
  for (const NodeIndex node : plan.faults[2].nodes) {
    EXPECT_GE(plan.topology.uplink_mbps[node], rates[2]);
  }
}

TEST(Plan, BranchesAcrossAPartitionKeepTheirSides) {
  const Plan plan = create_test_plan(
      {"seed=1", "fault=[{kind='partition', node_percent=30, offset_ms=-100, duration_s=9}]",
       "fork=[{block=1, across_partition=true}, {block=2, across_partition=true}]"});
  for (const BlockOrdinal ordinal : {1, 2, 3, 4}) {
    const PlannedBlock& block = plan.blocks[ordinal];
    EXPECT_EQ(plan.faults[0].has_node(block.producer), block.competitor_index == 1);
  }
}

TEST(Plan, LongNegativeOffsetRefersToAnEarlierRound) {
  const Plan plan = create_test_plan({"fault=[{block=3, offset_ms=-7000}]"});
  EXPECT_EQ(plan.faults[0].round_index, 2u);
  EXPECT_EQ(plan.faults[0].offset, -2s);
}

/// Returns one digit per node of the path 0-1-2-3-4-5, for a block that node 1 publishes at 10 s.
std::string format_eligibility(const PlannedFault& fault, Duration start, Duration end) {
  const Plan plan{.topology = {.peers = {{1}, {0, 2}, {1, 3}, {2, 4}, {3, 5}, {4}}},
                  .faults = {fault}};
  const TimeInterval interval{TimePoint(start), TimePoint(end)};
  std::string digits;
  for (const bool is_eligible : compute_eligibility(plan, {&interval, 1}, 1, TimePoint(10s))) {
    digits += is_eligible ? '1' : '0';
  }
  return digits;
}

TEST(Eligibility, FollowsTheFaultSchedule) {
  using enum FaultKind;
  for (const FaultKind kind : {kKill, kWipe, kPause, kPartition, kCorruptSymbols, kWithhold}) {
    const PlannedFault fault{.kind = kind, .nodes = {3}};
    EXPECT_EQ(format_eligibility(fault, 1s, 9'999ms), "101111");
    EXPECT_EQ(format_eligibility(fault, 1s, 10'001ms), "101000");
    EXPECT_EQ(format_eligibility(fault, 12'999ms, 20s), "101000");
    EXPECT_EQ(format_eligibility(fault, 13'001ms, 20s), "101111");
  }
}

TEST(Eligibility, FailedProducerLeavesTheLargestComponent) {
  EXPECT_EQ(format_eligibility({.kind = FaultKind::kKill, .nodes = {1}}, 11s, 20s), "001111");
  EXPECT_EQ(format_eligibility({.kind = FaultKind::kPartition, .nodes = {0, 1}}, 11s, 20s),
            "100000");
}

TEST(Plan, EveryProducerHasAKeyWhetherOrNotItPublishes) {
  EXPECT_EQ(create_test_plan({"workload.block_count=1"}).producers.size(), 8u);
  const Plan plan = create_test_plan({"workload={producer_count=500, cold_node_percent=50}"});
  for (NodeIndex node = 0; node < plan.get_node_count(); ++node)
    EXPECT_TRUE(plan.is_producer(node));
}

TEST(Plan, DrawsEachDiskRateFromItsRange) {
  EXPECT_EQ(create_test_plan({}).get_disk_write_rate(0), std::nullopt);
  const Plan plan = create_test_plan({"machine.disk_mb_per_s=[100, 200]"});
  EXPECT_NE(plan.get_disk_write_rate(0), plan.get_disk_write_rate(1));
  for (NodeIndex node = 0; node < plan.get_node_count(); ++node) {
    EXPECT_NEAR(plan.get_disk_write_rate(node).value(), 150e6, 50e6);
  }
}

TEST(Topology, SitesAndUplinkStepsAreExact) {
  const Topology topology =
      create_test_plan(
          {"network={node_count=48, rtt_model='sites', rtt_ms=[20, 200], uplink_step_count=4}"})
          .topology;
  for (const auto& [peer, rtt] : {std::pair{6, 20ms}, {5, 80ms}, {2, 140ms}, {3, 200ms}}) {
    EXPECT_EQ(2 * topology.network.get_path(0, peer).one_way_delay, rtt);
  }
  for (const double mbps : {50, 100, 150, 200}) {
    EXPECT_EQ(std::ranges::count(topology.uplink_mbps, mbps), 12);
  }
}

}  // namespace
}  // namespace blockrelay::testnet
