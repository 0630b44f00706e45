// The Cluster whose nodes run in virtual time.
#pragma once

#include "testnet/simulator/simulated_node.h"

namespace blockrelay::testnet {

class SimulatedCluster final : public Cluster {
 public:
  /// plan and workload must outlive this object. Precondition: options.fidelity is set.
  SimulatedCluster(const Plan& plan, const Workload& workload, const RunOptions& run_options,
                   const SimulationOptions& options);

  /// Repeats advance_clock until each node has released everything but its cached blocks. Throws
  /// std::runtime_error after a timeout.
  void audit_resources(const Task& advance_clock);
  /// As in EventLoop.
  void run_nodes(Duration duration) { event_loop_.run_nodes(duration); }
  /// Cuts the power of every running node, and throws std::runtime_error unless its disk still has
  /// every event and block.
  void audit_durability();
  void set_config_override(ConfigOverride override_config) {
    environment_.override_config = std::move(override_config);
  }
  void set_ip_addresses(std::function<IpAddress(NodeIndex)> get_ip_address) {
    network_.get_ip_address = std::move(get_ip_address);
  }
  bool is_running(NodeIndex node) const { return nodes_[node] != nullptr; }
  /// Runs the event loop for duration.
  void advance_time(Duration duration);
  /// Runs handler on the network thread of a running node, unless the node is killed first.
  template <typename Result>
  void send_request(
      NodeIndex node,
      std::function<void(TimePoint, SimulatedNode&, const Responder<Result>&)> handler,
      Callback<Result> callback) {
    SimulatedNode& server = *nodes_[node];
    const Responder<Result> responder(event_loop_, std::move(callback));
    server.get_process().post_request(
        [=, &server](TimePoint now) { handler(now, server, responder); });
  }

  TimePoint get_time() const override { return event_loop_.get_time(); }
  void schedule_task(TimePoint time, Task task) override {
    event_loop_.schedule_task(time, std::move(task));
  }
  void run_event_loop() override { event_loop_.run_until_stopped(); }
  void stop_event_loop() override { event_loop_.request_stop(); }

  void start_node(NodeIndex node, Task handle_start) override;
  /// A kill is a power loss.
  void kill_node(NodeIndex node) override;
  void wipe_node(NodeIndex node) override;
  void pause_node(NodeIndex node) override { nodes_[node]->get_process().set_paused(true); }
  void resume_node(NodeIndex node) override { nodes_[node]->get_process().set_paused(false); }
  void set_behavior(NodeIndex node, NodeBehavior behavior) override {
    nodes_[node]->set_behavior(behavior);
  }
  std::uint64_t get_faulty_action_count(NodeIndex node) override {
    return hosts_[node].faulty_action_count;
  }
  NetworkModel& get_network() override { return network_.get_model(); }
  PublicKey get_producer_key(NodeIndex node) override;

  void update_pool(NodeIndex node, PoolUpdate update, Callback<Reply> callback) override {
    nodes_[node]->update_pool(std::move(update), {event_loop_, std::move(callback)});
  }
  void publish_block(NodeIndex node, PublishRequest request,
                     Callback<PublishReply> callback) override {
    nodes_[node]->publish_block(std::move(request), {event_loop_, std::move(callback)});
  }
  void create_draft(NodeIndex node, std::uint64_t height, Callback<DraftReply> callback) override {
    nodes_[node]->create_draft(height, {event_loop_, std::move(callback)});
  }
  void append_to_draft(NodeIndex node, DraftAppend append, Callback<DraftReply> callback) override {
    nodes_[node]->append_to_draft(std::move(append), {event_loop_, std::move(callback)});
  }
  void delete_draft(NodeIndex node, const std::string& draft_id,
                    Callback<Reply> callback) override {
    nodes_[node]->delete_draft(draft_id, {event_loop_, std::move(callback)});
  }
  void subscribe_to_events(NodeIndex node, EventSubscription subscription) override {
    nodes_[node]->subscribe_to_events(std::move(subscription));
  }
  void read_block(NodeIndex node, const BlockId& block_id, Callback<ReadReply> callback) override {
    nodes_[node]->read_block(block_id, {event_loop_, std::move(callback)});
  }
  void probe_readiness(NodeIndex node, Callback<Reply> callback) override {
    nodes_[node]->probe_readiness({event_loop_, std::move(callback)});
  }
  void count_peers(NodeIndex node, Callback<std::size_t> callback) override {
    nodes_[node]->count_peers({event_loop_, std::move(callback)});
  }
  void list_peers(NodeIndex node, Callback<std::vector<NodeIndex>> callback) override {
    nodes_[node]->list_peers({event_loop_, std::move(callback)});
  }
  void replace_node_key(NodeIndex node) override { network_.replace_node_key(node); }
  void read_statistics(NodeIndex node, Callback<NodeStatistics> callback) override {
    nodes_[node]->read_statistics({event_loop_, std::move(callback)});
  }
  ResourceUsage get_resource_usage() override;
  NodeUsage get_node_usage(NodeIndex node) override {
    return nodes_[node]->get_process().get_usage();
  }

 private:
  TimePoint run_node(NodeIndex node, TimePoint end_time);

  EventLoop event_loop_;
  PacketNetwork network_;
  Environment environment_;
  TimePoint start_time_ = event_loop_.get_time();
  std::vector<NodeHost> hosts_;
  /// Null while a node is not running.
  std::vector<std::unique_ptr<SimulatedNode>> nodes_;
  Duration killed_cpu_time_{};
};

}  // namespace blockrelay::testnet
