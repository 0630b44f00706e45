#include "testnet/scenario/plan.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "base/input_error.h"
#include "testnet/scenario/open_network.h"

namespace blockrelay::testnet {
namespace {

using NodeFilter = std::function<bool(NodeIndex)>;

/// Decides one round at a time, because producers avoid the nodes of earlier faults, and faults
/// depend on their round's producers.
class Planner {
 public:
  explicit Planner(const Scenario& scenario)
      : scenario_(scenario),
        plan_{.scenario = scenario, .topology = generate_topology(scenario)},
        producer_random_(derive_seed(scenario.seed, "producer")) {}

  Plan build_plan() && {
    select_cold_nodes();
    select_producer_candidates();
    create_rounds();
    plan_.faults.resize(scenario_.faults.size());
    for (std::size_t round = 0; round < plan_.rounds.size(); ++round) {
      add_block(round);
      // Competitors across a partition need its sides. Other faults must avoid all competitors.
      if (forks_[round].across_partition) plan_faults(round, FaultKind::kPartition);
      while (plan_.rounds[round].blocks.size() < forks_[round].competitor_count) add_block(round);
      plan_faults(round, std::nullopt);
      if (scenario_.workload.draft_lead_s) plan_drafts(round);
    }
    list_producers();
    plan_churn(plan_);
    return std::move(plan_);
  }

 private:
  std::vector<NodeIndex> shuffle_nodes(std::string_view purpose, std::size_t index = 0) const {
    std::vector<NodeIndex> nodes(plan_.get_node_count());
    std::iota(nodes.begin(), nodes.end(), 0);
    Random(derive_seed(scenario_.seed, purpose, index)).shuffle_values(nodes);
    return nodes;
  }

  void sort_by_uplink(std::vector<NodeIndex>& nodes) const {
    std::stable_sort(nodes.begin(), nodes.end(), [&](NodeIndex left, NodeIndex right) {
      return plan_.topology.uplink_mbps[left] < plan_.topology.uplink_mbps[right];
    });
  }

  /// Rounds to the nearest count, but a positive percentage selects at least one node.
  std::size_t count_nodes(double percent) const {
    return std::max<std::size_t>(percent > 0, std::lround(percent * plan_.get_node_count() / 100));
  }

  void select_cold_nodes() {
    plan_.cold_nodes = shuffle_nodes("cold");
    plan_.cold_nodes.resize(
        std::min(count_nodes(scenario_.workload.cold_node_percent), plan_.get_node_count() - 1));
    std::sort(plan_.cold_nodes.begin(), plan_.cold_nodes.end());
  }

  void select_producer_candidates() {
    candidates_ = shuffle_nodes("candidates");
    std::erase_if(candidates_, [&](NodeIndex node) {
      const std::vector<NatSettings>& nats = plan_.topology.network.nats;
      return plan_.is_cold_node(node) || (!nats.empty() && nats[node].kind == NatKind::kUdpBlocked);
    });
    const ProducerSelection selection = scenario_.workload.producer_selection;
    if (selection >= ProducerSelection::kSlowestUplink) sort_by_uplink(candidates_);
    if (selection == ProducerSelection::kMedianUplink) {
      std::rotate(candidates_.begin(), candidates_.begin() + std::ssize(candidates_) / 2,
                  candidates_.end());
    }
  }

  void create_rounds() {
    const WorkloadSettings& workload = scenario_.workload;
    forks_.assign(workload.block_count, {.competitor_count = 1, .overlap_percent = 100});
    for (const ForkSettings& fork : scenario_.forks) forks_.at(fork.block) = fork;
    Duration time{};
    for (std::size_t round = 0; round < workload.block_count; ++round) {
      const double interval_s = round == 0 ? 0
                                : workload.block_intervals_s.empty()
                                    ? workload.block_interval_s
                                    : workload.block_intervals_s.at(round - 1);
      plan_.rounds.push_back({.interval = from_seconds(interval_s),
                              .competitor_offset = from_seconds(forks_[round].offset_ms / 1e3),
                              .overlap_fraction = forks_[round].overlap_percent / 100});
      round_times_.push_back(time += plan_.rounds.back().interval);
    }
  }

  bool is_round_producer(std::size_t round, NodeIndex node) const {
    const auto& blocks = plan_.rounds[round].blocks;
    return std::any_of(blocks.begin(), blocks.end(),
                       [&](BlockOrdinal block) { return plan_.blocks[block].producer == node; });
  }

  NodeIndex get_first_producer(std::size_t round) const {
    return plan_.blocks[plan_.rounds[round].blocks.front()].producer;
  }

