#include "testnet/simulator/simulation.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "base/input_error.h"
#include "testnet/simulator/random_run.h"
#include "tests/support/random.h"

namespace blockrelay::testnet {
namespace {

Scenario make_small_scenario() {
  return {.network = {.node_count = 24, .scale = 32},
          .workload = {.block_count = 2, .pool_extra_factor = 0.1}};
}

/// Expects a valid run without a violation, and returns its report.
nlohmann::json simulate_valid_run(const Scenario& scenario, Fidelity fidelity,
                                  const std::string& protocol = "rateless",
                                  PoolLogMode pool_log_mode = PoolLogMode::kAuto) {
  const RunResult result = simulate_scenario(
      scenario, {.protocol = protocol, .observation_timeout = 180s},
      {.fidelity = fidelity, .audits_nodes = true, .pool_log_mode = pool_log_mode});
  EXPECT_TRUE(result.violations.empty() && result.failures.empty()) << result.summary;
  return nlohmann::json::parse(result.report_json);
}

double get_summary_value(const nlohmann::json& report, const char* name) {
  return report.at("summary").at(name);
}

double get_node_counter(const nlohmann::json& report, const char* name) {
  return report.at("summary").at("node_counters").at(name);
}

TEST(Simulation, KeepsPromisesInRandomScenarios) {
  for (const std::uint64_t seed : get_test_seeds(/*default_seed_count=*/10)) {
    SCOPED_TRACE(describe_seed(seed));
    EXPECT_EQ(run_random_seed(seed), std::vector<std::string>());
  }
}

TEST(Simulation, NodesAreCorrectAgainAfterAFlood) {
  for (const std::uint64_t seed : {1'031, 1'509}) {
    EXPECT_EQ(run_random_seed(seed), std::vector<std::string>()) << "seed=" << seed;
  }
}

TEST(Simulation, ExtendsTheObservationOfABacklogOnlyUpToItsBound) {
  const Scenario scenario{.network = {.node_count = 6, .peer_count = {2, 3}, .uplink_mbps = {2, 2}},
                          .workload = {.block_count = 12,
                                       .block_interval_s = 0.001,
                                       .block_bytes = 100'000,
                                       .transaction_count = 100,
                                       .miss_percent = {100, 100},
                                       .producer_count = 1,
                                       .open_loop = true}};
  const auto has_violation = [&](Duration timeout, Duration max_backlog_duration) {
    const RunOptions options{.observation_timeout = timeout,
                             .max_backlog_duration = max_backlog_duration};
    return !simulate_scenario(scenario, options, {.fidelity = Fidelity::kReal}).violations.empty();
  };
  // The producer's uplink needs 4.8 s.
  EXPECT_FALSE(has_violation(3s, 60s));
  EXPECT_TRUE(has_violation(3s, 500ms));
  EXPECT_TRUE(has_violation(20ms, 60s));
}

TEST(Simulation, ReportDependsOnlyOnTheScenario) {
  Scenario scenario = generate_random_scenario(3);
  scenario.network.loss_percent = {1, 3};
  scenario.faults.push_back({.kind = FaultKind::kKill, .node_percent = 30, .duration_s = 1});
  for (const Fidelity fidelity : {Fidelity::kReal, Fidelity::kModelled}) {
    const auto create_report = [&] {
      return simulate_scenario(scenario, {}, {.fidelity = fidelity, .max_job_delay = 50ms})
          .report_json;
    };
    const std::string first_report = create_report();
    EXPECT_EQ(create_report(), first_report);
    scenario.network.jitter_ms.maximum += 1;
    EXPECT_NE(create_report(), first_report);
  }
}

TEST(Simulation, ModelledFidelityMatchesRealFidelity) {
  for (const double cold_node_percent : {0, 20}) {
    Scenario scenario = make_small_scenario();
    scenario.workload.cold_node_percent = cold_node_percent;
    const nlohmann::json real = simulate_valid_run(scenario, Fidelity::kReal);
    const nlohmann::json modelled = simulate_valid_run(scenario, Fidelity::kModelled);
    EXPECT_EQ(real.at("fidelity"), "real");
    EXPECT_EQ(modelled.at("fidelity"), "modelled");
    for (const char* name : {"median_t95_ms", "wire_bytes_ratio"}) {
      EXPECT_NEAR(get_summary_value(modelled, name) / get_summary_value(real, name), 1, 0.05)
          << name << " at cold_node_percent=" << cold_node_percent;
    }
  }
}

TEST(Simulation, NodesComposeADraftedBlockAtBothFidelities) {
  for (const DraftUse use : {DraftUse::kPrefix, DraftUse::kReordered, DraftUse::kUnused}) {
    const Scenario scenario{
        .network = {.node_count = 12, .scale = 32},
        .workload = {
            .block_count = 1, .draft_lead_s = 0.5, .draft_use = use, .drafting_producer_count = 2}};
    std::vector<double> early_bytes;
    for (const Fidelity fidelity : {Fidelity::kReal, Fidelity::kModelled}) {
      const nlohmann::json report = simulate_valid_run(scenario, fidelity);
      const bool is_used = use != DraftUse::kUnused;
      EXPECT_EQ(report["blocks"][0]["drafted_transaction_count"] > 0, is_used);
      EXPECT_EQ(get_node_counter(report, "composed_block_count"), is_used ? 11 : 0);
      early_bytes.push_back(get_summary_value(report, "bytes_per_node_before_publish"));
    }
    EXPECT_NEAR(early_bytes[1] / early_bytes[0], 1, 0.1);
  }
}

TEST(Simulation, ModelledNodesRecoverFromEveryFault) {
  using enum FaultKind;
  Scenario scenario = make_small_scenario();
  for (const FaultKind kind : {kKill, kWipe, kPause, kPartition, kCorruptSymbols, kWithhold}) {
    scenario.faults.push_back({.kind = kind, .offset_ms = 100, .duration_s = 2});
  }
  const nlohmann::json report = simulate_valid_run(scenario, Fidelity::kModelled);
  EXPECT_GT(get_summary_value(report, "ban_count"), 0);
  for (const nlohmann::json& fault : report.at("faults")) {
    EXPECT_TRUE(fault.at("recovery_ms").is_number()) << fault;
  }
}

TEST(Baselines, DeliverWithoutTheFetchAndSendTheirDesignsBytes) {
  Scenario scenario = make_small_scenario();
  scenario.workload.block_count = 1;
  for (const Fidelity fidelity : {Fidelity::kReal, Fidelity::kModelled}) {
    const nlohmann::json compact = simulate_valid_run(scenario, fidelity, "compact");
    const nlohmann::json full = simulate_valid_run(scenario, fidelity, "full");
    EXPECT_EQ(get_node_counter(compact, "fetch_received_bytes"), 0);
    EXPECT_EQ(get_node_counter(full, "fetch_received_bytes"), 0);
    // A node receives up to four copies of the short IDs. A block is 11.6 times the required bytes.
    EXPECT_NEAR(get_summary_value(compact, "wire_bytes_ratio"), 1.8, 0.8);
    EXPECT_NEAR(get_summary_value(full, "wire_bytes_ratio"), 14, 2.4);
  }
}

TEST(Baselines, FallBackToTheFetchAfterFaultyTransfers) {
  Scenario scenario = make_small_scenario();
  for (const FaultKind kind : {FaultKind::kCorruptSymbols, FaultKind::kWithhold}) {
    scenario.faults.push_back({.kind = kind, .node_percent = 20, .offset_ms = 0});
  }
  const nlohmann::json report = simulate_valid_run(scenario, Fidelity::kReal, "compact");
  EXPECT_GT(get_node_counter(report, "fetch_received_bytes"), 0);
  EXPECT_THROW(simulate_valid_run(scenario, Fidelity::kModelled, "compact"), InputError);
}

TEST(Simulation, BusyCoresAndWholeListsDelayTheBlock) {
  const auto measure_t95_ms = [](MachineSettings machine, PublishFormat format) {
    const Scenario scenario{.network = {.node_count = 3, .uplink_mbps = {1'000, 1'000}},
                            .machine = machine,
                            .workload = {.block_count = 1,
                                         .block_bytes = 8'000'000,
                                         .transaction_count = 40'000,
                                         .publish_format = format}};
    return get_summary_value(simulate_valid_run(scenario, Fidelity::kModelled), "median_t95_ms");
  };
  using enum PublishFormat;
  const double idle_ms = measure_t95_ms({.core_count = 2}, kList);
  const double busy_ms = measure_t95_ms({.core_count = 2, .busy_thread_count = 8}, kList);
  EXPECT_GT(busy_ms, idle_ms + 30);
  EXPECT_LT(measure_t95_ms({.core_count = 2, .busy_thread_count = 8}, kHandles), busy_ms - 10);
}

TEST(Simulation, PoolLogHidesASlowDiskOnlyIfItHasTimeForBothWrites) {
  for (const Fidelity fidelity : {Fidelity::kModelled, Fidelity::kReal}) {
    const auto measure_t95_ms = [&](PoolLogMode mode, double block_interval_s) {
      const Scenario scenario{.network = {.node_count = 3, .uplink_mbps = {1'000, 1'000}},
                              .machine = {.disk_mb_per_s = Range<double>{2.0, 2.0}},
                              .workload = {.block_count = 5,
                                           .block_interval_s = block_interval_s,
                                           .block_bytes = 2'000'000,
                                           .transaction_count = 10'000,
                                           .pool_extra_factor = 0.1}};
      return get_summary_value(simulate_valid_run(scenario, fidelity, "rateless", mode),
                               "worst_t95_ms");
    };
    // A block's file takes 1 s.
    EXPECT_GT(measure_t95_ms(PoolLogMode::kOff, 6), 1'000);
    EXPECT_LT(measure_t95_ms(PoolLogMode::kAuto, 6), 600);
    EXPECT_GT(measure_t95_ms(PoolLogMode::kAuto, 1.3), 1'000);
  }
}

TEST(Simulation, ReportShowsWhereTheTimeGoes) {
  const Scenario scenario{.network = {.node_count = 21, .downlink_factor = {1, 1}, .scale = 16},
                          .machine = {.core_count = 2,
                                      .busy_thread_count = 2,
                                      .disk_mb_per_s = Range<double>{2.0, 20.0}},
                          .workload = {.block_count = 1, .pool_extra_factor = 0.1}};
  const nlohmann::json report =
      simulate_valid_run(scenario, Fidelity::kModelled, "rateless", PoolLogMode::kOff);
  const nlohmann::json& block = report["blocks"][0];
  ASSERT_EQ(block["phases"].size(), 6u);
  EXPECT_EQ(block["phases"][5]["p50_ms"], block["t50_ms"]);
  EXPECT_EQ(block["phases"][5]["p100_ms"], block["t100_ms"]);
  const nlohmann::json& usage = block["usage"]["receivers"];
  // A thread beside a busy one waits at least as long as it runs.
  EXPECT_GT(usage["computing"], 0);
  EXPECT_GE(usage["waiting_for_core"], usage["computing"]);
  EXPECT_GT(usage["disk"], 0.1);
  EXPECT_NEAR(usage["downlink"], 0.5, 0.45);
  EXPECT_EQ(block["last_nodes"]["causes"], nlohmann::json({{"disk", 2}}));
  EXPECT_LT(block["last_nodes"]["slowest"][0]["disk_mb_per_s"], 4);
}

TEST(Simulation, ReportCountsTheBytesUntilANodeWithAFullDownlinkHasEnough) {
  const Scenario scenario{.network = {.node_count = 2,
                                      .uplink_mbps = {50, 50},
                                      .downlink_factor = {0.5, 0.5},
                                      .rtt_ms = {20, 20},
                                      .scale = 4},
                          .workload = {.block_count = 1}};
  const nlohmann::json block = simulate_valid_run(scenario, Fidelity::kModelled)["blocks"][0];
  EXPECT_EQ(block["full_downlinks"]["node_count"], 1);
  // A single sender causes no duplicates, so only framing and coding remain.
  EXPECT_NEAR(block["full_downlinks"]["median_received_bytes_ratio"], 1.2, 0.1);
}

TEST(Simulation, NodesReuseACompetitorsTransactionsAtBothFidelities) {
  Scenario scenario = make_small_scenario();
  scenario.workload = {.block_count = 1, .miss_percent = {30, 30}, .pool_extra_factor = 0.1};
  scenario.forks = {{.block = 0, .offset_ms = 2'900}};
  std::vector<double> ratios;
  for (const Fidelity fidelity : {Fidelity::kReal, Fidelity::kModelled}) {
    const nlohmann::json report = simulate_valid_run(scenario, fidelity);
    EXPECT_LT(report["blocks"][1]["t95_ms"], 0.7 * report["blocks"][0]["t95_ms"].get<double>());
    ratios.push_back(get_summary_value(report, "wire_bytes_ratio"));
  }
  EXPECT_NEAR(ratios[1] / ratios[0], 1, 0.1);
}

TEST(Simulation, NoticeLeavesTheBlockIntactAtBothFidelities) {
  Scenario scenario = make_small_scenario();
  scenario.workload.producer_notice_s = 1;
  for (const Fidelity fidelity : {Fidelity::kReal, Fidelity::kModelled}) {
    EXPECT_LT(get_summary_value(simulate_valid_run(scenario, fidelity), "worst_t95_ms"), 1'000);
  }
}

TEST(Simulation, ReportDoesNotDependOnTheThreadCount) {
  const Scenario scenario{
      .network = {.node_count = 70, .loss_percent = {0, 2}, .jitter_ms = {0, 5}, .scale = 64},
      .workload = {.block_count = 2, .block_interval_s = 1},
      .forks = {{.offset_ms = 500}},
      .faults = {{.duration_s = 0.5}}};
  const auto create_report = [&](std::size_t thread_count) {
    return simulate_scenario(scenario, {},
                             {.fidelity = Fidelity::kModelled, .thread_count = thread_count})
        .report_json;
  };
  EXPECT_EQ(create_report(3), create_report(1));
}

}  // namespace
}  // namespace blockrelay::testnet
