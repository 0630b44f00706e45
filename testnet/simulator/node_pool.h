// A simulated node's transaction pool, and the block reconstruction that reads it.
#pragma once

#include "compact/block_assembly.h"
#include "pool/transaction_pool.h"
#include "testnet/baselines/baseline_codec.h"
#include "testnet/driver/cluster.h"
#include "testnet/simulator/block_catalog.h"
#include "testnet/simulator/log_backlog.h"

namespace blockrelay::testnet {

/// Must outlive the objects that it creates.
class NodePool {
 public:
  virtual ~NodePool() = default;

  virtual void apply_update(const PoolUpdate& update) = 0;
  virtual PoolSnapshot get_snapshot() const = 0;
  /// Returns nullptr if the pool is modelled.
  virtual TransactionPool* get_transaction_pool() { return nullptr; }
  /// Returns nullptr if the pool is real.
  virtual LogBacklog* get_log_backlog() { return nullptr; }
  /// For a modelled pool, returns the share of body's list that the log lacks.
  virtual double find_unlogged_share(const BlockBody& /*body*/) const { return 1; }
  virtual std::unique_ptr<BlockAssembly> create_assembly(const SignedHeader& header,
                                                         AssemblyContext context) = 0;
  virtual std::shared_ptr<BaselineCodec> create_baseline_codec() = 0;
};

/// Uses the real pool, matching and decoding.
std::unique_ptr<NodePool> create_real_pool(const Workload& workload, NodeIndex node);
/// Stores no transactions: it derives each block's misses from workload.
std::unique_ptr<NodePool> create_modelled_pool(const Workload& workload, NodeIndex node,
                                               BlockCatalog& catalog);

}  // namespace blockrelay::testnet