  bool overlaps_round(const PlannedFault& fault, std::size_t round) const {
    const Duration start = round_times_[fault.round_index] + fault.offset;
    // Peers may still ban a node that has stopped misbehaving.
    const bool is_permanent = !fault.duration || can_cause_ban(fault.kind);
    return start <= round_times_[round] + kMeasuredPeriod &&
           (is_permanent || start + *fault.duration >= round_times_[round]);
  }

  bool is_available(NodeIndex node, std::size_t round) const {
    return std::none_of(plan_.faults.begin(), plan_.faults.end(), [&](const PlannedFault& fault) {
      return fault.kind != FaultKind::kPartition && fault.has_node(node) &&
             overlaps_round(fault, round);
    });
  }

  /// Competitors across a partition alternate between its sides. Any other producer needs its
  /// parent, so it stays on the previous producer's side of a partition that never heals.
  bool is_on_required_side(NodeIndex node, std::size_t round) const {
    const std::size_t competitor_index = plan_.rounds[round].blocks.size();
    const bool is_across = forks_[round].across_partition;
    if (round == 0 && competitor_index == 0) return true;
    const NodeIndex reference = get_first_producer(competitor_index > 0 ? round : round - 1);
    const bool is_separated =
        std::any_of(plan_.faults.begin(), plan_.faults.end(), [&](const PlannedFault& fault) {
          return fault.kind == FaultKind::kPartition && (is_across || !fault.duration) &&
                 overlaps_round(fault, round) && fault.has_node(node) != fault.has_node(reference);
        });
    return is_separated == (is_across && competitor_index % 2 == 1);
  }

  /// Draws from the first producer_count candidates, or else returns any other one.
  std::optional<NodeIndex> draw_producer(const NodeFilter& is_allowed) {
    const ProducerSelection selection = scenario_.workload.producer_selection;
    const std::size_t count = std::min(scenario_.workload.producer_count, candidates_.size());
    std::optional<NodeIndex> producer;
    double total_weight = 0;
    for (std::size_t step = 0; step < count; ++step) {
      const std::size_t rank = (plan_.blocks.size() + step) % count;
      if (!is_allowed(candidates_[rank])) continue;
      if (selection >= ProducerSelection::kSlowestUplink) return candidates_[rank];
      const double weight = selection == ProducerSelection::kZipf ? 1.0 / (rank + 1) : 1.0;
      total_weight += weight;
      if (producer_random_.draw_boolean(weight / total_weight)) producer = candidates_[rank];
    }
    if (producer) return producer;
    const auto other = std::find_if(candidates_.begin(), candidates_.end(), is_allowed);
    return other == candidates_.end() ? std::nullopt : std::optional(*other);
  }

  void add_block(std::size_t round) {
    const NodeFilter is_unused = [&](NodeIndex node) { return !is_round_producer(round, node); };
    const NodeFilter is_usable = [&](NodeIndex node) {
      return is_unused(node) && is_available(node, round);
    };
    const NodeFilter is_preferred = [&](NodeIndex node) {
      return is_usable(node) && is_on_required_side(node, round);
    };
    for (const NodeFilter& is_allowed : {is_preferred, is_usable, is_unused}) {
      if (const std::optional<NodeIndex> producer = draw_producer(is_allowed)) {
        std::vector<BlockOrdinal>& competitors = plan_.rounds[round].blocks;
        plan_.blocks.push_back({round, competitors.size(), *producer});
        competitors.push_back(plan_.blocks.size() - 1);
        return;
      }
    }
    throw InputError(fmt::format("competitor_count={} of block {} exceeds the {} nodes with a pool",
                                 forks_[round].competitor_count, round, candidates_.size()));
  }

  /// Returns all nodes in ascending order of their hop count from origin.
  std::vector<NodeIndex> order_by_hop_count(NodeIndex origin, std::size_t fault_index) const {
    Random random(derive_seed(scenario_.seed, "peer order", fault_index));
    std::vector<NodeIndex> nodes{origin};
    std::vector<bool> is_visited(plan_.get_node_count());
    is_visited[origin] = true;
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      std::vector<NodeIndex> peers = plan_.topology.peers[nodes[index]];
      random.shuffle_values(peers);
      for (const NodeIndex peer : peers) {
        if (!is_visited[peer]) nodes.push_back(peer);
        is_visited[peer] = true;
      }
    }
    return nodes;
  }

  /// Returns all nodes in the order in which the fault selects them. A random selection prefers
  /// nodes that no other fault has, so that the percentages of combined faults add up.
  std::vector<NodeIndex> order_fault_nodes(std::size_t fault_index) const {
    const FaultSettings& settings = scenario_.faults[fault_index];
    if (settings.selection == FaultSelection::kProducerPeers) {
      return order_by_hop_count(get_first_producer(settings.block), fault_index);
    }
    std::vector<NodeIndex> nodes = shuffle_nodes("fault", fault_index);
    if (settings.selection == FaultSelection::kFastestUplink) {
      sort_by_uplink(nodes);
      return {nodes.rbegin(), nodes.rend()};
    }
    std::stable_partition(nodes.begin(), nodes.end(), [&](NodeIndex node) {
      return std::none_of(plan_.faults.begin(), plan_.faults.end(),
                          [&](const PlannedFault& fault) { return fault.has_node(node); });
    });
    return nodes;
  }

