#include "testnet/simulator/random_scenario.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace blockrelay::testnet {
namespace {

class ScenarioGenerator {
 public:
  explicit ScenarioGenerator(std::uint64_t seed)
      : random_(derive_seed(seed, "scenario")), scenario_{.seed = seed} {}

  Scenario generate_scenario() && {
    draw_network();
    draw_workload();
    if (random_.draw_boolean(0.3)) draw_deep_fork();
    draw_forks();
    for (std::size_t count = draw_count(0, 6); count > 0; --count) draw_fault();
    // New draws belong here, so that a seed keeps its earlier ones.
    if (random_.draw_boolean(0.5)) draw_link_conditions();
    if (random_.draw_boolean(0.25)) draw_fault().kind = FaultKind::kFalseClaims;
    if (random_.draw_boolean(0.15)) draw_flood();
    if (random_.draw_boolean(0.4)) draw_drafts();
    if (random_.draw_boolean(0.1)) draw_overload();
    return std::move(scenario_);
  }

 private:
  std::size_t draw_count(std::size_t minimum, std::size_t maximum) {
    return minimum + random_.draw_index(maximum - minimum + 1);
  }

  double draw_log_uniform(double minimum, double maximum) {
    return minimum * std::pow(maximum / minimum, random_.draw_fraction());
  }

  /// Returns 0, or with the given probability a uniform value below maximum.
  double draw_optional(double probability, double maximum) {
    return random_.draw_boolean(probability) ? random_.draw_uniform(0, maximum) : 0;
  }

  template <typename Enum>
  Enum draw_enumerator(Enum last) {
    return static_cast<Enum>(draw_count(0, static_cast<std::size_t>(last)));
  }

  void draw_network() {
    NetworkSettings& network = scenario_.network;
    network.node_count = draw_count(6, 24);
    network.peer_count.minimum = draw_count(2, 7);
    network.peer_count.maximum = network.peer_count.minimum + draw_count(1, 3);
    // Slow links keep even a small block in flight for several round trips.
    network.uplink_mbps.minimum = draw_log_uniform(2, 50);
    network.uplink_mbps.maximum = network.uplink_mbps.minimum * random_.draw_uniform(1, 6);
    network.downlink_factor.minimum = network.downlink_factor.maximum = random_.draw_uniform(1, 4);
    network.queue_ms.minimum = network.queue_ms.maximum = draw_log_uniform(30, 300);
    network.rtt_ms.minimum = draw_log_uniform(2, 80);
    network.rtt_ms.maximum = network.rtt_ms.minimum + random_.draw_uniform(0, 250);
    network.rtt_model = draw_enumerator(RttModel::kRegions);
    network.loss_percent.maximum = draw_optional(0.5, 8);
    network.loss_burst_length = 1 + draw_optional(0.5, 4);
    network.jitter_ms.minimum = network.jitter_ms.maximum = draw_optional(0.4, 30);
    network.duplication_percent = draw_optional(0.3, 10);
  }

