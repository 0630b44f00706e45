#include "testnet/report/limit.h"

#include <algorithm>
#include <numeric>
#include <queue>

#include "base/arithmetic.h"
#include "testnet/report/statistics.h"

namespace blockrelay::testnet {
namespace {

constexpr double kFramingFactor = 1.05;
constexpr double kIdBytesPerTransaction = 3.5;
constexpr double kProcessingSecondsPerByte = 0.070 / 32e6;
/// An uplink with a TCP flow leaves the node this share of its rate, behind this share of its
/// queue.
constexpr double kRateShareBesideTcp = 0.5, kQueueShareBesideTcp = 0.7;

// In this file, times are seconds and rates are bytes per second.

/// What a node's access link leaves to the relay.
struct UsableLine {
  double uplink_rate = 0;
  double downlink_rate = 0;
  /// Jitter and standing queue, added to the path of each packet that the node sends.
  double send_delay = 0;
  /// The least time that such a packet needs to reach a peer.
  double min_hop_delay = INFINITY;
};

UsableLine compute_usable_line(const Topology& topology, NodeIndex node) {
  const NetworkConfig& network = topology.network;
  const AccessLink& link = network.nodes[node];
  const bool has_tcp = link.tcp_flow_count > 0;
  const double queue_delay = to_seconds(link.queue_capacity.value_or(network.queue_capacity));
  UsableLine line{.send_delay = to_seconds(link.jitter) / 2 +
                                (has_tcp ? kQueueShareBesideTcp * queue_delay : 0)};
  double delivered_share = 1;
  for (const NodeIndex peer : topology.peers[node]) {
    const PathProperties path = network.get_path(node, peer);
    delivered_share -= path.loss_rate / topology.peers[node].size();
    line.min_hop_delay =
        std::min(line.min_hop_delay, line.send_delay + to_seconds(path.one_way_delay));
  }
  line.uplink_rate = (link.uplink_rate - network.background_rate) * delivered_share *
                     (has_tcp ? kRateShareBesideTcp : 1);
  line.downlink_rate = (link.downlink_rate - network.background_rate) * delivered_share;
  return line;
}

/// Bytes that must still pass each resource.
struct TransferDemand {
  explicit TransferDemand(std::size_t node_count)
      : producer_bytes(node_count), downlink_bytes(node_count) {}

  /// Both are indexed by node.
  std::vector<double> producer_bytes, downlink_bytes;
  /// For all uplinks together.
  double relayed_bytes = 0;
};

/// Treats each resource as a queue that serves the blocks in the order of their scheduled times.
class LimitEstimator {
 public:
  LimitEstimator(const Plan& plan, const RunRecord& record)
      : plan_(plan), record_(record), backlog_(plan.get_node_count()) {
    for (NodeIndex node = 0; node < plan.get_node_count(); ++node) {
      lines_.push_back(compute_usable_line(plan.topology, node));
    }
  }

  /// Requires a call for each published block, in the order of scheduled_time.
  double estimate_limit(BlockOrdinal ordinal, double scheduled_time) {
    const PlannedBlock& planned = plan_.blocks[ordinal];
    const BlockRecord& block = record_.blocks[ordinal];
    is_eligible_ =
        compute_eligibility(plan_, record_.fault_intervals, planned.producer, block.publish_time);
    drain_backlog(planned.producer, scheduled_time - std::exchange(backlog_time_, scheduled_time));
    add_block_demand(ordinal, backlog_);
    const std::vector<double> delays = compute_path_delays(planned.producer);
    TransferDemand demand = backlog_;
    double limit = compute_transfer_time(planned.producer, delays, demand);

    // A later competitor shares the capacity, whereas a later height waits.
    const PlannedRound& round = plan_.rounds[planned.index];
    for (std::size_t distance = 1; planned.competitor_index + distance < round.blocks.size() &&
                                   distance * to_seconds(round.competitor_offset) < limit;
         ++distance) {
      add_block_demand(round.blocks[planned.competitor_index + distance], demand);
      limit = compute_transfer_time(planned.producer, delays, demand);
    }
    limit += kProcessingSecondsPerByte * block.header.transaction_bytes;
    const bool has_fault = std::ranges::any_of(record_.fault_intervals, [&](const auto& fault) {
      return fault.start >= block.publish_time && fault.start != kNoDeadline &&
             to_seconds(fault.start - block.publish_time) < limit;
    });
    return limit + (has_fault ? kFaultRoundTripMs / 1e3 : 0);
  }

 private:
  void drain_backlog(NodeIndex producer, double duration) {
    const auto drain_bytes = [&](double& bytes, double rate) {
      bytes = std::max(0.0, bytes - rate * duration);
    };
    for (NodeIndex node = 0; node < lines_.size(); ++node) {
      drain_bytes(backlog_.producer_bytes[node], lines_[node].uplink_rate);
      drain_bytes(backlog_.downlink_bytes[node], lines_[node].downlink_rate);
      if (is_eligible_[node] || node == producer) {
        drain_bytes(backlog_.relayed_bytes, lines_[node].uplink_rate);
      }
    }
  }

