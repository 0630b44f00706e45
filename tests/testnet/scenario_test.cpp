#include "testnet/scenario/scenario.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "base/input_error.h"
#include "testnet/scenario/plan.h"

namespace blockrelay::testnet {
namespace {

void expect_scenario_error(std::string_view text, const std::vector<std::string>& overrides,
                           std::string_view expected_prefix) {
  try {
    parse_scenario(text, "a.toml", overrides);
    ADD_FAILURE() << "no error; expected " << expected_prefix;
  } catch (const InputError& error) {
    EXPECT_EQ(std::string(error.what()).substr(0, expected_prefix.size()), expected_prefix);
  }
}

TEST(Scenario, DefaultFileEqualsEmptyFile) {
  EXPECT_TRUE(load_scenario(SCENARIO_DIRECTORY "/default.toml") == parse_scenario("", "a.toml"));
}

TEST(Scenario, EveryShippedFileHasAPlan) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(SCENARIO_DIRECTORY)) {
    if (entry.path().extension() != ".toml") continue;
    EXPECT_FALSE(create_plan(load_scenario(entry.path())).blocks.empty()) << entry.path();
  }
}

TEST(Scenario, ReadsForksAndFaultsWithBomAndCrlf) {
  const Scenario scenario = parse_scenario(
      "\xef\xbb\xbf[[fork]]\r\nblock = 2\r\ncompetitor_count = 3\r\noffset_ms = 40\r\n"
      "overlap_percent = 10\r\nacross_partition = true\r\n[[fault]]\r\n[[fault]]\r\n"
      "kind = 'withhold'\r\nnode_percent = 2.5\r\nselection = 'fastest_uplink'\r\nblock = 0\r\n"
      "offset_ms = -20\r\nduration_s = 3\r\n",
      "a.toml");
  EXPECT_EQ(scenario.forks, (std::vector<ForkSettings>{{2, 3, 40, 10, true}}));
  EXPECT_EQ(scenario.faults,
            (std::vector<FaultSettings>{
                {}, {FaultKind::kWithhold, 2.5, FaultSelection::kFastestUplink, 0, -20, 3}}));
}

TEST(Scenario, AppliesOverrides) {
  const Scenario scenario = parse_scenario(
      "[network]\nnode_count = 5\n[[fault]]\n", "a.toml",
      {"seed=9", "network.node_count=200", "network.rtt_model=regions", "network.rtt_ms=[1, 2.5]",
       "workload.miss_percent=30", "fault.0.kind=\"pause\"", "fault[1].kind=wipe"});
  EXPECT_EQ(scenario.seed, 9u);
  EXPECT_EQ(scenario.network.node_count, 200u);
  EXPECT_EQ(scenario.network.rtt_model, RttModel::kRegions);
  EXPECT_EQ(scenario.network.rtt_ms, (Range<double>{1, 2.5}));
  EXPECT_EQ(scenario.workload.miss_percent, (Range<double>{30, 30}));
  EXPECT_EQ(scenario.faults, (std::vector<FaultSettings>{{FaultKind::kPause}, {FaultKind::kWipe}}));
}

TEST(Scenario, LinkConditionsChangeNeitherGraphNorRatesNorProducers) {
  const Plan plain = create_plan(load_scenario(SCENARIO_DIRECTORY "/targets/headline.toml"));
  const Plan mixed = create_plan(load_scenario(SCENARIO_DIRECTORY "/targets/mixed-links.toml"));
  EXPECT_EQ(mixed.topology.peers, plain.topology.peers);
  EXPECT_EQ(mixed.topology.uplink_mbps, plain.topology.uplink_mbps);
  EXPECT_EQ(mixed.blocks[1].producer, plain.blocks[1].producer);
  const std::vector<AccessLink>& links = mixed.topology.network.nodes;
  const auto compute_share = [&](auto predicate) {
    return 1.0 * std::ranges::count_if(links, predicate) / links.size();
  };
  EXPECT_NEAR(compute_share([](auto& link) { return link.downlink_rate == link.uplink_rate; }), 0.5,
              0.03);
  EXPECT_NEAR(compute_share([](auto& link) { return link.jitter < 5ms; }), 0.25, 0.03);
  EXPECT_NEAR(
      compute_share([](auto& link) { return link.tcp_flow_count > 0 && link.has_fair_queueing; }),
      0.0625, 0.02);
}