  void draw_workload() {
    WorkloadSettings& workload = scenario_.workload;
    workload.block_count = draw_count(3, 8);
    // A short interval publishes a child before its parent has spread.
    workload.block_intervals_s.resize(workload.block_count - 1);
    for (double& interval_s : workload.block_intervals_s) interval_s = draw_log_uniform(0.02, 5);
    workload.transaction_count =
        random_.draw_boolean(0.1) ? draw_count(0, 10) : std::lround(draw_log_uniform(100, 2'000));
    workload.block_bytes = workload.transaction_count * draw_count(30, 200);
    workload.transaction_sizes = draw_enumerator(TransactionSizes::kPareto);
    workload.miss_percent.maximum = draw_optional(0.9, random_.draw_boolean(0.3) ? 100 : 20);
    workload.miss_percent.minimum = workload.miss_percent.maximum * random_.draw_fraction();
    workload.shared_miss_fraction = random_.draw_fraction();
    workload.private_fraction = random_.draw_fraction();
    workload.cold_node_percent = draw_optional(0.3, 30);
    workload.pool_extra_factor = draw_optional(0.7, 2);
    workload.producer_count = draw_count(1, 6);
    workload.producer_selection = draw_enumerator(ProducerSelection::kSlowestUplink);
  }

  /// Each side of a partition extends its own branch for several blocks.
  void draw_deep_fork() {
    const WorkloadSettings& workload = scenario_.workload;
    const std::size_t first_block = draw_count(0, workload.block_count - 2);
    const std::size_t last_block = draw_count(first_block + 1, workload.block_count - 1);
    for (std::size_t block = first_block; block <= last_block; ++block) {
      scenario_.forks.push_back({.block = block, .across_partition = true});
    }
    const auto intervals_s = workload.block_intervals_s.begin();
    scenario_.faults.push_back(
        {.kind = FaultKind::kPartition,
         .node_percent = random_.draw_uniform(20, 50),
         .block = first_block,
         .offset_ms = -10,
         .duration_s = std::accumulate(intervals_s + first_block, intervals_s + last_block,
                                       draw_log_uniform(1, 15))});
  }

  void draw_forks() {
    for (std::size_t block = 0; block < scenario_.workload.block_count; ++block) {
      const bool has_fork = std::ranges::count(scenario_.forks, block, &ForkSettings::block) > 0;
      if (has_fork || !random_.draw_boolean(0.2)) continue;
      scenario_.forks.push_back({.block = block,
                                 .competitor_count = draw_count(2, 3),
                                 .offset_ms = draw_optional(0.7, 500),
                                 .overlap_percent = random_.draw_uniform(0, 100)});
    }
  }

  void draw_link_conditions() {
    NetworkSettings& network = scenario_.network;
    network.jitter_ms.minimum *= random_.draw_fraction();
    network.jitter_reorders = random_.draw_boolean(0.5);
    network.burst_bytes.maximum = draw_optional(0.4, 256'000);
    network.wakeup_delay_ms.maximum = draw_optional(0.4, 20);
    network.symmetric_percent = draw_optional(0.4, 100);
    network.tcp_flow_percent = draw_optional(0.3, 100);
    network.fair_queueing_percent = draw_optional(0.3, 100);
  }

  void draw_drafts() {
    WorkloadSettings& workload = scenario_.workload;
    workload.block_interval_s = 2;
    workload.draft_lead_s = draw_log_uniform(0.005, 1);
    workload.draft_use =
        random_.draw_boolean(0.4) ? DraftUse::kPrefix : draw_enumerator(DraftUse::kUnused);
    workload.drafting_producer_count = draw_count(1, 3);
  }

  /// Appends a burst that can exceed the publish window and the receivers' budgets, then blocks at
  /// 70% of the slowest uplink, and a fault during either.
  void draw_overload() {
    WorkloadSettings& workload = scenario_.workload;
    const double needed_bits = 8 * (6 * workload.transaction_count +
                                    workload.block_bytes * workload.miss_percent.maximum / 100);
    const double peak_interval_s = needed_bits / (scenario_.network.uplink_mbps.minimum * 1e6);
    std::vector<double>& intervals_s = workload.block_intervals_s;
    const std::size_t first_block = workload.block_count;
    intervals_s.insert(intervals_s.end(), draw_count(10, 80), 0.001);
    intervals_s.insert(intervals_s.end(), 10, std::max(0.001, peak_interval_s / 0.7));
    workload.block_count = intervals_s.size() + 1;
    workload.producer_count = draw_count(1, 2);
    workload.open_loop = true;
    draw_fault().block = draw_count(first_block, workload.block_count - 1);
  }

  /// A flood fills its links, so its size and duration determine the seed's CPU time.
  void draw_flood() {
    FaultSettings& fault = draw_fault();
    fault.kind = FaultKind::kFlood;
    fault.node_count = draw_count(1, 2);
    fault.duration_s = draw_log_uniform(0.2, 2);
  }

  FaultSettings& draw_fault() {
    FaultSettings fault{
        .kind = draw_enumerator(FaultKind::kWithhold),
        .node_percent = random_.draw_uniform(1, random_.draw_boolean(0.15) ? 100 : 35),
        .selection = draw_enumerator(FaultSelection::kProducer),
        .block = random_.draw_index(scenario_.workload.block_count),
        // Small offsets interrupt the producer's own save.
        .offset_ms = draw_log_uniform(0.5, 1'000) - draw_optional(0.2, 500),
        .duration_s = draw_log_uniform(0.05, 20)};
    if (fault.kind == FaultKind::kPartition) {
      fault.direction = draw_enumerator(PartitionDirection::kInbound);
      // A partition of every node would have no effect, which fails the run.
      fault.node_percent = std::min(fault.node_percent, 100 - 100.0 / scenario_.network.node_count);
    }
    return scenario_.faults.emplace_back(fault);
  }

  Random random_;
  Scenario scenario_;
};

}  // namespace

Scenario generate_random_scenario(std::uint64_t seed) {
  return ScenarioGenerator(seed).generate_scenario();
}

}  // namespace blockrelay::testnet
