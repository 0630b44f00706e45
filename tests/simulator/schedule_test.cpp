// The times and bytes that the stream's policies reach together, in virtual time.
#include <numeric>

#include "tests/simulator/block_times.h"

namespace blockrelay::testnet {
namespace {

/// Returns the median over the nodes that have fetched transactions.
double get_first_fetched_ms(const nlohmann::json& block) {
  for (const auto& stage : block.at("receiver_stages")) {
    if (stage.at("name") == "first_fetched") return stage.at("p50_ms");
  }
  return INFINITY;
}

TEST(Schedule, TheFirstOfFiveCompetitorsIsNearlyAsFastAsASingleBlock) {
  const std::vector<double> times_ms =
      simulate_block_times({.network = {.node_count = 40, .uplink_mbps = {50, 50}, .scale = 16},
                            .workload = {.block_count = 2},
                            .forks = {{.competitor_count = 5}}});
  const auto [first_ms, last_ms] = std::ranges::minmax(std::span(times_ms).subspan(1));
  EXPECT_LT(first_ms, 1.5 * times_ms[0]);
  EXPECT_LT(last_ms, 3.5 * times_ms[0]);
}

TEST(Schedule, FiveCompetitorsOnTheSlowestUplinksArriveWithinThreeSeconds) {
  EXPECT_LE(std::ranges::max(simulate_block_times(
                {.network = {.node_count = 100, .uplink_mbps = {50, 50}, .scale = 8},
                 .workload = {.block_count = 2},
                 .forks = {{.competitor_count = 5}}})),
            3'000);
}

TEST(Schedule, CompetitorsWhoseManifestsArriveEarlyReuseTheFirstBlock) {
  const nlohmann::json report = simulate_report(
      {.network = {.node_count = 30, .uplink_mbps = {200, 200}, .rtt_ms = {20, 140}, .scale = 4},
       .workload = {.block_count = 2,
                    .block_interval_s = 2,
                    .block_bytes = 2'000'000,
                    .transaction_count = 10'000,
                    .miss_percent = {30, 30}},
       .forks = {{.competitor_count = 7, .offset_ms = 0}}});
  for (const auto& block : report.at("blocks"))
    EXPECT_LT(block.at("t95_ms"), 3.1 * block.at("limit_ms").get<double>());
}

TEST(Schedule, ACompetitorThatWasMatchedTooEarlyIsMatchedAgain) {
  for (const double time_ms : simulate_block_times(
           {.network = {.node_count = 30, .uplink_mbps = {120, 200}, .rtt_ms = {210, 250}},
          .workload = {.block_count = 1,
                      .block_bytes = 1'400'000,
                      .transaction_count = 6'500,
                      .miss_percent = {25, 99}},
          .forks = {{.block = 0, .competitor_count = 6, .offset_ms = 0}}})) {
    EXPECT_LT(time_ms, 920);
  }
}

TEST(Schedule, ALateCompetitorDoesNotOvertakeAMatchedBlock) {
  // In this seed, later competitors have lower order hashes than the first.
  const nlohmann::json report = simulate_report(
      {.seed = 2,
       .network = {.node_count = 30, .uplink_mbps = {50, 50}, .rtt_ms = {20, 60}, .scale = 16},
       .workload = {.block_count = 1, .miss_percent = {15, 15}},
       .forks = {{.block = 0, .competitor_count = 4, .offset_ms = 350}}});
  const auto& first_block = report.at("blocks").at(0);
  EXPECT_LT(first_block.at("t95_ms"), 1.45 * first_block.at("limit_ms").get<double>());
}

TEST(Schedule, SmallBlocksOnLongLinksArriveNearTheLimit) {
  const nlohmann::json report =
      simulate_report({.network = {.node_count = 40, .rtt_ms = {100, 250}, .scale = 2},
                       .workload = {.block_count = 3,
                                    .block_interval_s = 1,
                                    .block_bytes = 3'000'000,
                                    .transaction_count = 14'000,
                                    .producer_count = 40,
                                    .producer_selection = ProducerSelection::kUniform}});
  for (const auto& block : report.at("blocks"))
    EXPECT_LT(block.at("t95_ms"), 1.7 * block.at("limit_ms").get<double>());
}

TEST(Schedule, EmptyPoolsReceiveTransactionsBeforeTheirPeersHoldTheBlock) {
  const nlohmann::json report =
      simulate_report({.network = {.node_count = 30, .rtt_ms = {100, 250}, .scale = 8},
                       .workload = {.block_count = 2,
                                    .block_bytes = 16'000'000,
                                    .transaction_count = 75'000,
                                    .cold_node_percent = 10}});
  for (const auto& block : report.at("blocks")) {
    EXPECT_LT(get_first_fetched_ms(block), block.at("t50_ms"));
  }
}

TEST(Schedule, AnEmptyPoolFetchesASegmentedBlockOnceItsPeersHaveIt) {
  const nlohmann::json report =
      simulate_report({.network = {.node_count = 12, .peer_count = {5, 6}, .rtt_ms = {20, 60}},
                       .workload = {.block_count = 1,
                                    .block_bytes = 44'000'000,
                                    .transaction_count = 20'000,
                                    .cold_node_percent = 10}});
  const auto& block = report.at("blocks").at(0);
  EXPECT_LT(get_first_fetched_ms(block), block.at("t50_ms").get<double>() + 400);
}

TEST(Schedule, ADenseChainBuildsNoBacklog) {
  const nlohmann::json report =
      simulate_report({.network = {.node_count = 16, .scale = 4},
                       .workload = {.block_count = 20,
                                    .block_interval_s = 0.19,
                                    .producer_count = 1,
                                    .producer_selection = ProducerSelection::kMedianUplink,
                                    .open_loop = true}});
  const std::vector<double> times_ms = get_block_times(report);
  const auto get_mean_ms = [&](std::size_t first_index) {
    return std::accumulate(&times_ms[first_index], &times_ms[first_index + 4], 0.0) / 4;
  };
  EXPECT_LT(get_mean_ms(15), get_mean_ms(7) + 100);
  EXPECT_GT(report.at("summary").at("stream_only_percent"), 97);
}

TEST(Schedule, ABurstArrivesInOrderWithoutAFetch) {
  const nlohmann::json report =
      simulate_report({.network = {.node_count = 40, .uplink_mbps = {50, 50}, .scale = 16},
                       .workload = {.block_count = 6,
                                    .block_intervals_s = {5, 0.01, 0.01, 0.01, 0.01},
                                    .producer_count = 1,
                                    .open_loop = true}});
  const std::vector<double> times_ms = get_block_times(report);
  EXPECT_LT(times_ms[1], 1.5 * times_ms[0]);
  for (std::size_t index = 2; index < times_ms.size(); ++index) {
    EXPECT_GT(times_ms[index], times_ms[index - 1] + times_ms[0] / 2) << "index=" << index;
    EXPECT_LT(times_ms[index], times_ms[index - 1] + times_ms[0]) << "index=" << index;
  }
  EXPECT_GT(report.at("summary").at("stream_only_percent"), 97);
}

}  // namespace
}  // namespace blockrelay::testnet
