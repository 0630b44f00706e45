// The interface through which the scenario driver controls real or simulated nodes.
#pragma once

#include "testnet/report/observations.h"
#include "testnet/scenario/workload.h"

namespace blockrelay::testnet {

class ResultChannel;

enum class NodeBehavior {
  kCorrect,
  kCorruptSymbols,
  kWithhold,
  /// Repeats requests, and subscribes to every symbol on every link.
  kFlood,
  /// Claims every symbol, paths of 1 ms and an unlimited uplink. Subscribes to every symbol, and
  /// sends none.
  kClaimEverything,
  /// These two claim paths of 0 ms for eight stripes, and withhold only those.
  kAttractLowStripes,
  kAttractHighStripes,
  /// Halves the path latency of four stripes, withholds them, and claims not to have received them.
  kUnderstateLatency,
  /// Claims its shortest true path for every stripe, and sends only every eighth symbol.
  kTrickleSymbols,
};

/// All of these also understate their RTT and load, and serve no fetch.
constexpr bool makes_false_claims(NodeBehavior behavior) {
  return behavior >= NodeBehavior::kClaimEverything;
}

/// Applied in the order of the fields.
struct PoolUpdate {
  /// Removes every transaction of these blocks.
  std::vector<WorkloadBlockPtr> removed_blocks;
  /// Adds Workload::get_unrelated_lists.
  bool adds_unrelated_lists = false;
  /// Adds this transaction list, which no block contains. It may be empty.
  SharedBytes inserted_list;
  /// Adds Workload::build_pool_list for each of these blocks.
  std::vector<WorkloadBlockPtr> added_blocks;
};

struct PublishRequest {
  WorkloadBlockPtr block;
  BlockId parent_id{};
  Bytes extra;
  /// If not empty, this draft has the first block->drafted_count transactions.
  std::string draft_id;
  /// Names the transactions of the producer's filled pool by their handles.
  bool uses_handles = false;

  std::size_t get_first_uploaded_index() const {
    return draft_id.empty() ? 0 : block->drafted_count;
  }
  ByteSpan get_uploaded_list() const {
    return ByteSpan(block->list).subspan(block->offsets[get_first_uploaded_index()]);
  }
};

struct DraftAppend {
  std::string draft_id;
  /// The draft's current transaction count.
  std::size_t first_index = 0;
  WorkloadBlockPtr block;
  /// The appended transactions of block. References it.
  std::span<const std::uint32_t> indexes;
};

struct EventSubscription {
  /// Empty to replay the log from its start.
  std::string last_event_id;
  /// Called once, before any event: 200, or 410 if last_event_id is not in the log.
  std::function<void(const Reply&)> handle_reply;
  /// read_time is when the harness read the event, which may precede this call.
  std::function<void(TimePoint read_time, const NodeEvent&)> handle_event;
};

/// All methods and callbacks run on the thread of run_event_loop, and no callback runs inside the
/// call that received it. Each request is answered exactly once: with status 0 if its node is
/// killed first, and only after resume_node if its node is paused. The driver sends requests only
/// to nodes that have started.
class Cluster {
 public:
  template <typename Result>
  using Callback = std::function<void(const Result&)>;
  using Task = std::function<void()>;

  virtual ~Cluster() = default;

  virtual TimePoint get_time() const = 0;
  /// A time in the past means as soon as possible.
  virtual void schedule_task(TimePoint time, Task task) = 0;
  /// Returns after stop_event_loop. Throws if the run itself fails, and passes on the exceptions
  /// of callbacks.
  virtual void run_event_loop() = 0;
  virtual void stop_event_loop() = 0;

  /// Starts or restarts a node with an empty pool and the behavior kCorrect. It dials its peers in
  /// the plan's topology, or the seeds. handle_start runs once it answers requests, unless it is
  /// killed first.
  virtual void start_node(NodeIndex node, Task handle_start) = 0;
  /// Also ends the node's subscriptions. The node may be paused.
  virtual void kill_node(NodeIndex node) = 0;
  /// Deletes all data of a killed node except its keys and configuration.
  virtual void wipe_node(NodeIndex node) = 0;
  virtual void pause_node(NodeIndex node) = 0;
  virtual void resume_node(NodeIndex node) = 0;
  virtual void set_behavior(NodeIndex node, NodeBehavior behavior) = 0;
  /// Returns how often the node has violated the protocol, across its restarts.
  virtual std::uint64_t get_faulty_action_count(NodeIndex node) = 0;
  /// The driver adds and removes partitions, and reads the counters.
  virtual NetworkModel& get_network() = 0;

  /// Returns the producer_key and stream_key of the blocks that node publishes.
  virtual PublicKey get_producer_key(NodeIndex node) = 0;

  virtual void update_pool(NodeIndex node, PoolUpdate update, Callback<Reply> callback) = 0;
  virtual void publish_block(NodeIndex node, PublishRequest request,
                             Callback<PublishReply> callback) = 0;
  // These three are required only for draft_lead_s.
  virtual void create_draft(NodeIndex, std::uint64_t /*height*/, Callback<DraftReply>) {
    throw_unsupported_request();
  }
  virtual void append_to_draft(NodeIndex, DraftAppend, Callback<DraftReply>) {
    throw_unsupported_request();
  }
  virtual void delete_draft(NodeIndex, const std::string& /*draft_id*/, Callback<Reply>) {
    throw_unsupported_request();
  }
  /// Replays the node's event log and then follows it. A node may have several subscriptions.
  virtual void subscribe_to_events(NodeIndex node, EventSubscription subscription) = 0;
  /// Answers 200, or 404 or 503 if the block is not held.
  virtual void read_block(NodeIndex node, const BlockId& block_id,
                          Callback<ReadReply> callback) = 0;
  /// Required only for RunOptions::prunes_blocks.
  virtual void prune_blocks(NodeIndex, std::uint64_t /*below_height*/, Callback<Reply>) {
    throw_unsupported_request();
  }
  /// Answers 200, or 503 with the reason.
  virtual void probe_readiness(NodeIndex node, Callback<Reply> callback) = 0;
  /// Answers with the number of established links, or 0 if the node is killed first.
  virtual void count_peers(NodeIndex node, Callback<std::size_t> callback) = 0;
  /// The next two are required only with discovery. This one answers as count_peers does.
  virtual void list_peers(NodeIndex, Callback<std::vector<NodeIndex>>) {
    throw_unsupported_request();
  }
  /// Gives a killed node a new node ID.
  virtual void replace_node_key(NodeIndex) { throw_unsupported_request(); }
  virtual void read_statistics(NodeIndex node, Callback<NodeStatistics> callback) = 0;

  /// Required only for a run on several hosts.
  virtual ResultChannel* get_result_channel() { return nullptr; }
  virtual ResourceUsage get_resource_usage() = 0;
  /// The node is running or paused.
  virtual NodeUsage get_node_usage(NodeIndex) { return {}; }
  /// Returns the bytes that have left the node's downlink, including headers.
  virtual std::uint64_t get_received_bytes(NodeIndex node) {
    return get_network().get_node_counters(node).delivered_bytes;
  }
  /// Called once, after run_event_loop has returned.
  virtual HostMeasurements measure_host() { return {}; }

 private:
  static void throw_unsupported_request() {
    throw std::logic_error("this cluster does not support the request");
  }
};

}  // namespace blockrelay::testnet
