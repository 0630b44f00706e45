// Each test compares a simulated network with the same network without the fault.
#include "tests/simulator/block_times.h"
#include "tests/support/random.h"

namespace blockrelay::testnet {
namespace {

/// Returns each block's t95 with the fault, divided by that without it.
std::vector<double> measure_slowdowns(Scenario scenario, const FaultSettings& fault) {
  scenario.workload.producer_count = 1;
  const std::vector<double> reference_times_ms = simulate_block_times(scenario);
  scenario.faults = {fault};
  std::vector<double> slowdowns = simulate_block_times(scenario);
  std::ranges::transform(slowdowns, reference_times_ms, slowdowns.begin(), std::divides());
  return slowdowns;
}

TEST(FaultyPeers, TwoNodesThatAttractAllStripesLoseThemWithinTwoBlocks) {
  for (const std::uint64_t seed : get_test_seeds(1)) {
    SCOPED_TRACE(describe_seed(seed));
    const std::vector<double> slowdowns = measure_slowdowns(
        {.seed = seed, .network = {.node_count = 80, .scale = 16}, .workload = {.block_count = 4}},
        {.kind = FaultKind::kFalseClaims,
         .block = 0,
         .offset_ms = -3'000,
         .node_count = 2,
         .strategy = ClaimStrategy::kAttract});
    EXPECT_GT(slowdowns[0], 1.05) << "the lie had no effect";
    EXPECT_LT(std::ranges::max(slowdowns), 1.5);
    EXPECT_LT(std::ranges::max(std::span(slowdowns).subspan(2)), 1.2);
  }
}

TEST(FaultyPeers, NoStrategyOfTwoOfTheProducersPeersDelaysABlockMuch) {
  for (const ClaimStrategy strategy : {ClaimStrategy::kEverything, ClaimStrategy::kAttract,
                                       ClaimStrategy::kUnderstate, ClaimStrategy::kTrickle}) {
    const std::vector<double> slowdowns = measure_slowdowns(
        {.network = {.node_count = 30, .scale = 16},
         .workload = {.block_count = 2, .producer_selection = ProducerSelection::kSlowestUplink}},
        {.kind = FaultKind::kFalseClaims,
         .selection = FaultSelection::kProducerPeers,
         .offset_ms = -1'000,
         .node_count = 2,
         .strategy = strategy});
    EXPECT_LT(slowdowns[1], 1.5) << kClaimStrategyNames[static_cast<std::size_t>(strategy)];
  }
}

TEST(FaultyPeers, AFloodByAThirdOfASlowProducersNearPeersDelaysABlockByAtMostHalf) {
  const std::vector<double> slowdowns = measure_slowdowns(
      {.network = {.node_count = 20, .peer_count = {9, 9}, .rtt_ms = {1, 1}, .scale = 4},
       .workload = {.block_count = 1, .producer_selection = ProducerSelection::kSlowestUplink}},
      {.kind = FaultKind::kFlood,
       .selection = FaultSelection::kProducerPeers,
       .block = 0,
       .offset_ms = -1'000,
       .duration_s = 2,
       .node_count = 3});
  EXPECT_LT(slowdowns[0], 1.5);
}

}  // namespace
}  // namespace blockrelay::testnet
