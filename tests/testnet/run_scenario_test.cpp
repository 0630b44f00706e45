#include "testnet/driver/run_scenario.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "testnet/report/statistics.h"
#include "tests/testnet/fake_cluster.h"
#include "tests/testnet/test_plan.h"

namespace blockrelay::testnet {
namespace {

/// Ten nodes, three small blocks and one producer. The first block is published at about 2 s.
Plan create_small_plan(std::vector<std::string> overrides) {
  overrides.insert(overrides.begin(), {"network={node_count=10, scale=1000}", "seed=1",
                                       "workload={block_count=3, producer_count=1}"});
  return create_test_plan(overrides);
}

struct FakeRun {
  explicit FakeRun(const std::vector<std::string>& overrides, Defect defect = Defect::kNone)
      : plan(create_small_plan(overrides)),
        node(plan.faults.empty() ? plan.blocks[0].producer ^ 1 : plan.faults[0].nodes[0]),
        cluster(plan, node, defect),
        result(run_scenario(plan, Workload(plan), cluster, {.mode = "simulation"})),
        report(nlohmann::json::parse(result.report_json)) {}

  double get_publish_ms(BlockOrdinal block) const {
    return report["blocks"][block]["published_at_ms"];
  }

  const Plan plan;
  /// Has the defect, and is subject to the first fault.
  const NodeIndex node;
  FakeCluster cluster;
  const RunResult result;
  const nlohmann::json report;
};

TEST(Statistics, PercentileRoundsItsRankUpAndKeepsInfinity) {
  std::vector<double> values(19, 1);
  values.push_back(INFINITY);
  EXPECT_EQ(compute_percentile(values, 95), 1);
  values.erase(values.begin());
  EXPECT_EQ(compute_percentile(values, 95), INFINITY);
  EXPECT_EQ(compute_median({4, 1, 2, 9}), 3);
  EXPECT_EQ(compute_percentile_ms({{1ms, 98}, {2ms, 1}, {3ms, 1}}, 99), 2);
}

TEST(RunScenario, ReportsTimesFromThePublishCall) {
  const FakeRun run({"workload.block_intervals_s=[4, 6]"});
  EXPECT_EQ(run.result.exit_code, ExitCode::kSuccess) << run.result.summary;
  EXPECT_EQ(run.get_publish_ms(1) - run.get_publish_ms(0), 4'000);
  EXPECT_EQ(run.get_publish_ms(2) - run.get_publish_ms(1), 6'000);
  const auto& block = run.report["blocks"][1];
  EXPECT_EQ(block["eligible_count"], 9);
  EXPECT_EQ(block["eligible"][run.plan.blocks[1].producer], false);
  EXPECT_EQ(block["held_ms"][3], 130);
  EXPECT_EQ(block["t95_ms"], block["producer"] == 9 ? 180 : 190);
  EXPECT_EQ(run.report["summary"]["median_t95_ms"], block["t95_ms"]);
}

TEST(RunScenario, ComputesRequiredBytesAndFloor) {
  const FakeRun run({"workload.miss_percent=100", "network.uplink_mbps=80", "network.rtt_ms=100",
                     "network.peer_count=9"});
  const double node_bytes = 1.1 * (6 * 150 + 32'000);
  EXPECT_NEAR(run.report["traffic"]["required_bytes"], 3 * 9 * node_bytes, 1);
  EXPECT_NEAR(run.report["blocks"][0]["floor_ms"], node_bytes / 10 + 50, 0.01);
}

TEST(RunScenario, FillsPoolsBetweenMeasurementsAndKeepsTheirSize) {
  const FakeRun run({"seed=1"});
  const auto& updates = run.cluster.get_pool_updates(run.node);
  ASSERT_EQ(updates.size(), 3u);
  for (BlockOrdinal block = 1; block < 3; ++block) {
    const double update_ms = to_milliseconds(updates[block].time.time_since_epoch());
    EXPECT_GE(update_ms, run.get_publish_ms(block - 1) + 190);
    EXPECT_LT(update_ms, run.get_publish_ms(block));
    EXPECT_EQ(updates[block].block_count, 1u);
  }
}

TEST(RunScenario, PostponesFillingUntilTheIntervalEndsWhileABlockSpreads) {
  const FakeRun run({}, Defect::kIsSlow);
  const TimePoint update_time = run.cluster.get_pool_updates(run.node).at(1).time;
  EXPECT_GE(to_milliseconds(update_time.time_since_epoch()), run.get_publish_ms(0) + 5'000);
}

TEST(RunScenario, FillsPoolsInAdvanceAndWaitsForTheParentAtShortIntervals) {
  const FakeRun run({"workload.block_interval_s=0"});
  EXPECT_EQ(run.cluster.get_pool_updates(run.node).size(), 1u);
  EXPECT_EQ(run.get_publish_ms(1) - run.get_publish_ms(0), 100 + 10 * run.plan.blocks[1].producer);
}

TEST(RunScenario, PublishesCompetitorsOnOneParent) {
  const FakeRun run({"fork=[{competitor_count=3, offset_ms=40}]"});
  EXPECT_EQ(run.result.exit_code, ExitCode::kSuccess) << run.result.summary;
  const auto& blocks = run.report["blocks"];
  ASSERT_EQ(blocks.size(), 5u);
  EXPECT_EQ(blocks[3]["parent_id"], blocks[0]["block_id"]);
  EXPECT_EQ(blocks[4]["parent_id"], blocks[1]["block_id"]);
  EXPECT_EQ(run.get_publish_ms(3) - run.get_publish_ms(1), 80);
}

TEST(RunScenario, SchedulesFaultsAndMeasuresRecovery) {
  for (const std::string kind : {"kill", "wipe", "pause"}) {
    const FakeRun run({"fault=[{kind='" + kind + "', offset_ms=-250, duration_s=2}]"});
    EXPECT_EQ(run.result.exit_code, ExitCode::kSuccess) << run.result.summary;
    const auto& fault = run.report["faults"][0];
    EXPECT_EQ(fault["started_at_ms"], run.get_publish_ms(1) - 250);
    EXPECT_EQ(fault["ended_at_ms"], run.get_publish_ms(1) + 1'750);
    EXPECT_EQ(fault["recovery_ms"], 100 + 10 * run.node);
    EXPECT_EQ(run.report["blocks"][1]["eligible"][run.node], false);
    EXPECT_EQ(run.report["blocks"][2]["eligible"][run.node], true);
  }
}

TEST(RunScenario, FailsIfAFaultHasNoEffect) {
  const FakeRun run({"fault=[{kind='withhold'}]"});
  EXPECT_EQ(run.result.exit_code, ExitCode::kRunFailed);
  EXPECT_NE(run.result.summary.find("fault 0 (withhold) did not take effect"), std::string::npos);
}

TEST(RunScenario, DetectsADefectiveNodeForEachPromise) {
  for (const auto& [defect, promise] : {std::pair{Defect::kReturnsWrongBytes, 1},
                                        {Defect::kLosesBlocksOnKill, 2},
                                        {Defect::kLosesEventsOnKill, 2},
                                        {Defect::kDeliversBeforeParent, 3},
                                        {Defect::kReceivesNothing, 4}}) {
    const FakeRun run({"fault=[{block=2, offset_ms=4000, duration_s=1}]"}, defect);
    EXPECT_EQ(run.result.exit_code, ExitCode::kPromiseViolated) << promise;
    for (const Violation& violation : run.result.violations) {
      EXPECT_EQ(violation.promise, promise) << violation.message;
      EXPECT_EQ(violation.node, run.node);
    }
  }
}

TEST(RunScenario, PromiseFourCoversANodeOnlyAfterItsMisbehaviorHasEnded) {
  for (const std::string kind : {"corrupt_symbols", "withhold"}) {
    const FakeRun ended({"fault=[{kind='" + kind + "', block=2, duration_s=1}]"},
                        Defect::kReceivesNothing);
    EXPECT_EQ(std::ranges::count(ended.result.violations, 4, &Violation::promise), 3) << kind;
    const FakeRun active({"fault=[{kind='" + kind + "', block=2}]"}, Defect::kReceivesNothing);
    EXPECT_TRUE(active.result.violations.empty()) << kind;
  }
}

TEST(RunScenario, OnlyCorruptionJustifiesABan) {
  const FakeRun corruption({"fault=[{kind='corrupt_symbols'}]"}, Defect::kIsBanned);
  EXPECT_EQ(corruption.report["summary"]["correct_peer_bans"].size(), 0u);
  const FakeRun withholding({"fault=[{kind='withhold', duration_s=1}]"}, Defect::kIsBanned);
  EXPECT_EQ(withholding.report["summary"]["correct_peer_bans"].size(), 9u);
}

TEST(RunScenario, NodeThatNeverHoldsCountsAsInfinity) {
  const FakeRun run({}, Defect::kReceivesNothing);
  EXPECT_EQ(run.report["blocks"][0]["never_held_count"], 1);
  EXPECT_TRUE(run.report["blocks"][0]["t50_ms"].is_number());
  EXPECT_TRUE(run.report["summary"]["worst_t95_ms"].is_null());
}

TEST(RunScenario, MeasuresCpuTimeUntilTheSlowestNodeHoldsTheBlock) {
  const FakeRun run({"workload.block_count=1"}, Defect::kIsSlow);
  EXPECT_NEAR(run.report["blocks"][0]["cpu_ms_per_node"], 700, 10);
}

TEST(RunScenario, SlowNodeMissesOnlyPromiseFive) {
  EXPECT_EQ(FakeRun({}, Defect::kIsSlow).result.exit_code, ExitCode::kLatencyMissed);
}

TEST(RunScenario, OpenLoopKeepsItsScheduleAndChargesALateCall) {
  const FakeRun run({"workload.block_interval_s=0.01", "workload.open_loop=true"});
  EXPECT_NE(run.result.summary.find("seed 1, open loop\n"), std::string::npos);
  const double parent_ms = 100 + 10 * run.plan.blocks[0].producer;
  const auto& blocks = run.report["blocks"];
  for (const BlockOrdinal block : {1, 2}) {
    EXPECT_EQ(run.get_publish_ms(block) - run.get_publish_ms(0), 10 * block);
    const double delay_ms = blocks[block]["publish_delay_ms"];
    EXPECT_EQ(delay_ms, block * (parent_ms - 10));
    EXPECT_EQ(blocks[block]["t95_ms"], blocks[0]["t95_ms"].get<double>() + delay_ms);
  }
}

TEST(RunScenario, OpenLoopFillsPoolsInTimeWhileABlockSpreads) {
  const FakeRun run({"workload.open_loop=true"}, Defect::kIsSlow);
  const TimePoint update_time = run.cluster.get_pool_updates(run.node).at(1).time;
  EXPECT_NEAR(to_milliseconds(update_time.time_since_epoch()), run.get_publish_ms(0) + 2'500, 20);
}

TEST(RunScenario, DeliveredT95ShowsAChainThatWaitsForAnOldBlock) {
  const FakeRun run({"workload.block_interval_s=1"}, Defect::kHoldsFirstBlockLate);
  const auto& block = run.report["blocks"][1];
  EXPECT_EQ(run.result.exit_code, ExitCode::kLatencyMissed) << run.result.summary;
  EXPECT_LE(block["t95_ms"], 190);
  EXPECT_EQ(block["delivered_t95_ms"], 6'000);
}

TEST(RunScenario, ReportsT95ForTheClassesThatOccur) {
  const FakeRun run({"fault=[{block=0, offset_ms=1000, duration_s=1}]"});
  EXPECT_EQ(run.report["blocks"][0]["t95_ms_by_class"].size(), 1u);
  const auto& block = run.report["blocks"][1];
  EXPECT_EQ(block["t95_ms_by_class"],
            nlohmann::json({{"public", block["t95_ms"]}, {"restarted", 100 + 10 * run.node}}));
  const FakeRun cold_run({"workload.cold_node_percent=10"});
  EXPECT_EQ(cold_run.report["blocks"][0]["t95_ms_by_class"]["empty_pool"],
            100 + 10 * cold_run.plan.cold_nodes.at(0));
}

TEST(RunScenario, MeasuresUsageUntilNinetyPercentHoldTheBlock) {
  const FakeRun run({"workload.block_count=1", "network.node_count=22"}, Defect::kIsSlow);
  const auto& block = run.report["blocks"][0];
  EXPECT_EQ(block["usage"]["receivers"]["node_count"], 21);
  EXPECT_EQ(block["usage"]["receivers"]["computing"], 0.5);
  EXPECT_EQ(block["last_nodes"]["slowest"][0]["node"], run.node);
}

TEST(RunScenario, ProducerGivesItsFullNoticeInBothLoops) {
  for (const std::string open_loop : {"false", "true"}) {
    const FakeRun run({"workload.producer_notice_s=7", "workload.open_loop=" + open_loop});
    for (BlockOrdinal block = 0; block < 3; ++block) {
      const TimePoint notice_time = run.cluster.draft_times.at(block + 1);
      EXPECT_EQ(to_milliseconds(notice_time.time_since_epoch()), run.get_publish_ms(block) - 7'000);
    }
    EXPECT_EQ(run.get_publish_ms(1) - run.get_publish_ms(0) == 5'000, open_loop == "true");
  }
}

TEST(RunScenario, FailsInsteadOfOmittingABlockWhoseCallIsNeverAnswered) {
  const FakeRun run({"workload.block_count=1"}, Defect::kIgnoresPublishCalls);
  EXPECT_EQ(run.result.exit_code, ExitCode::kRunFailed);
  EXPECT_NE(run.result.summary.find("had not answered the publish call"), std::string::npos);
}

}  // namespace
}  // namespace blockrelay::testnet
