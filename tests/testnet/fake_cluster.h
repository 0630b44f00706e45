// A cluster of idealized nodes in virtual time, one of which can be given a defect.
#pragma once

#include <algorithm>
#include <set>

#include "block/body_builder.h"
#include "testnet/driver/cluster.h"

namespace blockrelay::testnet {

enum class Defect {
  kNone,
  kReturnsWrongBytes,
  kLosesBlocksOnKill,
  kLosesEventsOnKill,
  kDeliversBeforeParent,
  kReceivesNothing,
  kIsSlow,
  kHoldsFirstBlockLate,
  kIsBanned,
  /// Applies to the producer, whichever node has it.
  kIgnoresPublishCalls,
};

/// Node n holds a block 100 ms + n * 10 ms after its publication, or after its own restart or
/// resumption. The cluster ignores partitions, and no node ever misbehaves.
class FakeCluster : public Cluster {
 public:
  struct PoolUpdateRecord {
    TimePoint time;
    std::size_t block_count = 0;
  };

  FakeCluster(const Plan& plan, NodeIndex defective_node, Defect defect)
      : network_(plan.topology.network), nodes_(plan.get_node_count()) {
    nodes_[defective_node].defect = defect;
  }

  /// Returns how many blocks' transactions the pool had after each update.
  const std::vector<PoolUpdateRecord>& get_pool_updates(NodeIndex node) const {
    return nodes_[node].pool_updates;
  }

  TimePoint get_time() const override { return now_; }
  void schedule_task(TimePoint time, Task task) override {
    tasks_.emplace(std::max(time, now_), std::move(task));
  }
  void run_event_loop() override {
    while (!tasks_.empty()) {
      const auto entry = tasks_.extract(tasks_.begin());
      now_ = entry.key();
      entry.mapped()();
    }
  }
  void stop_event_loop() override { tasks_.clear(); }

  void start_node(NodeIndex node, Task handle_start) override {
    resume_node(node);
    schedule_task(now_, handle_start);
  }
  void kill_node(NodeIndex node) override {
    pause_node(node);
    nodes_[node].subscriptions.clear();
    if (nodes_[node].defect == Defect::kLosesBlocksOnKill) nodes_[node].held_blocks.clear();
    if (nodes_[node].defect == Defect::kLosesEventsOnKill) nodes_[node].events.clear();
  }
  void wipe_node(NodeIndex node) override { nodes_[node] = {}; }
  void pause_node(NodeIndex node) override { nodes_[node].is_running = false; }
  void resume_node(NodeIndex node) override {
    nodes_[node].is_running = true;
    schedule_reception(node);
  }
  void set_behavior(NodeIndex, NodeBehavior) override {}
  std::uint64_t get_faulty_action_count(NodeIndex) override { return 0; }
  NetworkModel& get_network() override { return network_; }
  PublicKey get_producer_key(NodeIndex) override { return key_.get_public_key(); }

  void update_pool(NodeIndex node, PoolUpdate update, Callback<Reply> callback) override {
    auto& updates = nodes_[node].pool_updates;
    const std::size_t count = updates.empty() ? 0 : updates.back().block_count;
    updates.push_back({now_, count + update.added_blocks.size() - update.removed_blocks.size()});
    send_reply(callback, {kStatusOk});
  }

  void publish_block(NodeIndex, PublishRequest request, Callback<PublishReply> callback) override {
    if (std::ranges::count(nodes_, Defect::kIgnoresPublishCalls, &Node::defect) > 0) return;
    const ReadReply* parent = find_block(request.parent_id);
    Header header{.chain_id = compute_chain_id(kChainName),
                  .height = parent ? parent->header->header.height + 1 : 1,
                  .parent_id = request.parent_id,
                  .producer_key = key_.get_public_key(),
                  .stream_key = key_.get_public_key(),
                  .extra = request.extra};
    const Bytes& list = request.block->list;
    set_header_commitment(header, build_block_body(list));
    blocks_.push_back(
        {{kStatusOk}, sign_header(header, key_), compute_sha256({list}), list.size()});
    for (NodeIndex node = 0; node < nodes_.size(); ++node) schedule_reception(node);
    send_reply(callback, {{kStatusOk}, blocks_.back().header});
  }

  void create_draft(NodeIndex, std::uint64_t height, Callback<DraftReply> callback) override {
    draft_times[height] = now_;
    send_reply(callback, {{kStatusOk}, "draft"});
  }

