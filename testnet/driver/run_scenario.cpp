#include "testnet/driver/run_scenario.h"

#include <fmt/core.h>

#include <filesystem>

#include "base/cores.h"
#include "base/parallel.h"
#include "base/whole_file.h"
#include "block/body_builder.h"
#include "testnet/driver/discovery_observer.h"
#include "testnet/driver/node_observer.h"
#include "testnet/driver/publisher.h"
#include "testnet/hosts/time_encoding.h"
#include "testnet/html/html_report.h"
#include "testnet/report/host_results.h"
#include "testnet/report/report.h"

namespace blockrelay::testnet {
namespace {

constexpr Duration kConnectionTimeout = 180s;
constexpr Duration kConnectionProbeInterval = 250ms;
/// From the last link's handshake to the first publish call, so that startup traffic has ended.
constexpr Duration kIdleTimeBeforeFirstBlock = 2s;
/// From the end of observation to the final byte count, which includes what was still in flight.
constexpr Duration kDrainTime = 500ms;

/// Records what every node must report for a block. None of it is given to a node.
void describe_block(RunContext& context, BlockOrdinal ordinal) {
  const WorkloadBlockPtr block = context.workload.get_block(ordinal);
  BlockRecord& record = context.record.blocks[ordinal];
  set_header_commitment(record.header, build_block_body(block->list));
  record.list_sha256 = compute_sha256({block->list});
  const std::size_t node_count = context.local_nodes.size();
  run_in_parallel(node_count, node_count * block->get_count(), [&](std::size_t local_index) {
    const NodeIndex node = context.local_nodes[local_index];
    std::uint32_t missing_bytes = 0;
    for (const std::uint32_t index : context.workload.get_missing_indexes(*block, node)) {
      missing_bytes += block->get_transaction(index).size();
    }
    record.missing_bytes[node] = missing_bytes;
  });
  const std::string& directory = context.options.output_directory;
  if (!directory.empty() && context.options.share.host_index == 0) {
    // Without the sync, the file's write-back could delay a node's fsync.
    write_synced_file(directory + '/' + get_transactions_path(ordinal), block->list);
  }
}

/// Runs the phases in order: connect, publish and observe, read back.
class ScenarioDriver {
 public:
  explicit ScenarioDriver(RunContext& context)
      : context_(context),
        pools_(context),
        faults_(context, {std::bind_front(&ScenarioDriver::handle_node_start, this),
                          std::bind_front(&ScenarioDriver::handle_running_node, this)}),
        observer_(context, [this](NodeIndex node) { publisher_.publish_due_blocks(node); }),
        publisher_(context, pools_, faults_, observer_) {}

  void connect_nodes() {
    context_.print_progress(fmt::format("starting {} nodes", context_.local_nodes.size()));
    faults_.start_nodes();
    if (context_.plan.scenario.network.discovery) {
      // Waiting for every node would hide those that never find a peer.
      return discovery_.emplace(context_).start_sampling([this] { publish_blocks(); });
    }
    context_.wait_until(
        "every node to connect to its peers and become ready", kConnectionTimeout,
        [this] { return connected_count_ == context_.local_nodes.size(); },
        [this] {
          context_.gather_results("connected", {}, [this](const auto&) { publish_blocks(); });
        });
  }

  void record_ineffective_faults() { faults_.record_ineffective_faults(); }

 private:
  void handle_node_start(NodeIndex node, std::optional<TimePoint> wipe_time) {
    observer_.handle_node_start(node, wipe_time);
    pools_.handle_node_start(node);
    if (context_.processes[node].kill_count == 0 && !discovery_) probe_connections(node);
  }

  void handle_running_node(NodeIndex node) {
    publisher_.publish_due_blocks(node);
    pools_.update_pool(node);
  }

