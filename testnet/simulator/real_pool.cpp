#include "block/merkle.h"
#include "block/transaction_list.h"
#include "pool/transaction_pool.h"
#include "testnet/simulator/node_pool.h"

namespace blockrelay::testnet {
namespace {

/// The default of --max-pool-bytes.
constexpr std::size_t kSimulatedPoolBytes = std::size_t{1} << 30;

class RealPool final : public NodePool {
 public:
  RealPool(const Workload& workload, NodeIndex node) : workload_(workload), node_(node) {}

  void apply_update(const PoolUpdate& update) override {
    for (const WorkloadBlockPtr& block : update.removed_blocks) {
      std::vector<Hash> ids(block->get_count());
      compute_transaction_ids(parse_transaction_list(block->list), ids);
      pool_.remove_transactions(ids);
    }
    if (update.adds_unrelated_lists) {
      for (const SharedBytes& list : workload_.get_unrelated_lists())
        pool_.add_transactions(list.bytes);
    }
    pool_.add_transactions(update.inserted_list.bytes);
    for (const WorkloadBlockPtr& block : update.added_blocks) {
      pool_.add_transactions(workload_.build_pool_list(*block, node_));
    }
  }

  PoolSnapshot get_snapshot() const override { return pool_.get_snapshot(); }
  TransactionPool* get_transaction_pool() override { return &pool_; }

  std::unique_ptr<BlockAssembly> create_assembly(const SignedHeader& header,
                                                 AssemblyContext context) override {
    return create_block_assembly(header, std::move(context));
  }

  std::shared_ptr<BaselineCodec> create_baseline_codec() override {
    return create_pool_codec([this] { return get_snapshot(); });
  }

 private:
  const Workload& workload_;
  NodeIndex node_;
  TransactionPool pool_{kSimulatedPoolBytes};
};

}  // namespace

std::unique_ptr<NodePool> create_real_pool(const Workload& workload, NodeIndex node) {
  return std::make_unique<RealPool>(workload, node);
}

}  // namespace blockrelay::testnet
