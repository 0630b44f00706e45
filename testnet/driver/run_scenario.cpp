#include "testnet/driver/run_scenario.h"

#include <fmt/core.h>

#include <filesystem>

#include "base/parallel.h"
#include "base/whole_file.h"
#include "block/body_builder.h"
#include "testnet/driver/node_observer.h"
#include "testnet/driver/publisher.h"
#include "testnet/html/html_report.h"
#include "testnet/report/report.h"

namespace blockrelay::testnet {
namespace {

constexpr Duration kConnectionTimeout = 180s;
constexpr Duration kConnectionProbeInterval = 250ms;
/// From the last link's handshake to the first publish call, so that start-up traffic has ended.
constexpr Duration kIdleTimeBeforeFirstBlock = 2s;
/// From the end of observation to the final byte count, which includes what was still in flight.
constexpr Duration kDrainTime = 500ms;

/// Records what every node must report for a block. None of it is given to a node.
void describe_block(RunContext& context, BlockOrdinal ordinal) {
  const WorkloadBlockPtr block = context.workload.get_block(ordinal);
  BlockRecord& record = context.record.blocks[ordinal];
  set_header_commitment(record.header, build_block_body(block->list));
  record.list_sha256 = compute_sha256({block->list});
  const std::size_t node_count = context.plan.get_node_count();
  record.missing_bytes.resize(node_count);
  run_in_parallel(node_count, node_count * block->get_count(), [&](std::size_t node) {
    std::uint32_t missing_bytes = 0;
    for (const std::uint32_t index : context.workload.get_missing_indexes(*block, node)) {
      missing_bytes += block->get_transaction(index).size();
    }
    record.missing_bytes[node] = missing_bytes;
  });
  if (const std::string& directory = context.options.output_directory; !directory.empty()) {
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
        publisher_(context, pools_, faults_),
        observer_(context, [this](NodeIndex node) { publisher_.publish_due_blocks(node); }) {}

  void connect_nodes() {
    context_.print_progress(fmt::format("starting {} nodes", context_.plan.get_node_count()));
    faults_.start_nodes();
    context_.wait_until(
        "every node to connect to its peers and become ready", kConnectionTimeout,
        [this] { return connected_count_ == context_.plan.get_node_count(); },
        [this] { publish_blocks(); });
  }

 private:
  void handle_node_start(NodeIndex node, std::optional<TimePoint> wipe_time) {
    observer_.handle_node_start(node, wipe_time);
    pools_.handle_node_start(node);
    if (context_.processes[node].kill_count == 0) probe_connections(node);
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
    context_.print_progress("all nodes are connected; filling their pools");
    pools_.start_insertions();
    publisher_.start_publishing(context_.cluster.get_time() + kIdleTimeBeforeFirstBlock);
    context_.wait_until(
        "observation to end", kNoTimeout, [this] { return is_observation_over(); },
        [this] { end_observation(); });
  }

  bool has_delivered_everywhere() const {
    for (NodeIndex node = 0; node < context_.plan.get_node_count(); ++node) {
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

  void end_observation() {
    const TimePoint now = context_.cluster.get_time();
    context_.history.write_observation_end(!has_delivered_everywhere());
    context_.checker.check_completeness(now);
    faults_.check_open_faults();
    pools_.stop_insertions();
    context_.cluster.schedule_task(now + kDrainTime, [this] { read_blocks_back(); });
  }

  void read_blocks_back() {
    context_.record.final_traffic = context_.cluster.get_network().get_total_counters();
    context_.print_progress("reading every block back from every node");
    observer_.read_final_state();
    context_.wait_until(
        "the blocks to be read back", kBulkTransferTimeout,
        [this] { return !observer_.has_pending_requests(); },
        [this] { context_.cluster.stop_event_loop(); });
  }

  RunContext& context_;
  PoolManager pools_;
  FaultInjector faults_;
  Publisher publisher_;
  NodeObserver observer_;
  std::size_t connected_count_ = 0;
};

std::vector<PublicKey> list_producer_keys(const Plan& plan, Cluster& cluster) {
  std::vector<PublicKey> keys;
  for (NodeIndex node = 0; node < plan.get_node_count(); ++node) {
    if (plan.is_producer(node)) keys.push_back(cluster.get_producer_key(node));
  }
  return keys;
}

}  // namespace

RunResult run_scenario(const Plan& plan, const Workload& workload, Cluster& cluster,
                       const RunOptions& options) {
  const std::string report_path = options.output_directory + "/report.json";
  const std::string page_path = options.output_directory + "/report.html";
  const bool has_output = !options.output_directory.empty();
  if (has_output) {
    std::filesystem::create_directories(options.output_directory + "/blocks");
    // An earlier run's report must not pass for the result of a run that fails.
    std::filesystem::remove(report_path);
    std::filesystem::remove(page_path);
  }
  RunContext context(plan, workload, cluster, options);
  for (BlockOrdinal block = 0; block < plan.blocks.size(); ++block) describe_block(context, block);

  const RunLabels labels{options.mode, options.fidelity, options.protocol, options.code};
  ScenarioDriver driver(context);
  context.record.start_time = cluster.get_time();
  context.history.write_run(labels, list_producer_keys(plan, cluster));
  driver.connect_nodes();
  cluster.run_event_loop();
  context.history.write_end();
  context.record.host = cluster.measure_host();

  RunResult result = create_report(plan, context.record, labels);
  if (has_output) {
    write_synced_file(report_path, to_byte_span(result.report_json));
    write_synced_file(page_path, to_byte_span(format_html_report(result.report_json)));
  }
  if (options.is_verbose) fmt::print("\n{}", result.summary);
  return result;
}

}  // namespace blockrelay::testnet
