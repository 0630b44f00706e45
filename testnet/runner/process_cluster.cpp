#include "testnet/runner/process_cluster.h"

#include <fmt/core.h>
#include <sys/resource.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>

#include "base/cores.h"
#include "testnet/emulator/link_emulator.h"
#include "testnet/runner/host_capacity.h"
#include "testnet/runner/host_usage.h"
#include "testnet/runner/mesh_result_channel.h"
#include "testnet/runner/node_api.h"
#include "testnet/runner/node_launcher.h"
#include "testnet/runner/transfer_limiter.h"

namespace blockrelay::testnet {
namespace {

constexpr Duration kStartPollInterval = 10ms;
/// 60,000 full packets per second keep an emulator thread about 60% busy.
constexpr double kUplinkRatePerEmulatorThread = 75e6;

/// The emulator wakes once per full packet of the fastest uplink, within these limits.
constexpr double kFullPacketBytes = 1'260;
constexpr Duration kMinEmulatorInterval = 250us;
constexpr Duration kMaxEmulatorInterval = 1ms;
/// Applies if the uplinks together exceed what all cores could emulate. It saves wake-ups
/// of the nodes, and adds half of its length to every hop.
constexpr Duration kOverloadedEmulatorInterval = 2ms;
/// Buffers for longer one-way delays are allocated on demand.
constexpr Duration kMaxBufferedDelay = 150ms;

EmulatorOptions select_emulator_options(const Plan& plan, HostMesh& mesh) {
  double total_rate = 0;
  double max_rate = 0;
  for (const NodeIndex node : mesh.get_share().list_nodes(plan.get_node_count())) {
    const auto& rates = plan.topology.network.nodes[node];
    total_rate += rates.uplink_rate;
    max_rate = std::max(max_rate, rates.uplink_rate);
  }
  const std::size_t required_thread_count = 1 + total_rate / kUplinkRatePerEmulatorThread;
  const std::size_t thread_count = std::min<std::size_t>(
      {required_thread_count, (get_core_count() + 1) / 2, plan.get_node_count()});
  const Duration packet_time = from_seconds(kFullPacketBytes / max_rate);
  const Range<double> rtt_ms = plan.scenario.network.rtt_ms;
  const double in_flight_bytes =
      std::min(total_rate, 2 * kUplinkRatePerEmulatorThread * thread_count) *
      std::min(rtt_ms.maximum / 2e3, to_seconds(kMaxBufferedDelay));
  return {.thread_count = thread_count,
          .min_path_delay = from_seconds(rtt_ms.minimum / 1e3) / 2,
          .min_sleep_interval =
              required_thread_count > get_core_count()
                  ? kOverloadedEmulatorInterval
                  : std::clamp(packet_time, kMinEmulatorInterval, kMaxEmulatorInterval),
          .mesh = &mesh,
          .initial_buffer_bytes = static_cast<std::size_t>(in_flight_bytes)};
}

/// The harness keeps up to five connections per node.
void raise_descriptor_limit() {
  rlimit limit{};
  check_errno(getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  limit.rlim_cur = limit.rlim_max;
  check_errno(setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
}

class ProcessCluster : public Cluster {
 public:
  ProcessCluster(const Plan& plan, const Workload& workload, const RunOptions& run_options,
                 const ProcessClusterOptions& options, std::unique_ptr<HostMesh> mesh)
      : plan_(plan),
        workload_(workload),
        mesh_(std::move(mesh)),
        result_channel_(
            *mesh_, [this](Task task) { post_task(std::move(task)); }, [this] { check_failure(); }),
        signals_(signal_loop_, SIGINT, SIGTERM),
        launcher_(plan, run_options, options),
        emulator_(plan.topology.network, select_emulator_options(plan, *mesh_)),
        nodes_(plan.get_node_count()),
        transfers_(2 * get_core_count()),
        api_(plan, workload, get_core_count()) {
    raise_descriptor_limit();
    signals_.async_wait([](const boost::system::error_code&, int signal_number) {
      throw std::runtime_error(fmt::format("interrupted by signal {}", signal_number));
    });
    const std::vector<HostIndex> hosts = mesh_->get_share().list_other_hosts();
    for (const HostIndex host : hosts)
      mesh_->send_result(host, "identities", launcher_.serialize_identities());
    for (const HostIndex host : hosts)
      launcher_.add_identities(host, result_channel_.wait_for_result(host, "identities"));
  }

  ~ProcessCluster() override { kill_all_nodes(); }

  TimePoint get_time() const override {
    return mesh_->get_clock().to_shared_time(std::chrono::steady_clock::now());
  }

  void schedule_task(TimePoint time, Task task) override {
    const auto timer = std::make_shared<boost::asio::steady_timer>(
        event_loop_, time - mesh_->get_clock().get_offset());
    timer->async_wait(
        [timer, task = std::move(task)](const boost::system::error_code&) { task(); });
  }

  void run_event_loop() override {
    schedule_failure_check();
    event_loop_.run();
  }
  void stop_event_loop() override { event_loop_.stop(); }

  void start_node(NodeIndex node, Task handle_start) override {
    nodes_[node].process.reset();  // Waits until the old process has released the data directory.
    emulator_.set_node_port(node, 0);
    nodes_[node].process = launcher_.launch_node(node, emulator_.get_gateway_port(node),
                                                 get_network().get_nat_model());
    nodes_[node].is_launched = true;
    schedule_start_poll(node, nodes_[node].kill_count, handle_start);
  }

  void kill_node(NodeIndex node) final {
    Node& state = nodes_[node];
    if (!std::exchange(state.is_launched, false)) return;
    peak_rss_bytes_ = std::max(peak_rss_bytes_, state.process->get_peak_rss_bytes());
    killed_cpu_time_ += state.process->get_cpu_time();
    state.process->send_signal(SIGKILL);
    ++state.kill_count;
    transfers_.resume_node(node);
  }

  void wipe_node(NodeIndex node) override {
    nodes_[node].process.reset();
    launcher_.wipe_node(node);
  }

  void pause_node(NodeIndex node) override {
    nodes_[node].process->send_signal(SIGSTOP);
    transfers_.pause_node(node);
  }

  void resume_node(NodeIndex node) override {
    nodes_[node].process->send_signal(SIGCONT);
    transfers_.resume_node(node);
  }

  void set_behavior(NodeIndex node, NodeBehavior behavior) override {
    launcher_.get_fault_control(node).behavior = behavior;
  }

  std::uint64_t get_faulty_action_count(NodeIndex node) override {
    return launcher_.get_fault_control(node).action_count;
  }

  NetworkModel& get_network() final { return emulator_.get_model(); }
  PublicKey get_producer_key(NodeIndex node) override { return launcher_.get_producer_key(node); }

  void update_pool(NodeIndex node, PoolUpdate update, Callback<Reply> callback) override {
    const auto send_update = [=, this](const Callback<Reply>& handle_reply) {
      api_.update_pool(nodes_[node].endpoint, node, update, handle_reply);
    };
    if (update.added_blocks.empty()) return send_update(bind_to_loop(node, callback));
    queue_transfer<Reply>(node, send_update, callback);
  }

  void publish_block(NodeIndex node, PublishRequest request,
                     Callback<PublishReply> callback) override {
    api_.publish_block(nodes_[node].endpoint, node, request, bind_to_loop(node, callback));
  }

  void create_draft(NodeIndex node, std::uint64_t height, Callback<DraftReply> callback) override {
    api_.create_draft(nodes_[node].endpoint, height, bind_draft_callback(node, callback));
  }

  void append_to_draft(NodeIndex node, DraftAppend append, Callback<DraftReply> callback) override {
    api_.append_to_draft(nodes_[node].endpoint, append, bind_draft_callback(node, callback));
  }

  void delete_draft(NodeIndex node, const std::string& draft_id,
                    Callback<Reply> callback) override {
    api_.delete_draft(nodes_[node].endpoint, draft_id, bind_to_loop(node, callback));
  }

  void subscribe_to_events(NodeIndex node, EventSubscription subscription) override {
    subscription.handle_reply = bind_to_loop(node, subscription.handle_reply);
    subscription.handle_event = [this, handle_event = subscription.handle_event](
                                    TimePoint time, const NodeEvent& event) {
      post_task(std::bind_front(handle_event, mesh_->get_clock().to_shared_time(time), event));
    };
    api_.subscribe_to_events(nodes_[node].endpoint, std::move(subscription),
                             bind_to_loop<Reply>(node, [](const Reply&) {}));
  }

  void read_block(NodeIndex node, const BlockId& block_id, Callback<ReadReply> callback) override {
    const auto send_read = [=, this](const Callback<ReadReply>& handle_reply) {
      api_.read_block(nodes_[node].endpoint, block_id, handle_reply);
    };
    queue_transfer<ReadReply>(node, send_read, callback);
  }

  void prune_blocks(NodeIndex node, std::uint64_t below_height, Callback<Reply> callback) override {
    api_.prune_blocks(nodes_[node].endpoint, below_height, bind_to_loop(node, callback));
  }

  void probe_readiness(NodeIndex node, Callback<Reply> callback) override {
    api_.get_text(nodes_[node].endpoint, "/readyz", bind_to_loop(node, callback));
  }

  void count_peers(NodeIndex node, Callback<std::size_t> callback) override {
    get_document(node, "/v1/status", [=](const TextReply& reply) {
      callback(reply.is_success() ? parse_peer_count(reply.body) : 0);
    });
  }

  void list_peers(NodeIndex node, Callback<std::vector<NodeIndex>> callback) override {
    get_document(node, "/v1/peers", [=, this](const TextReply& reply) {
      callback(reply.is_success() ? parse_peer_list(reply.body, launcher_.get_node_indexes())
                                  : std::vector<NodeIndex>());
    });
  }

  void replace_node_key(NodeIndex node) override {
    nodes_[node].process.reset();
    launcher_.replace_node_key(node);
  }

  void read_statistics(NodeIndex node, Callback<NodeStatistics> callback) override {
    get_document(node, "/v1/diagnostics", [=, this](const TextReply& reply) {
      if (!reply.is_success()) return callback({});
      NodeStatistics statistics = parse_diagnostics(reply.body, launcher_.get_node_indexes());
      for (BlockTrace& trace : statistics.blocks) {
        for (auto& [name, time] : trace.stage_times) time = mesh_->get_clock().to_shared_time(time);
      }
      callback(statistics);
    });
  }

  ResultChannel* get_result_channel() override { return &result_channel_; }

  ResourceUsage get_resource_usage() override {
    ResourceUsage usage = read_host_usage();
    EmulatorStatistics statistics = emulator_.get_statistics();
    usage.emulator_cpu_time = statistics.cpu_time;
    usage.emulator_lateness = std::move(statistics.lateness_counts);
    usage.node_cpu_time = killed_cpu_time_;
    for (const Node& node : nodes_) {
      if (node.is_launched) usage.node_cpu_time += node.process->get_cpu_time();
    }
    return usage;
  }

  NodeUsage get_node_usage(NodeIndex node) override {
    const ChildProcess& process = *nodes_[node].process;
    return {.cpu_s = to_seconds(process.get_cpu_time()),
            .core_wait_s = to_seconds(process.get_core_wait_time()),
            .disk_s = process.get_written_bytes() / plan_.get_disk_write_rate(node).value_or(NAN)};
  }

  std::uint64_t get_received_bytes(NodeIndex node) override {
    return emulator_.get_released_bytes(node);
  }

  HostMeasurements measure_host() override {
    kill_all_nodes();
    const Duration clock_error = mesh_->get_clock().get_max_error();
    const std::size_t writer_count = mesh_->get_share().list_nodes(nodes_.size()).size();
    return {.peak_node_rss_bytes = peak_rss_bytes_,
            .concurrent_save_time = measure_concurrent_save(
                launcher_.get_scratch_path(), writer_count, workload_.get_block(0)->list),
            .clock_error = clock_error};
  }

 private:
  struct Node {
    std::unique_ptr<ChildProcess> process;
    bool is_launched = false;
    std::size_t kill_count = 0;
    ApiEndpoint endpoint;
  };

  void post_task(Task task) { boost::asio::post(event_loop_, std::move(task)); }

  void check_failure() {
    signal_loop_.poll();
    mesh_->check_hosts();
    check_remaining_capacity(read_host_capacity(launcher_.get_scratch_path()));
  }

  void schedule_failure_check() {
    schedule_task(get_time() + MeshResultChannel::kFailureCheckInterval, [this] {
      check_failure();
      schedule_failure_check();
    });
  }

  void kill_all_nodes() {
    for (NodeIndex node = 0; node < nodes_.size(); ++node) kill_node(node);
    for (Node& node : nodes_) node.process.reset();
  }

  [[noreturn]] void throw_node_failure(NodeIndex node, std::string_view symptom) {
    const std::optional<int> status = nodes_[node].process->wait_for_exit(500ms);
    throw std::runtime_error(fmt::format("node {} {} ({}). Its log ends with:\n{}", node,
                                         status ? describe_exit_status(*status) : "failed", symptom,
                                         launcher_.read_log_tail(node)));
  }

  void poll_start(NodeIndex node, std::size_t kill_count, const Task& handle_start) {
    if (nodes_[node].kill_count != kill_count) return;
    if (nodes_[node].process->wait_for_exit(0s)) throw_node_failure(node, "during its start");
    if (const std::optional<std::uint16_t> port = launcher_.read_bound_port(node, "api_listen")) {
      emulator_.set_node_port(node, launcher_.read_bound_port(node, "listen").value());
      nodes_[node].endpoint = {"127.0.0.1", *port, launcher_.read_api_token(node)};
      return handle_start();
    }
    schedule_start_poll(node, kill_count, handle_start);
  }

  void schedule_start_poll(NodeIndex node, std::size_t kill_count, const Task& handle_start) {
    schedule_task(get_time() + kStartPollInterval,
                  [=, this] { poll_start(node, kill_count, handle_start); });
  }

  /// Returns a callback for any thread. A missing answer fails the run unless node was killed.
  template <typename Result>
  Callback<Result> bind_to_loop(NodeIndex node, Callback<Result> callback) {
    return [=, this, kill_count = nodes_[node].kill_count](const Result& reply) {
      post_task([=, this] {
        if (reply.status == 0 && nodes_[node].kill_count == kill_count) {
          throw_node_failure(node, reply.error);
        }
        callback(reply);
      });
    };
  }

  template <typename Result>
  void queue_transfer(NodeIndex node, Callback<Callback<Result>> send_request,
                      Callback<Result> callback) {
    const auto handle_reply = bind_to_loop<Result>(node, [=, this](const Result& reply) {
      transfers_.finish_transfer(node);
      callback(reply);
    });
    transfers_.add_transfer(node, [=, this, kill_count = nodes_[node].kill_count] {
      if (nodes_[node].kill_count == kill_count) return send_request(handle_reply);
      handle_reply(Result{Reply{.error = "the node was killed"}});
    });
  }

  Callback<TextReply> bind_draft_callback(NodeIndex node, const Callback<DraftReply>& callback) {
    return bind_to_loop<TextReply>(
        node, [=](const TextReply& reply) { callback(parse_draft_reply(reply, reply.body)); });
  }

  /// The run fails if the node answers with an error.
  void get_document(NodeIndex node, const std::string& target, Callback<TextReply> callback) {
    api_.get_text(nodes_[node].endpoint, target,
                  bind_to_loop<TextReply>(node, [=, this](const TextReply& reply) {
                    if (reply.status == 0 || reply.is_success()) return callback(reply);
                    throw_node_failure(node, fmt::format("GET {}: {}", target, reply.error));
                  }));
  }

  const Plan& plan_;
  const Workload& workload_;
  boost::asio::io_context event_loop_;
  std::unique_ptr<HostMesh> mesh_;
  MeshResultChannel result_channel_;
  /// Separate from event_loop_, so that a signal also ends a wait for another host.
  boost::asio::io_context signal_loop_;
  boost::asio::signal_set signals_;
  NodeLauncher launcher_;
  LinkEmulator emulator_;
  std::vector<Node> nodes_;
  TransferLimiter transfers_;
  NodeApi api_;
  Duration killed_cpu_time_{};
  std::uint64_t peak_rss_bytes_ = 0;
};

}  // namespace

std::unique_ptr<Cluster> create_process_cluster(const Plan& plan, const Workload& workload,
                                                const RunOptions& run_options,
                                                const ProcessClusterOptions& options,
                                                std::unique_ptr<HostMesh> mesh) {
  return std::make_unique<ProcessCluster>(plan, workload, run_options, options, std::move(mesh));
}

}  // namespace blockrelay::testnet
