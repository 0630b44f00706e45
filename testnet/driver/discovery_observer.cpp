#include "testnet/driver/discovery_observer.h"

#include <algorithm>

#include "testnet/report/statistics.h"

namespace blockrelay::testnet {
namespace {

constexpr Duration kPeerSampleInterval = 1s;
/// A link of this many samples is neither a trial nor too young to have carried the blocks.
constexpr int kLastingLinkAge = 6;
constexpr std::size_t kJoinedPeerCount = 4, kFormedPeerCount = 8;

}  // namespace

DiscoveryObserver::DiscoveryObserver(RunContext& context)
    : context_(context), record_(context.record.discovery), nodes_(context.plan.get_node_count()) {}

void DiscoveryObserver::start_sampling(Cluster::Task handle_formation) {
  const DiscoverySettings& settings = *context_.plan.scenario.network.discovery;
  last_start_time_ = context_.cluster.get_time() + settings.get_start_delay(nodes_.size() - 1);
  record_.measured_period.start = last_start_time_ + from_seconds(settings.formation_s);
  record_.block_graphs.resize(context_.plan.blocks.size());
  context_.cluster.schedule_task(record_.measured_period.start, std::move(handle_formation));
  schedule_rebindings();
  sample_nodes();
}

void DiscoveryObserver::schedule_rebindings() {
  for (const auto& [offset, node] : context_.plan.rebindings) {
    context_.cluster.schedule_task(record_.measured_period.start + offset, [this, node = node] {
      context_.cluster.get_network().get_nat_model()->rebind_node(node);
    });
  }
}

void DiscoveryObserver::stop_sampling() {
  is_stopped_ = true;
  record_block_graphs();
  record_.final_graph = build_graph(kLastingLinkAge);
  record_.measured_period.end = context_.cluster.get_time();
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    const TimePoint start_time = context_.record.nodes[node].last_start_time;
    if (!nodes_[node].has_joined && context_.is_running(node) &&
        record_.measured_period.end - start_time >= context_.options.observation_timeout) {
      record_.joins.push_back({node, start_time, kNoDeadline});
    }
  }
  const auto has_nat = [](const NatSettings& nat) { return nat.kind != NatKind::kPublic; };
  if (std::ranges::any_of(context_.plan.topology.network.nats, has_nat) &&
      context_.cluster.get_network().get_nat_model()->get_drop_count() == 0) {
    context_.record.failures.emplace_back("the NATs did not take effect: none dropped a packet");
  }
}

void DiscoveryObserver::sample_nodes() {
  if (is_stopped_) return;
  const TimePoint now = context_.cluster.get_time();
  record_block_graphs();
  std::vector<double> peer_counts;
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    peer_counts.push_back(nodes_[node].link_ages.size());
    if (!context_.is_running(node)) {
      nodes_[node].link_ages.clear();
    } else if (!std::exchange(nodes_[node].is_request_pending, true)) {
      context_.cluster.list_peers(node,
                                  std::bind_front(&DiscoveryObserver::handle_peers, this, node));
    }
  }
  if (!record_.formation_time && now >= last_start_time_ &&
      compute_percentile(peer_counts, 5) >= std::min(kFormedPeerCount, nodes_.size() - 1)) {
    record_.formation_time = now - last_start_time_;
  }
  context_.cluster.schedule_task(now + kPeerSampleInterval, [this] { sample_nodes(); });
}

void DiscoveryObserver::handle_peers(NodeIndex node, const std::vector<NodeIndex>& peers) {
  NodeSample& sample = nodes_[node];
  sample.is_request_pending = false;
  if (is_stopped_ || !context_.is_running(node)) return;
  const TimePoint now = context_.cluster.get_time();
  const TimePoint start_time = context_.record.nodes[node].last_start_time;
  if (sample.start_time != start_time) sample = {.start_time = start_time};
  const std::map<NodeIndex, int> previous_ages = std::exchange(sample.link_ages, {});
  for (const NodeIndex peer : peers) sample.link_ages[peer] = 1;
  for (const auto& [peer, age] : previous_ages) {
    if (sample.link_ages.contains(peer)) {
      sample.link_ages[peer] = age + 1;
    } else if (age >= kLastingLinkAge && node < peer && now >= record_.measured_period.start &&
               context_.processes[peer].kill_count == 0) {
      ++record_.close_count;
    }
  }
  if (peers.size() >= std::min(kJoinedPeerCount, nodes_.size() - 1) &&
      !std::exchange(sample.has_joined, true)) {
    record_.joins.push_back({node, start_time, now});
  }
}

PeerGraph DiscoveryObserver::build_graph(int min_age) const {
  const auto has_link = [&](NodeIndex node, NodeIndex peer) {
    const auto entry = nodes_[node].link_ages.find(peer);
    return entry != nodes_[node].link_ages.end() && entry->second >= min_age;
  };
  PeerGraph graph(nodes_.size());
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    for (const auto& [peer, age] : nodes_[node].link_ages) {
      if (age >= min_age && has_link(peer, node)) graph[node].push_back(peer);
    }
  }
  return graph;
}

/// The latest sample precedes the publish calls since then.
void DiscoveryObserver::record_block_graphs() {
  for (BlockOrdinal block = 0; block < record_.block_graphs.size(); ++block) {
    if (context_.record.blocks[block].call_time != kNoDeadline &&
        record_.block_graphs[block].empty()) {
      record_.block_graphs[block] = build_graph(/*min_age=*/1);
    }
  }
}

}  // namespace blockrelay::testnet
