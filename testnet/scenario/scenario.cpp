#include "testnet/scenario/scenario.h"

#include <filesystem>

#include "block/header.h"
#include "testnet/scenario/input_file.h"
#include "testnet/scenario/open_network.h"
#include "testnet/scenario/table_reader.h"

namespace blockrelay::testnet {
namespace {

// The upper limits only catch typing errors and keep the arithmetic from overflowing.
constexpr std::size_t kMaxScenarioBytes = 16 << 20;
constexpr std::size_t kMaxBlockCount = 100'000;
constexpr double kMaxSeconds = 86'400;
constexpr double kMaxDelayMs = 60'000;
constexpr double kMaxMbps = 1'000'000;
constexpr Range<double> kPercentLimits{0, 100};
constexpr Range<double> kFractionLimits{0, 1};

void read_network(TableReader& reader, NetworkSettings& network) {
  reader.read_number("node_count", network.node_count, {2, kMaxNodeCount});
  reader.read_range("peer_count", network.peer_count, {1, kMaxNodeCount});
  reader.read_range("uplink_mbps", network.uplink_mbps, {0.01, kMaxMbps});
  reader.read_number("uplink_step_count", network.uplink_step_count, {2, kMaxNodeCount});
  reader.read_range("downlink_factor", network.downlink_factor, {0.01, 1'000});
  reader.read_range("queue_ms", network.queue_ms, {0, kMaxDelayMs});
  reader.read_range("rtt_ms", network.rtt_ms, {0, kMaxDelayMs});
  reader.read_enum("rtt_model", network.rtt_model, {"uniform", "regions", "sites", "cities"});
  reader.read_number("region_count", network.region_count, {1, kMaxNodeCount});
  reader.read_range("loss_percent", network.loss_percent, kPercentLimits);
  reader.read_number("loss_burst_length", network.loss_burst_length, {1, 10'000});
  reader.read_number("background_mbps", network.background_mbps, {0, kMaxMbps});
  reader.read_range("jitter_ms", network.jitter_ms, {0, kMaxDelayMs});
  reader.read_boolean("jitter_reorders", network.jitter_reorders);
  reader.read_range("burst_bytes", network.burst_bytes, {0, 1e9});
  reader.read_range("wakeup_delay_ms", network.wakeup_delay_ms, {0, kMaxDelayMs});
  reader.read_number("symmetric_percent", network.symmetric_percent, kPercentLimits);
  reader.read_number("tcp_flow_percent", network.tcp_flow_percent, kPercentLimits);
  reader.read_number("fair_queueing_percent", network.fair_queueing_percent, kPercentLimits);
  reader.read_number("scale", network.scale, {1, 100'000});
  reader.read_number("duplication_percent", network.duplication_percent, kPercentLimits);

  read_discovery_keys(reader, network);

  if (network.node_count > 2 && network.peer_count.maximum < 2) {
    reader.reject_key("peer_count", "must allow 2 peers, or the graph cannot be connected");
  }
  const double slowest_mbps =
      network.uplink_mbps.minimum * std::min(1.0, network.downlink_factor.minimum);
  if (network.background_mbps >= slowest_mbps) {
    reader.reject_key("background_mbps",
                      fmt::format("must be below the slowest link rate, {} Mbit/s", slowest_mbps));
  }
}

void read_machine(TableReader& reader, MachineSettings& machine) {
  constexpr std::size_t kMaxThreadCount = 1'024;
  reader.read_optional_number("core_count", machine.core_count, {1, kMaxThreadCount});
  reader.read_number("busy_thread_count", machine.busy_thread_count, {0, kMaxThreadCount});
  Range<double> disk_mb_per_s;
  reader.read_range("disk_mb_per_s", disk_mb_per_s, {0.1, 1e6});
  if (reader.has_key("disk_mb_per_s")) machine.disk_mb_per_s = disk_mb_per_s;
  if (machine.busy_thread_count > 0 && !machine.core_count) {
    reader.reject_key("busy_thread_count", "requires core_count");
  }
}

void check_block_size(TableReader& reader, const WorkloadSettings& workload) {
  if (!workload.transactions_file.empty() || workload.transaction_count == 0) return;
  const std::size_t max_length = get_max_transaction_bytes(workload.transaction_sizes);
  if (workload.block_bytes >= workload.transaction_count &&
      workload.block_bytes <= workload.transaction_count * max_length) {
    return;
  }
  reader.reject_key(
      reader.has_key("block_bytes") ? "block_bytes" : "transaction_count",
      fmt::format("must give each transaction 1 to {} B (block_bytes={}, transaction_count={})",
                  max_length, workload.block_bytes, workload.transaction_count));
}

/// A relative path starts at the scenario file's directory or else at the working directory.
void read_transactions_path(TableReader& reader, const std::string& scenario_path,
                            std::string& path) {
  reader.read_string("transactions_file", path);
  if (path.empty()) return;
  const auto sibling_path = std::filesystem::path(scenario_path).parent_path() / path;
  if (std::filesystem::exists(sibling_path)) path = sibling_path;
  if (!std::filesystem::exists(path)) reader.reject_key("transactions_file", "does not exist");
}

void read_draft_settings(TableReader& reader, WorkloadSettings& workload) {
  reader.read_optional_number("draft_lead_s", workload.draft_lead_s, {0, kMaxSeconds});
  reader.read_enum("draft_use", workload.draft_use, {"prefix", "reordered", "unused"});
  reader.read_number("max_draft_percent", workload.max_draft_percent, {0, 100});
  reader.read_number("drafting_producer_count", workload.drafting_producer_count,
                     {1, kMaxNodeCount});
  reader.read_optional_number("producer_notice_s", workload.producer_notice_s, {0, kMaxSeconds});
  if (workload.draft_lead_s) {
    if (workload.producer_notice_s)
      reader.reject_key("producer_notice_s", "must not be combined with draft_lead_s");
    if (workload.draft_lead_s >= workload.block_interval_s)
      reader.reject_key("draft_lead_s", "must be below block_interval_s");
  } else if (reader.has_key("draft_use") || reader.has_key("drafting_producer_count")) {
    reader.reject_key("draft_lead_s", "is required by draft_use and drafting_producer_count");
  } else if (reader.has_key("max_draft_percent")) {
    reader.reject_key("draft_lead_s", "is required by max_draft_percent");
  }
}

void read_workload(TableReader& reader, const std::string& path, WorkloadSettings& workload) {
  reader.read_number("block_count", workload.block_count, {1, kMaxBlockCount});
  reader.read_number("block_interval_s", workload.block_interval_s, {0, kMaxSeconds});
  reader.read_numbers("block_intervals_s", workload.block_intervals_s, {0, kMaxSeconds});
  reader.read_number("block_bytes", workload.block_bytes, {0, kMaxBlockBytes});
  reader.read_number("transaction_count", workload.transaction_count, {0, kMaxTransactionCount});
  reader.read_enum("transaction_sizes", workload.transaction_sizes,
                   {"lognormal", "fixed", "pareto"});
  read_transactions_path(reader, path, workload.transactions_file);
  reader.read_range("miss_percent", workload.miss_percent, kPercentLimits);
  reader.read_number("shared_miss_fraction", workload.shared_miss_fraction, kFractionLimits);
  reader.read_number("private_fraction", workload.private_fraction, kFractionLimits);
  reader.read_number("cold_node_percent", workload.cold_node_percent, kPercentLimits);
  reader.read_number("pool_extra_factor", workload.pool_extra_factor, {0, 100});
  reader.read_number("pool_insertions_per_s", workload.pool_insertions_per_s, {0, 1e6});
  reader.read_number("producer_count", workload.producer_count, {1, kMaxNodeCount});
  reader.read_enum("producer_selection", workload.producer_selection,
                   {"zipf", "uniform", "slowest_uplink", "median_uplink"});
  reader.read_enum("publish_format", workload.publish_format, {"list", "handles"});
  reader.read_enum("transaction_order", workload.transaction_order, {"random", "sorted"});
  reader.read_boolean("open_loop", workload.open_loop);
  reader.read_boolean("resends_pool", workload.resends_pool);

  if (reader.has_key("block_intervals_s") &&
      workload.block_intervals_s.size() != workload.block_count - 1) {
    reader.reject_key("block_intervals_s", fmt::format("must have block_count - 1 = {} elements",
                                                       workload.block_count - 1));
  }
  read_draft_settings(reader, workload);
  check_block_size(reader, workload);
}

void read_block_index(TableReader& reader, const Scenario& scenario, std::size_t& block) {
  reader.read_number("block", block, {0, kMaxBlockCount});
  if (block >= scenario.workload.block_count) {
    reader.reject_key("block", fmt::format("must be below block_count = {}; blocks count from 0",
                                           scenario.workload.block_count));
  }
}

void read_fork(TableReader& reader, Scenario& scenario) {
  ForkSettings fork;
  read_block_index(reader, scenario, fork.block);
  reader.read_number("competitor_count", fork.competitor_count, {1, scenario.network.node_count});
  reader.read_number("offset_ms", fork.offset_ms, {0, 1e3 * kMaxSeconds});
  reader.read_number("overlap_percent", fork.overlap_percent, kPercentLimits);
  reader.read_boolean("across_partition", fork.across_partition);
  for (const ForkSettings& other : scenario.forks) {
    if (other.block == fork.block) reader.reject_key("block", "must differ for each fork");
  }
  scenario.forks.push_back(fork);
}

void read_fault(TableReader& reader, Scenario& scenario) {
  FaultSettings fault;
  reader.read_enum("kind", fault.kind, {kFaultKindNames.begin(), kFaultKindNames.end()});
  reader.read_number("node_percent", fault.node_percent, kPercentLimits);
  reader.read_number("node_count", fault.node_count, {1, scenario.network.node_count});
  if (reader.has_key("node_count") && reader.has_key("node_percent")) {
    reader.reject_key("node_count", "must not be combined with node_percent");
  }
  reader.read_enum("selection", fault.selection,
                   {"random", "producer_peers", "fastest_uplink", "producer"});
  if (fault.selection == FaultSelection::kProducerPeers && scenario.network.discovery) {
    reader.reject_key("selection", "needs a graph, which topology = \"discovery\" does not plan");
  }
  read_block_index(reader, scenario, fault.block);
  reader.read_number("offset_ms", fault.offset_ms, {-1e3 * kMaxSeconds, 1e3 * kMaxSeconds});
  reader.read_optional_number("duration_s", fault.duration_s, {0, kMaxSeconds});
  reader.read_enum("direction", fault.direction,
                   {kPartitionDirectionNames.begin(), kPartitionDirectionNames.end()});
  reader.read_enum("strategy", fault.strategy,
                   {kClaimStrategyNames.begin(), kClaimStrategyNames.end()});
  if (reader.has_key("strategy") && fault.kind != FaultKind::kFalseClaims) {
    reader.reject_key("strategy", "applies only to kind = \"false_claims\"");
  }
  if (fault.node_percent == 0 && fault.selection != FaultSelection::kProducer) {
    reader.reject_key("node_percent", "must be above 0, or the fault has no effect");
  }
  scenario.faults.push_back(fault);
}

}  // namespace

std::size_t get_max_transaction_bytes(TransactionSizes sizes) {
  return sizes == TransactionSizes::kPareto ? 100'000 : kMaxTransactionBytes;
}

Scenario parse_scenario(std::string_view text, const std::string& path,
                        const std::vector<std::string>& overrides) {
  Scenario scenario;
  TableReader::read_all_keys(parse_table(text, path, overrides), "", [&](TableReader& root) {
    root.read_number("seed", scenario.seed, {0, INT64_MAX});
    root.read_table("network", [&](auto& reader) { read_network(reader, scenario.network); });
    root.read_table("machine", [&](auto& reader) { read_machine(reader, scenario.machine); });
    root.read_table("workload",
                    [&](auto& reader) { read_workload(reader, path, scenario.workload); });
    root.read_table("churn", [&](auto& reader) { read_churn_keys(reader, scenario); });
    root.read_table_array("fork", [&](auto& reader) { read_fork(reader, scenario); });
    root.read_table_array("fault", [&](auto& reader) { read_fault(reader, scenario); });
  });
  return scenario;
}

Scenario load_scenario(const std::string& path, const std::vector<std::string>& overrides) {
  const Bytes contents = read_input_file(path, kMaxScenarioBytes);
  return parse_scenario(std::string(contents.begin(), contents.end()), path, overrides);
}

}  // namespace blockrelay::testnet