  void probe_connections(NodeIndex node) {
    const auto retry_probe = [this, node] {
      context_.cluster.schedule_task(context_.cluster.get_time() + kConnectionProbeInterval,
                                     [this, node] { probe_connections(node); });
    };
    context_.cluster.count_peers(node, [=, this](std::size_t peer_count) {
      if (peer_count < context_.plan.topology.peers[node].size()) return retry_probe();
      const TimePoint request_time = context_.cluster.get_time();
      context_.cluster.probe_readiness(node, [=, this](const Reply& reply) {
        context_.history.write_readiness(request_time, node, reply);
        if (!reply.is_success()) return retry_probe();
        ++connected_count_;
      });
    });
  }

  void publish_blocks() {
    context_.print_progress(discovery_ ? "formation_s has passed; filling the pools"
                                       : "all nodes are connected; filling their pools");
    pools_.start_insertions();
    publisher_.start_publishing(context_.cluster.get_time() + kIdleTimeBeforeFirstBlock);
    context_.wait_until(
        "observation to end", kNoTimeout, [this] { return is_observation_over(); },
        [this] {
          context_.gather_results("observed", Bytes{has_delivered_everywhere()},
                                  std::bind_front(&ScenarioDriver::end_observation, this));
        });
  }

  bool has_delivered_everywhere() const {
    for (const NodeIndex node : context_.local_nodes) {
      if (context_.has_failed(node)) continue;
      if (!context_.is_running(node) || !observer_.has_replayed_log(node)) return false;
      for (BlockOrdinal block = 0; block < context_.plan.blocks.size(); ++block) {
        if (!context_.record.nodes[node].has_delivered(block)) return false;
      }
    }
    return true;
  }

  bool is_observation_over() const {
    return publisher_.is_finished() && faults_.is_finished() &&
           (has_delivered_everywhere() || context_.has_observation_timed_out());
  }

  /// delivery_flags has each host's result of has_delivered_everywhere.
  void end_observation(const std::vector<Bytes>& delivery_flags) {
    const TimePoint now = context_.cluster.get_time();
    context_.history.write_observation_end(std::ranges::count(delivery_flags, Bytes{false}) > 0);
    faults_.check_open_faults();
    if (discovery_) discovery_->stop_sampling();
    pools_.stop_insertions();
    record_unanswered_calls();
    const auto check_completeness = [this, now](const std::vector<Bytes>& results) {
      Bytes saved_flags;
      for (const Bytes& result : results) WireWriter(saved_flags).write_bytes(result);
      context_.checker.check_completeness(now, context_.local_nodes, saved_flags);
      context_.cluster.schedule_task(now + kDrainTime, [this] { read_blocks_back(); });
    };
    context_.gather_results("saved", context_.checker.list_saved_flags(context_.local_nodes),
                            check_completeness);
  }

  /// The summary omits an unpublished block, which only its producer's fault may cause.
  void record_unanswered_calls() {
    for (BlockOrdinal block = 0; block < context_.plan.blocks.size(); ++block) {
      const BlockRecord& record = context_.record.blocks[block];
      const PlannedBlock& planned = context_.plan.blocks[block];
      if (!record.has_pending_call || record.is_published || context_.has_failed(planned.producer))
        continue;
      context_.record.failures.push_back(
          fmt::format("node {} had not answered the publish call of {} when observation ended",
                      planned.producer, format_block_name(planned)));
    }
  }

  void read_blocks_back() {
    context_.record.final_traffic = context_.cluster.get_network().get_total_counters();
    context_.print_progress("reading every block back from every node");
    observer_.read_final_state();
    context_.wait_until(
        "the blocks to be read back", kBulkTransferTimeout,
        [this] { return !observer_.has_pending_requests(); },
        [this] {
          context_.gather_results("read", {},
                                  [this](const auto&) { context_.cluster.stop_event_loop(); });
        });
  }