  /// Returns the expected share of the block's bytes that every eligible node lacks.
  double compute_common_miss_share(const BlockRecord& block) const {
    const WorkloadSettings& settings = plan_.scenario.workload;
    const double shared_share = settings.shared_miss_fraction *
                                (settings.miss_percent.minimum + settings.miss_percent.maximum) /
                                200;
    double coincident_share = 1 - shared_share;
    for (NodeIndex node = 0; node < lines_.size() && coincident_share > 0; ++node) {
      if (!is_eligible_[node]) continue;
      const double miss_share =
          block.missing_bytes[node] / std::max<double>(1, block.header.transaction_bytes);
      coincident_share *= std::max(0.0, miss_share - shared_share) / (1 - shared_share);
    }
    return shared_share + coincident_share;
  }

  void add_block_demand(BlockOrdinal ordinal, TransferDemand& demand) const {
    const PlannedBlock& planned = plan_.blocks[ordinal];
    const BlockRecord& block = record_.blocks[ordinal];
    if (!block.is_published) return;
    const PlannedRound& round = plan_.rounds[planned.index];
    const double own_share = 1 - round.overlap_fraction;
    const auto compute_needed_bytes = [&](double missing_bytes) {
      return kFramingFactor *
             (kIdBytesPerTransaction * block.header.transaction_count + missing_bytes);
    };
    // A receiver gets the transactions that competitors have in common with the first of them, and
    // their producers divide those among themselves.
    std::vector<double> needs;
    for (NodeIndex node = 0; node < lines_.size(); ++node) {
      if (!is_eligible_[node]) continue;
      needs.push_back(compute_needed_bytes(block.missing_bytes[node] *
                                           (planned.competitor_index == 0 ? 1 : own_share)));
      demand.downlink_bytes[node] += needs.back();
    }
    std::ranges::sort(needs);
    needs.resize(divide_rounding_up(95 * needs.size(), 100));
    demand.relayed_bytes += std::reduce(needs.begin(), needs.end());
    demand.producer_bytes[planned.producer] +=
        compute_needed_bytes(compute_common_miss_share(block) * block.header.transaction_bytes *
                             (own_share + round.overlap_fraction / round.blocks.size()));
  }

  /// Returns the shortest delays through eligible nodes, and infinity for the other nodes.
  std::vector<double> compute_path_delays(NodeIndex producer) const {
    using Entry = std::pair<double, NodeIndex>;
    std::vector<double> delays(lines_.size(), INFINITY);
    std::priority_queue<Entry, std::vector<Entry>, std::greater<>> frontier;
    for (frontier.emplace(0, producer); !frontier.empty();) {
      const auto [delay, node] = frontier.top();
      frontier.pop();
      if (delay >= delays[node]) continue;
      delays[node] = delay;
      for (const NodeIndex peer : plan_.topology.peers[node]) {
        if (!is_eligible_[peer]) continue;
        const Duration path_delay = plan_.topology.network.get_path(node, peer).one_way_delay;
        frontier.emplace(delay + lines_[node].send_delay + to_seconds(path_delay), peer);
      }
    }
    return delays;
  }

  /// Returns when all uplinks, each from its first possible arrival, have delivered byte_count.
  double compute_relay_time(const std::vector<double>& delays, double byte_count) const {
    std::vector<std::pair<double, double>> start_times_and_rates;
    for (NodeIndex node = 0; node < lines_.size(); ++node) {
      start_times_and_rates.emplace_back(delays[node] + lines_[node].min_hop_delay,
                                         lines_[node].uplink_rate);
    }
    std::ranges::sort(start_times_and_rates);
    double time = INFINITY, total_rate = 0;
    for (const auto& [start_time, rate] : start_times_and_rates) {
      if (start_time >= time) break;
      byte_count += rate * start_time;
      total_rate += rate;
      time = byte_count / total_rate;
    }
    return time;
  }

  double compute_transfer_time(NodeIndex producer, const std::vector<double>& delays,
                               const TransferDemand& demand) const {
    const double producer_time = demand.producer_bytes[producer] / lines_[producer].uplink_rate;
    std::vector<double> times;
    for (NodeIndex node = 0; node < lines_.size(); ++node) {
      if (!is_eligible_[node]) continue;
      const double downlink_time = demand.downlink_bytes[node] / lines_[node].downlink_rate;
      times.push_back(delays[node] + std::max(producer_time, downlink_time));
    }
    if (times.empty()) return NAN;
    return std::max(compute_percentile(times, 95),
                    compute_relay_time(delays, demand.relayed_bytes));
  }

  const Plan& plan_;
  const RunRecord& record_;
  std::vector<UsableLine> lines_;
  /// Of the block being estimated.
  std::vector<bool> is_eligible_;
  TransferDemand backlog_;
  double backlog_time_ = 0;
};

}  // namespace

std::vector<double> compute_limits_ms(const Plan& plan, const RunRecord& record) {
  std::multimap<Duration, BlockOrdinal> schedule;
  Duration round_time{};
  for (const PlannedRound& round : plan.rounds) {
    round_time += round.interval;
    for (const BlockOrdinal ordinal : round.blocks) {
      const std::int64_t competitor_index = plan.blocks[ordinal].competitor_index;
      schedule.emplace(round_time + competitor_index * round.competitor_offset, ordinal);
    }
  }
  std::vector<double> limits_ms(plan.blocks.size(), NAN);
  LimitEstimator estimator(plan, record);
  for (const auto& [time, ordinal] : schedule) {
    if (!record.blocks[ordinal].is_published) continue;
    limits_ms[ordinal] =
        round_to_thousandths(1e3 * estimator.estimate_limit(ordinal, to_seconds(time)));
  }
  return limits_ms;
}

}  // namespace blockrelay::testnet