TEST(Scenario, SelectsAnExactNumberOfFaultyNodes) {
  const Plan plan =
      create_plan(load_scenario(SCENARIO_DIRECTORY "/targets/false-claims-peers.toml"));
  EXPECT_EQ(plan.faults[0].nodes.size(), 2u);
  EXPECT_TRUE(
      std::ranges::includes(plan.topology.peers[plan.blocks[1].producer], plan.faults[0].nodes));
  expect_scenario_error("[[fault]]\nnode_count = 2\nnode_percent = 5", {},
                        "a.toml:2: fault.0.node_count = 2 must not be combined");
}

TEST(Scenario, OnlyFalseClaimsHaveAStrategy) {
  EXPECT_EQ(load_scenario(SCENARIO_DIRECTORY "/targets/attracted-stripes.toml").faults[0].strategy,
            ClaimStrategy::kAttract);
  expect_scenario_error("[[fault]]\nstrategy = 'trickle'", {}, "a.toml:2: fault.0.strategy");
}

TEST(Scenario, ErrorsNameFileLineAndKey) {
  const std::pair<const char*, const char*> cases[] = {
      {"[network]\n\nnodes = 3", "a.toml:3: unknown key \"network.nodes\""},
      {"[netwrok]", "a.toml:1: unknown key \"netwrok\""},
      {"[network]\nnode_count = 1", "a.toml:2: network.node_count = 1 must be an integer from 2"},
      {"[network]\nnode_count = -4", "a.toml:2: network.node_count = -4 must"},
      {"[network]\nnode_count = 2.5", "a.toml:2: network.node_count = 2.5 must"},
      {"[network]\nnode_count = 2e32", "a.toml:2: network.node_count = 2"},
      {"[network]\nscale = true", "a.toml:2: network.scale = true must"},
      {"[network]\nqueue_ms = nan", "a.toml:2: network.queue_ms = nan must"},
      {"[network]\nrtt_ms = [9, 1]", "a.toml:2: network.rtt_ms = [ 9, 1 ] must be [minimum"},
      {"[network]\nbackground_mbps = 50", "a.toml:2: network.background_mbps = 50 must be below"},
      {"[workload]\nblock_intervals_s = [1]", "a.toml:2: workload.block_intervals_s = [ 1 ] must"},
      {"[workload]\nblock_bytes = 9", "a.toml:2: workload.block_bytes = 9 must give"},
      {"[workload]\ntransactions_file = 'x'", "a.toml:2: workload.transactions_file = \"x\" does"},
      {"[[fault]]\nkind = 'x'", "a.toml:2: fault.0.kind = \"x\" must be one of kill, wipe"},
      {"[[fault]]\nblock = 5", "a.toml:2: fault.0.block = 5 must be below block_count = 5"},
      {"workload.block_count = 1\n[[fork]]", "a.toml:2: fork.0.block is not set"},
      {"[fault]", "a.toml:1: fault = "},
      {"\nseed = ", "a.toml:2: "}};
  for (const auto& [text, expected_prefix] : cases)
    expect_scenario_error(text, {}, expected_prefix);
}

TEST(Scenario, ErrorsNameTheOverride) {
  expect_scenario_error("", {"network.nodes=3"}, "--set: unknown key \"network.nodes\"");
  expect_scenario_error("seed = 1", {"seed=x"}, "--set: seed = \"x\" must be an integer");
  expect_scenario_error("", {"seed"}, "--set \"seed\" must be KEY=VALUE");
  expect_scenario_error("", {"fault.2.kind=kill"}, "--set \"fault.2.kind=kill\" must");
}

}  // namespace
}  // namespace blockrelay::testnet
