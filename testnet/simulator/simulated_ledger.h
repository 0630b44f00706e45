// A ledger that drives simulated nodes, and checks their answers against its own record.
#pragma once

#include "testnet/simulator/recording_client.h"

namespace blockrelay::testnet {

/// The first height of the ledger's second producer key.
constexpr std::uint64_t kRotationHeight = 5;

/// What the ledger knows of a node since its last wipe.
struct LedgerNodeRecord {
  NodeStartOptions options;
  std::set<BlockId> held_ids;
  std::set<BlockId> delivered_ids;
  /// A lower bound of the tip's height.
  std::uint64_t delivered_height = 0;
  std::uint64_t confirmed_prune_height = 0;
  std::optional<BlockReference> confirmed_head;
  std::optional<BlockReference> confirmed_finalized;
  /// A decision without a reply may have taken effect or not.
  bool has_pending_decision = false;
  bool is_rotation_requested = false;
  bool is_rotation_pending = false;
  bool is_rotation_confirmed = false;
  std::vector<NodeEvent> events;
  std::string pool_epoch;
};

/// Methods advance virtual time until they are done, and throw std::runtime_error if a node fails a
/// check or a timeout passes.
class SimulatedLedger {
 public:
  using SendRequest = std::function<void(Cluster::Callback<Reply>)>;

  /// Starts the nodes. plan must outlive this object; its blocks are published in order.
  /// growth_limits is empty, or has a limit for each node.
  SimulatedLedger(const Plan& plan, const SimulationOptions& options,
                  const std::string& output_directory,
                  const std::vector<GrowthLimit>& growth_limits = {});
  /// Audits the nodes' memory, cuts their power, and ends the history with a read of every block.
  void finish_run();

  static void require_condition(bool condition, NodeIndex node, std::string_view problem);
  void wait_until(std::string_view description, const std::function<bool()>& condition,
                  Duration extra_timeout = {});
  void wait_for_delivery(const Block& block, Duration extra_timeout = {});
  /// For a change that causes no event.
  void wait_for_read_status(NodeIndex node, const Block& block, unsigned expected_status,
                            Duration extra_timeout = {});
  void advance_random_time(Duration max_duration);

  void start_node(NodeIndex node);
  /// Cuts the node's power, and checks what has survived.
  void restart_node(NodeIndex node);
  /// Also fills the pool again if pool_epoch shows that the node has lost it.
  EngineStatus check_state(NodeIndex node);
  /// Returns the HTTP status.
  unsigned read_block(NodeIndex node, const Block& block);
  void read_blocks(NodeIndex node, const std::string& reason);
  void probe_pool(NodeIndex node);
  /// Does not wait for the reply.
  void rotate_producers(NodeIndex node);

  /// Repeats the request if a power loss interrupts it. apply_to_record runs after the reply.
  void send_decision(
      NodeIndex node, const SendRequest& send_request, unsigned expected_status,
      const Cluster::Task& apply_to_record = [] {});
  void set_rejected(NodeIndex node, const BlockId& block_id, bool is_rejected,
                    unsigned expected_status = kStatusOk);
  void prune_blocks(NodeIndex node, std::uint64_t below_height, unsigned expected_status);

  /// Returns the node of the next publish_block call.
  NodeIndex get_next_producer() const { return plan_.blocks.at(published_ids_.size()).producer; }
  /// Fills the pools for the plan's next block, and signs it with the stream key of stream_node.
  /// is_faulty selects another producer, which is valid at every height.
  BlockPtr create_block(const BlockReference& parent, NodeIndex stream_node,
                        bool is_faulty = false);
  /// Waits until the next producer has delivered the parent, and until it has saved block.
  void publish_block(const BlockPtr& block);
  BlockReference get_tip() const { return {chain.size() - 1, chain.back()}; }

 private:
  void check_event(NodeIndex node, TimePoint, const NodeEvent& event);

  const Plan& plan_;
  Workload workload_;
  /// Indexed by BlockOrdinal. An import repeats an ID.
  std::vector<BlockId> published_ids_;
  std::map<BlockId, Header> headers_;
  /// The blocks whose transactions are in the ledger's pool.
  std::vector<WorkloadBlockPtr> pooled_blocks_;

 public:
  Random random;
  std::vector<LedgerNodeRecord> nodes;
  /// The blocks that the ledger has accepted, indexed by height.
  std::vector<BlockId> chain{compute_chain_id(kChainName)};
  SimulatedCluster cluster;
  RecordingClient client;
};

}  // namespace blockrelay::testnet
