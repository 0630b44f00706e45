#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "testnet/simulator/simulation.h"

namespace blockrelay::testnet {
namespace {

/// Returns the report of a run in which one node misses all blocks but the first.
nlohmann::json simulate_catch_up(FaultKind kind, std::size_t missed_count, double duration_s) {
  const Scenario scenario{
      .network = {.node_count = 8, .scale = 16},
      .workload = {.block_count = missed_count + 1, .block_interval_s = 2, .producer_count = 2},
      .faults = {{.kind = kind, .offset_ms = -500, .duration_s = duration_s}}};
  const RunResult result = simulate_scenario(scenario, {}, {.fidelity = Fidelity::kModelled});
  EXPECT_EQ(result.exit_code, ExitCode::kSuccess) << result.summary;
  return nlohmann::json::parse(result.report_json);
}

TEST(CatchUp, RestartedNodeDownloadsAtTheRateOfItsLinks) {
  const nlohmann::json fault = simulate_catch_up(FaultKind::kKill, 5, 10).at("faults").at(0);
  ASSERT_EQ(fault.at("catch_ups").size(), 1);
  EXPECT_EQ(fault.at("catch_ups").at(0).at("block_count"), 5);
  EXPECT_EQ(fault.at("catch_ups").at(0).at("missing_bytes"), 5 * 2'000'000);
  EXPECT_LT(fault.at("first_data_ms").get<double>(), 1'000);
  EXPECT_NEAR(fault.at("catch_up_rate_percent").get<double>(), 85, 15);
}

TEST(CatchUp, RestartedNodeTakesMissedBlocksFromAResentPool) {
  const Scenario scenario{.network = {.node_count = 8, .scale = 16},
                          .workload = {.block_count = 10,
                                       .block_interval_s = 0.5,
                                       .producer_count = 1,
                                       .open_loop = true,
                                       .resends_pool = true},
                          .faults = {{.offset_ms = -100, .duration_s = 4, .node_count = 1}}};
  const RunResult result = simulate_scenario(scenario, {}, {.fidelity = Fidelity::kModelled});
  const nlohmann::json report = nlohmann::json::parse(result.report_json);
  const nlohmann::json catch_up = report.at("faults").at(0).at("catch_ups").at(0);
  ASSERT_EQ(catch_up.at("block_count"), 8);
  const double missing_bytes = catch_up.at("missing_bytes");
  EXPECT_LT(missing_bytes, 8 * 200'000);
  const double whole_transfer_ms =
      catch_up.at("ideal_transfer_ms").get<double>() * 8 * 2'000'000 / missing_bytes;
  EXPECT_LT(catch_up.at("recovery_ms").get<double>(), whole_transfer_ms);
  EXPECT_EQ(report.at("blocks").back().at("publish_delay_ms"), 0);
}

TEST(CatchUp, LossesDuringAPauseDoNotLimitThePeersRates) {
  // At full scale, the paused node's socket overflows.
  const Scenario scenario{
      .network = {.node_count = 5, .peer_count = {4, 4}},
      .workload = {.block_count = 3,
                   .block_interval_s = 0.36,
                   .producer_count = 1,
                   .producer_selection = ProducerSelection::kMedianUplink,
                   .open_loop = true},
      .faults = {{.kind = FaultKind::kPause, .duration_s = 3, .node_count = 1}}};
  const RunResult result = simulate_scenario(scenario, {}, {.fidelity = Fidelity::kModelled});
  const nlohmann::json fault = nlohmann::json::parse(result.report_json).at("faults").at(0);
  EXPECT_LT(fault.at("recovery_ms").get<double>(), 1'000);
}

TEST(CatchUp, ReportHasNoRateForADownloadThatBeganBeforeTheFault) {
  const Scenario scenario{
      .network = {.node_count = 8, .scale = 16},
      .workload = {.block_count = 2,
                   .block_interval_s = 2,
                   .miss_percent = {30, 30},
                   .producer_count = 2},
      .faults = {{.kind = FaultKind::kPartition, .offset_ms = 500, .duration_s = 1}}};
  const RunResult result = simulate_scenario(scenario, {}, {.fidelity = Fidelity::kModelled});
  const auto catch_up =
      nlohmann::json::parse(result.report_json).at("faults").at(0).at("catch_ups").at(0);
  EXPECT_GT(catch_up.at("recovery_ms").get<double>(), 0);
  EXPECT_TRUE(catch_up.at("catch_up_rate_percent").is_null());
}

TEST(CatchUp, UnconnectedPeersOfASoleHolderExchangeChunksThroughOtherNodes) {
  // The stream has expired at the heal, and a copy for each peer would take the producer 25 s.
  const Scenario scenario{.network = {.node_count = 60, .uplink_mbps = {50, 50}, .scale = 16},
                          .workload = {.block_count = 2, .miss_percent = {50, 50}},
                          .faults = {{.kind = FaultKind::kPartition,
                                      .node_percent = 2,
                                      .selection = FaultSelection::kProducer,
                                      .offset_ms = -200,
                                      .duration_s = 30}}};
  const RunResult result = simulate_scenario(scenario, {}, {.fidelity = Fidelity::kModelled});
  EXPECT_EQ(nlohmann::json::parse(result.report_json).at("violations").size(), 0);
}

TEST(CatchUp, ReconnectedNodeTakesOldBlocksFromItsPool) {
  // The peers have discarded every stream by the time of the heal.
  const nlohmann::json report = simulate_catch_up(FaultKind::kPartition, 12, 50);
  const double fetched_bytes = report.at("summary").at("node_counters").at("fetch_received_bytes");
  const double missing_bytes = report.at("faults").at(0).at("catch_ups").at(0).at("missing_bytes");
  EXPECT_NEAR(fetched_bytes / missing_bytes, 1.2, 0.3);
}

}  // namespace
}  // namespace blockrelay::testnet
