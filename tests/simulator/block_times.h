// Simulates a scenario with modelled nodes, and expects no violation and no ban.
#pragma once

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "testnet/simulator/simulation.h"

namespace blockrelay::testnet {

inline nlohmann::json simulate_report(const Scenario& scenario) {
  const RunResult result = simulate_scenario(scenario, {}, {.fidelity = Fidelity::kModelled});
  EXPECT_TRUE(result.violations.empty() && result.failures.empty()) << result.summary;
  auto report = nlohmann::json::parse(result.report_json);
  EXPECT_TRUE(report.at("summary").at("correct_peer_bans").empty());
  return report;
}

inline std::vector<double> get_block_times(const nlohmann::json& report) {
  std::vector<double> times_ms;
  for (const auto& block : report.at("blocks")) times_ms.push_back(block.at("t95_ms"));
  return times_ms;
}

inline std::vector<double> simulate_block_times(const Scenario& scenario) {
  return get_block_times(simulate_report(scenario));
}

}  // namespace blockrelay::testnet
