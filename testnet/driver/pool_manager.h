// Maintains each node's pool as its ledger would.
#pragma once

#include "testnet/driver/run_context.h"

namespace blockrelay::testnet {

/// A pool receives the unrelated transactions once per process, and a block's transactions between
/// that block's release and its publish call. It loses them in the first update after delivery.
/// With resends_pool, a restarted node also receives the published blocks that it had not removed.
class PoolManager {
 public:
  explicit PoolManager(RunContext& context);

  /// Releases the blocks of the first round_count rounds, and updates every running node's pool.
  void release_rounds(std::size_t round_count);
  /// Returns whether every running node's pool has the transactions of a released round.
  bool has_filled_round(std::size_t round) const;
  /// Returns whether node's current process has been given the transactions of block.
  bool has_block(NodeIndex node, BlockOrdinal block) const;
  /// Records the bytes that each pool lacks, and returns the block's transactions.
  WorkloadBlockPtr prepare_publication(BlockOrdinal block);

  /// The node's pool is empty.
  void handle_node_start(NodeIndex node);
  /// Sends whatever the pool lacks, unless the node is not running or an update is pending.
  void update_pool(NodeIndex node);

  /// Sends the scenario's pool_insertions_per_s from now until stop_insertions.
  void start_insertions();
  void stop_insertions() { is_inserting_ = false; }

 private:
  struct Pool {
    bool has_unrelated_list = false;
    bool is_updating = false;
    /// From a restart until the pool has every released block. It takes one block per update, and
    /// delays no publish call.
    bool is_resending = false;
    /// Every lower ordinal has been added, or was published before it could be.
    BlockOrdinal next_block = 0;
    /// Added and not yet removed.
    std::vector<BlockOrdinal> blocks;
  };

  /// Returns the block, followed by the unused block that enters and leaves the pools with it, if
  /// any.
  const std::vector<WorkloadBlockPtr>& retain_block(BlockOrdinal block);
  void send_update(NodeIndex node, const std::vector<BlockOrdinal>& added_blocks,
                   const std::vector<BlockOrdinal>& removed_blocks);
  /// Returns false if the reply belongs to a killed process. The run fails if it is an error.
  bool check_reply(NodeIndex node, std::size_t kill_count, const Reply& reply) const;
  void send_insertions(std::size_t batch_index, TimePoint time);
  void insert_list(NodeIndex node, const SharedBytes& list);

  RunContext& context_;
  std::vector<Pool> pools_;
  /// Keeps the workload from generating a block once per node.
  std::map<BlockOrdinal, std::vector<WorkloadBlockPtr>> retained_blocks_;
  BlockOrdinal released_block_count_ = 0;
  bool is_inserting_ = false;
  /// One request at a time, because each one to a paused node would hold a connection.
  struct InsertionQueue {
    Bytes list;
    bool has_request = false;
  };
  /// Keyed by node and kill count.
  std::map<std::pair<NodeIndex, std::size_t>, InsertionQueue> insertion_queues_;
};

}  // namespace blockrelay::testnet