  PlannedFault plan_fault(std::size_t fault_index) const {
    const FaultSettings& settings = scenario_.faults[fault_index];
    PlannedFault fault{.kind = settings.kind,
                       .direction = settings.direction,
                       .nodes = order_fault_nodes(fault_index),
                       .round_index = settings.block,
                       .offset = from_seconds(settings.offset_ms / 1e3)};
    if (settings.duration_s) fault.duration = from_seconds(*settings.duration_s);
    while (fault.round_index > 0 && -fault.offset > plan_.rounds[fault.round_index].interval) {
      fault.offset += plan_.rounds[fault.round_index--].interval;
    }
    std::erase_if(fault.nodes,
                  [&](NodeIndex node) { return is_round_producer(settings.block, node); });
    std::size_t node_count =
        settings.node_count > 0 ? settings.node_count : count_nodes(settings.node_percent);
    if (settings.selection == FaultSelection::kProducer) {
      fault.nodes.insert(fault.nodes.begin(), get_first_producer(settings.block));
      node_count = std::max<std::size_t>(node_count, 1);
    }
    fault.nodes.resize(std::min(node_count, fault.nodes.size()));
    std::sort(fault.nodes.begin(), fault.nodes.end());
    return fault;
  }

  /// Plans the round's remaining faults of the given kind, or of every kind.
  void plan_faults(std::size_t round, std::optional<FaultKind> kind) {
    for (std::size_t index = 0; index < scenario_.faults.size(); ++index) {
      const FaultSettings& settings = scenario_.faults[index];
      if (settings.block == round && plan_.faults[index].nodes.empty() &&
          (!kind || settings.kind == kind)) {
        plan_.faults[index] = plan_fault(index);
      }
    }
  }

  void plan_drafts(std::size_t round_index) {
    const WorkloadSettings& workload = scenario_.workload;
    PlannedRound& round = plan_.rounds[round_index];
    const double interval_s =
        round_index == 0 ? workload.block_interval_s : to_seconds(round.interval);
    if (interval_s > *workload.draft_lead_s)
      round.drafted_fraction = 1 - *workload.draft_lead_s / interval_s;
    std::size_t producer_count = round.blocks.size();
    for (const NodeIndex node : candidates_) {
      const bool has_unused_draft = is_round_producer(round_index, node)
                                        ? workload.draft_use == DraftUse::kUnused
                                        : producer_count++ < workload.drafting_producer_count;
      if (has_unused_draft) round.unused_draft_producers.push_back(node);
    }
    check_range("drafting_producer_count", workload.drafting_producer_count, 1, candidates_.size());
  }

  void list_producers() {
    std::vector<NodeIndex> nodes = candidates_;
    nodes.insert(nodes.end(), plan_.cold_nodes.begin(), plan_.cold_nodes.end());
    nodes.resize(std::min(scenario_.workload.producer_count, nodes.size()));
    std::set producers(nodes.begin(), nodes.end());
    for (const PlannedBlock& block : plan_.blocks) producers.insert(block.producer);
    for (const PlannedRound& round : plan_.rounds) {
      producers.insert(round.unused_draft_producers.begin(), round.unused_draft_producers.end());
    }
    plan_.producers.assign(producers.begin(), producers.end());
  }

  const Scenario& scenario_;
  Plan plan_;
  Random producer_random_;
  /// All nodes that have a pool, the regular producers first.
  std::vector<NodeIndex> candidates_;
  /// One element per round.
  std::vector<ForkSettings> forks_;
  std::vector<Duration> round_times_;
};

}  // namespace

bool PlannedFault::has_node(NodeIndex node) const {
  return std::binary_search(nodes.begin(), nodes.end(), node);
}

bool Plan::is_cold_node(NodeIndex node) const {
  return std::binary_search(cold_nodes.begin(), cold_nodes.end(), node);
}

bool Plan::is_producer(NodeIndex node) const { return std::ranges::binary_search(producers, node); }

std::optional<double> Plan::get_disk_write_rate(NodeIndex node) const {
  if (!scenario.machine.disk_mb_per_s) return std::nullopt;
  const auto [minimum, maximum] = *scenario.machine.disk_mb_per_s;
  return 1e6 * Random(derive_seed(scenario.seed, "disk rate", node)).draw_uniform(minimum, maximum);
}

Plan create_plan(const Scenario& scenario) { return Planner(scenario).build_plan(); }

}  // namespace blockrelay::testnet
