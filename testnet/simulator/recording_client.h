// A ledger's requests to simulated nodes, each of which is written to a history.
#pragma once

#include "testnet/report/history.h"
#include "testnet/simulator/simulated_cluster.h"

namespace blockrelay::testnet {

/// Combines GET /v1/status and GET /v1/producers.
struct StateReply : Reply {
  EngineStatus engine;
  std::vector<Producer> producers;
  std::string pool_epoch;
};

/// Requests follow the contract of Cluster, and a callback runs after its reply has been recorded.
/// The cluster must have Fidelity::kReal.
class RecordingClient {
 public:
  template <typename Result>
  using Callback = Cluster::Callback<Result>;

  /// Writes nothing if output_directory is empty. plan and cluster must outlive this object.
  RecordingClient(const Plan& plan, SimulatedCluster& cluster, const std::string& output_directory);

  History& get_history() { return history_; }
  bool has_pending_writes() const { return pending_write_count_ > 0; }

  /// Starts a fault of kind kKill or kWipe, which the next start_node ends.
  void stop_node(NodeIndex node, FaultKind kind);
  /// Returns the function that heals the partition.
  [[nodiscard]] Cluster::Task start_partition(std::vector<NodeIndex> nodes);
  /// options must be those of the node's configuration.
  void start_node(NodeIndex node, const NodeStartOptions& options, Cluster::Task handle_start);
  void subscribe_to_events(NodeIndex node, const EventSubscription& subscription);
  /// Publishes a ledger-signed block at the plan's producer for ordinal.
  void publish_block(BlockOrdinal ordinal, const BlockPtr& block, Callback<Reply> callback);
  void read_block(NodeIndex node, BlockOrdinal ordinal, std::string reason,
                  Callback<Reply> callback);
  void read_state(NodeIndex node, Callback<StateReply> callback);
  void prune_blocks(NodeIndex node, std::uint64_t below_height, Callback<Reply> callback);
  void undo_prune(NodeIndex node, std::uint64_t from_height, Callback<Reply> callback);
  void set_head(NodeIndex node, const BlockId& head_id, const std::optional<BlockId>& finalized_id,
                Callback<Reply> callback);
  /// Rejects the block, or undoes that.
  void set_rejected(NodeIndex node, const BlockId& block_id, bool is_rejected,
                    Callback<Reply> callback);
  void set_producers(NodeIndex node, const std::vector<Producer>& producers,
                     Callback<Reply> callback);
  void add_transaction(NodeIndex node, const Bytes& transaction, Callback<Reply> callback);
  void remove_transaction(NodeIndex node, const Bytes& transaction, Callback<Reply> callback);

 private:
  /// Serves as the engine's WriteCallback and DecisionCallback.
  struct WriteResponder {
    void operator()(TimePoint now, const std::string& storage_error) const;
    void operator()(TimePoint now, const DecisionResult& result) const;

    Responder<Reply> responder;
  };
  using StartWrite = std::function<void(Engine&, TimePoint now, const WriteResponder&)>;
  using RecordReply = std::function<void(const History::Request&, const Reply&)>;

  /// The node replies when the write that start_write begins is durable or has failed.
  void send_write_request(NodeIndex node, const StartWrite& start_write,
                          const RecordReply& record_reply, Callback<Reply> callback);

  const Plan& plan_;
  SimulatedCluster& cluster_;
  std::string output_directory_;
  RunRecord record_;
  History history_;
  std::vector<PlannedFault> faults_;
  /// Maps each stopped node to its element of faults_.
  std::map<NodeIndex, std::size_t> fault_indexes_;
  std::size_t pending_write_count_ = 0;
  std::size_t next_subscription_id_ = 0;
};

}  // namespace blockrelay::testnet