  void subscribe_to_events(NodeIndex node, EventSubscription subscription) override {
    schedule_task(now_, [=, this] {
      const std::vector<NodeEvent>& events = nodes_[node].events;
      auto event = events.begin();
      if (!subscription.last_event_id.empty()) {
        event = std::ranges::find(events, subscription.last_event_id, &NodeEvent::id);
        if (event == events.end()) return subscription.handle_reply({kStatusGone});
        ++event;
      }
      subscription.handle_reply({kStatusOk});
      for (; event != events.end(); ++event) subscription.handle_event(now_, *event);
      nodes_[node].subscriptions.push_back(subscription);
    });
  }

  void read_block(NodeIndex node, const BlockId& block_id, Callback<ReadReply> callback) override {
    if (!nodes_[node].held_blocks.contains(block_id)) return send_reply(callback, {{404}});
    ReadReply reply = *find_block(block_id);
    reply.list_sha256[0] ^= nodes_[node].defect == Defect::kReturnsWrongBytes;
    send_reply(callback, reply);
  }

  void probe_readiness(NodeIndex, Callback<Reply> callback) override {
    send_reply(callback, {kStatusOk});
  }
  void count_peers(NodeIndex, Callback<std::size_t> callback) override {
    send_reply(callback, nodes_.size());
  }
  void read_statistics(NodeIndex node, Callback<NodeStatistics> callback) override {
    NodeStatistics statistics;
    for (NodeIndex peer = 0; peer < nodes_.size(); ++peer) {
      if (peer != node && nodes_[peer].defect == Defect::kIsBanned) {
        statistics.banned_peers.push_back(peer);
      }
    }
    send_reply(callback, statistics);
  }
  /// All nodes together keep one core busy.
  ResourceUsage get_resource_usage() override { return {.node_cpu_time = now_.time_since_epoch()}; }
  /// Each node keeps half a core busy for the first 3 s.
  NodeUsage get_node_usage(NodeIndex) override {
    return {.cpu_s = std::min(3.0, to_seconds(now_.time_since_epoch())) / 2};
  }

  /// Keyed by height.
  std::map<std::uint64_t, TimePoint> draft_times;

 private:
  struct Node {
    Defect defect = Defect::kNone;
    bool is_running = false;
    std::set<BlockId> held_blocks;
    std::vector<NodeEvent> events;
    std::vector<EventSubscription> subscriptions;
    std::vector<PoolUpdateRecord> pool_updates;
  };

  template <typename Result>
  void send_reply(const Callback<Result>& callback, const Result& result) {
    schedule_task(now_, [=] { callback(result); });
  }

  const ReadReply* find_block(const BlockId& block_id) const {
    for (const ReadReply& block : blocks_) {
      if (block.header->block_id == block_id) return &block;
    }
    return nullptr;
  }

  void schedule_reception(NodeIndex node) {
    const Defect defect = nodes_[node].defect;
    if (defect == Defect::kReceivesNothing) return;
    for (const ReadReply& block : blocks_) {
      const bool delays_first_block =
          defect == Defect::kDeliversBeforeParent || defect == Defect::kHoldsFirstBlockLate;
      const bool is_late =
          defect == Defect::kIsSlow || (delays_first_block && &block == &blocks_.front());
      schedule_task(now_ + (is_late ? 7s : 100ms + node * 10ms),
                    [=, this] { receive_block(nodes_[node], *block.header); });
    }
  }

  void receive_block(Node& node, const SignedHeader& block) {
    if (!node.is_running || !node.held_blocks.insert(block.block_id).second) return;
    add_event(node, "held", block);
    if (node.defect != Defect::kHoldsFirstBlockLate) return add_event(node, "delivered", block);
    if (block.header.height > 1) return;
    for (const ReadReply& held : blocks_) add_event(node, "delivered", *held.header);
  }

  void add_event(Node& node, const char* type, const SignedHeader& block) {
    node.events.push_back({type, std::to_string(++event_count_), block.block_id,
                           block.header.parent_id, block.header.height});
    for (auto& subscription : node.subscriptions) {
      subscription.handle_event(now_, node.events.back());
    }
  }

  TimePoint now_;
  std::multimap<TimePoint, Task> tasks_;
  NetworkModel network_;
  SigningKey key_{KeySeed{}};
  std::vector<Node> nodes_;
  std::vector<ReadReply> blocks_;
  std::size_t event_count_ = 0;
};

}  // namespace blockrelay::testnet