  RunContext& context_;
  PoolManager pools_;
  FaultInjector faults_;
  NodeObserver observer_;
  Publisher publisher_;
  std::optional<DiscoveryObserver> discovery_;
  std::size_t connected_count_ = 0;
};

std::vector<PublicKey> list_producer_keys(const Plan& plan, Cluster& cluster) {
  std::vector<PublicKey> keys;
  for (NodeIndex node = 0; node < plan.get_node_count(); ++node) {
    if (plan.is_producer(node)) keys.push_back(cluster.get_producer_key(node));
  }
  return keys;
}

/// Returns host 0's time, which precedes every record of every host.
TimePoint agree_on_start_time(RunContext& context) {
  if (context.options.share.host_index > 0)
    return parse_time(context.cluster.get_result_channel()->wait_for_result(0, "started"));
  const TimePoint now = context.cluster.get_time();
  context.broadcast_result("started", serialize_time(now));
  return now;
}

/// Sends this host's results to host 0, and returns the exit code and summary of the whole run.
RunResult submit_host_results(RunContext& context) {
  ResultChannel& channel = *context.cluster.get_result_channel();
  channel.send_result(0, "record", serialize_host_record(context.record, context.local_nodes));
  channel.send_result(0, "history",
                      to_byte_span(read_whole_file(context.get_history_path(), SIZE_MAX)));
  const Bytes exit_code = channel.wait_for_result(0, "exit_code");
  const Bytes summary = channel.wait_for_result(0, "summary");
  return {.exit_code = static_cast<ExitCode>(exit_code.at(0)),
          .summary = std::string(summary.begin(), summary.end())};
}

void merge_host_results(RunContext& context) {
  ResultChannel& channel = *context.cluster.get_result_channel();
  std::vector<std::string> histories{read_whole_file(context.get_history_path(), SIZE_MAX)};
  for (const HostIndex host : context.options.share.list_other_hosts()) {
    const HostShare share{host, context.options.share.host_count};
    merge_host_record(channel.wait_for_result(host, "record"),
                      share.list_nodes(context.plan.get_node_count()), context.record);
    const Bytes history = channel.wait_for_result(host, "history");
    histories.emplace_back(history.begin(), history.end());
  }
  write_synced_file(context.options.output_directory + "/history.jsonl",
                    to_byte_span(merge_histories({histories.begin(), histories.end()})));
}

RunResult write_report(RunContext& context, const RunLabels& labels) {
  RunResult result = create_report(context.plan, context.record, labels);
  if (const std::string& directory = context.options.output_directory; !directory.empty()) {
    write_synced_file(directory + "/report.json", to_byte_span(result.report_json));
    write_synced_file(directory + "/report.html",
                      to_byte_span(format_html_report(result.report_json)));
  }
  context.broadcast_result("exit_code", Bytes{static_cast<std::uint8_t>(result.exit_code)});
  context.broadcast_result("summary", to_byte_span(result.summary));
  return result;
}

}  // namespace

RunResult run_scenario(const Plan& plan, const Workload& workload, Cluster& cluster,
                       const RunOptions& options) {
  if (const std::string& directory = options.output_directory; !directory.empty()) {
    std::filesystem::create_directories(directory + "/blocks");
    // An earlier run's files must not pass for the result of a run that fails.
    for (const char* name : {"/report.json", "/report.html", "/history.jsonl"})
      std::filesystem::remove(directory + name);
  }
  RunContext context(plan, workload, cluster, options);
  for (BlockOrdinal block = 0; block < plan.blocks.size(); ++block) describe_block(context, block);

  const RunLabels labels{options.mode, options.fidelity, options.protocol};
  ScenarioDriver driver(context);
  context.record.start_time = agree_on_start_time(context);
  context.history.write_run(labels, list_producer_keys(plan, cluster));
  driver.connect_nodes();
  cluster.run_event_loop();
  context.history.write_end();
  context.record.host = cluster.measure_host();
  context.record.host.core_count = get_core_count();

  RunResult result;
  if (options.share.host_index == 0) {
    if (context.has_other_hosts()) merge_host_results(context);
    driver.record_ineffective_faults();
    result = write_report(context, labels);
  } else {
    result = submit_host_results(context);
  }
  if (context.has_other_hosts()) {
    cluster.get_result_channel()->close_channel();
    std::filesystem::remove(context.get_history_path());
  }
  if (options.is_verbose) fmt::print("\n{}", result.summary);
  return result;
}

}  // namespace blockrelay::testnet
