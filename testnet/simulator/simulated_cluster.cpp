#include "testnet/simulator/simulated_cluster.h"

#include <fmt/core.h>

#include "stream/batch.h"
#include "testnet/simulator/identity.h"

namespace blockrelay::testnet {

SimulatedCluster::SimulatedCluster(const Plan& plan, const Workload& workload,
                                   const RunOptions& run_options, const SimulationOptions& options)
    : event_loop_(plan.get_node_count(), from_seconds(plan.scenario.network.rtt_ms.minimum / 2e3),
                  std::bind_front(&SimulatedCluster::run_node, this),
                  options.fidelity == Fidelity::kModelled ? options.thread_count : 1),
      network_(plan.topology.network, event_loop_),
      environment_{.plan = plan,
                   .workload = workload,
                   .options = options,
                   .event_loop = event_loop_,
                   .network = network_,
                   .baseline = parse_baseline(run_options.protocol)},
      hosts_(plan.get_node_count()),
      nodes_(plan.get_node_count()) {
  while (environment_.batch_caches.size() < event_loop_.get_shard_count()) {
    environment_.batch_caches.push_back(environment_.is_modelled() ? std::make_shared<BatchCache>()
                                                                   : nullptr);
  }
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    if (plan.is_producer(node)) environment_.producers.push_back({get_producer_key(node)});
    wipe_node(node);
  }
}

void SimulatedCluster::audit_resources(const Task& advance_clock) {
  // Exceeds the lifetime of a draft and the longest stall timeout.
  const TimePoint deadline = get_time() + 10min;
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    while (nodes_[node]) {
      const EngineResources resources = nodes_[node]->get_process().get_engine().count_resources();
      const std::size_t cached_count = resources.cached_block_count;
      if (resources == EngineResources{cached_count, cached_count}) break;
      if (get_time() >= deadline) {
        throw std::runtime_error(fmt::format(
            "node {} keeps record_count={} for cached_block_count={}, stream_count={}, "
            "early_write_count={}, draft_bytes={} and header_count={}",
            node, resources.record_count, cached_count, resources.stream_count,
            resources.early_write_count, resources.draft_bytes, resources.header_count));
      }
      advance_clock();
    }
  }
}

void SimulatedCluster::audit_durability() {
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    if (!nodes_[node]) continue;
    const BlockIndex& index = nodes_[node]->get_process().get_engine().get_block_index();
    const std::uint64_t event_sequence = index.get_view().event_sequence;
    const LogCursor log_end = index.get_held_log().get_end();
    const std::size_t held_count = index.get_totals().held_count;
    kill_node(node);
    BlockStore& store = hosts_[node].disk->open_store({});
    if (store.get_totals().event_sequence < event_sequence) {
      throw std::runtime_error(
          fmt::format("node {} lacks event_sequence={} after a power loss", node, event_sequence));
    }
    const LogPage page = store.read_log({}, log_end, held_count);
    for (const BlockReference& block : page.entries) store.read_block(block.block_id);
    if (page.entries.size() != held_count || page.cursor != log_end) {
      throw std::runtime_error(fmt::format("node {} has {} of {} held blocks after a power loss",
                                           node, page.entries.size(), held_count));
    }
  }
}

void SimulatedCluster::advance_time(Duration duration) {
  schedule_task(get_time() + duration, [this] { stop_event_loop(); });
  run_event_loop();
}

void SimulatedCluster::start_node(NodeIndex node, Task handle_start) {
  schedule_task(get_time() + kProcessStartTime, [=, this, kill_count = hosts_[node].kill_count] {
    if (hosts_[node].kill_count != kill_count) return;
    nodes_[node] = std::make_unique<SimulatedNode>(environment_, node, hosts_[node]);
    handle_start();
  });
}

void SimulatedCluster::kill_node(NodeIndex node) {
  ++hosts_[node].kill_count;
  if (!nodes_[node]) return;
  killed_cpu_time_ += nodes_[node]->get_process().get_cpu_time();
  nodes_[node]->lose_power();
  nodes_[node].reset();
}

void SimulatedCluster::wipe_node(NodeIndex node) {
  const std::uint64_t seed = derive_seed(environment_.plan.scenario.seed, "disk",
                                         hosts_[node].kill_count * kMaxNodeCount + node);
  hosts_[node].disk =
      environment_.is_modelled() ? create_modelled_disk(seed) : create_real_disk(seed);
}

PublicKey SimulatedCluster::get_producer_key(NodeIndex node) {
  return make_simulated_key(node).get_public_key();
}

ResourceUsage SimulatedCluster::get_resource_usage() {
  ResourceUsage usage{.node_cpu_time = killed_cpu_time_};
  for (const auto& node : nodes_) {
    if (node) usage.node_cpu_time += node->get_process().get_cpu_time();
  }
  return usage;
}

TimePoint SimulatedCluster::run_node(NodeIndex node, TimePoint end_time) {
  if (!nodes_[node]) {
    while (network_.find_next_delivery_time(node, end_time) < end_time) network_.pop_delivery(node);
    return network_.find_next_delivery_time(node, end_time);
  }
  try {
    SimulatedProcess& process = nodes_[node]->get_process();
    const TimePoint next_time = process.run_until(end_time);
    if (environment_.options.audits_nodes) process.get_engine().check_invariants();
    return next_time;
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format("node {} failed at time_ms={:.0f}: {}", node,
                                         to_milliseconds(get_time() - start_time_), error.what()));
  }
}

}  // namespace blockrelay::testnet
