// The transactions of blocks and pools, as pure functions of a plan.
#pragma once

#include <memory>
#include <mutex>

#include "base/bytes.h"
#include "testnet/scenario/plan.h"

namespace blockrelay::testnet {

/// A transaction list with the position of each transaction.
struct IndexedTransactions {
  Bytes list;
  /// The offset of each transaction's length prefix, followed by the size of list.
  std::vector<std::uint32_t> offsets{0};

  std::size_t get_count() const { return offsets.size() - 1; }
  /// Returns the length prefix and the transaction.
  ByteSpan get_entry(std::size_t index) const {
    return {list.data() + offsets[index], list.data() + offsets[index + 1]};
  }
  ByteSpan get_transaction(std::size_t index) const {
    return get_entry(index).subspan(sizeof(std::uint32_t));
  }
  Bytes build_list(std::span<const std::uint32_t> indexes) const;
};

struct WorkloadBlock : IndexedTransactions {
  BlockOrdinal ordinal = 0;
  /// One random value per transaction, from which its misses follow. A transaction has the same
  /// key in every competitor that contains it.
  std::vector<std::uint64_t> keys;
  /// With draft_lead_s, all indexes in the order in which the producer selects them. It appends the
  /// first drafted_count to its draft.
  std::vector<std::uint32_t> selection_order;
  std::size_t drafted_count = 0;
  /// Marks the other transactions, of which other pools lack half. May be empty.
  std::vector<bool> is_recent;
};

using WorkloadBlockPtr = std::shared_ptr<const WorkloadBlock>;

/// Thread safety: all methods may be called concurrently.
class Workload {
 public:
  /// plan must outlive this object. Throws InputError if transactions_file is invalid.
  explicit Workload(const Plan& plan);

  /// Generates the block, unless a caller still holds an earlier result.
  WorkloadBlockPtr get_block(BlockOrdinal ordinal) const;

  /// Returns, in ascending order, the transactions that node's filled pool lacks. Costs one integer
  /// hash per transaction. A transaction without a key is in no pool.
  std::vector<std::uint32_t> get_missing_indexes(const WorkloadBlock& block, NodeIndex node) const;
  /// Returns all other transactions, in an order that is random for each node.
  std::vector<std::uint32_t> list_pool_indexes(const WorkloadBlock& block, NodeIndex node) const;
  Bytes build_pool_list(const WorkloadBlock& block, NodeIndex node) const;

  /// The transactions of pool_extra_factor, which every pool has and no block contains.
  std::size_t count_unrelated_transactions() const;
  std::size_t count_unrelated_bytes() const {
    return plan_.scenario.workload.pool_extra_factor * block_bytes_;
  }
  /// Returns them in lists of at most a block's size, which the first call generates.
  const std::vector<SharedBytes>& get_unrelated_lists() const;
  /// Returns a list of further unrelated transactions, which differ for each batch_index.
  Bytes build_insertion_list(std::size_t batch_index, std::size_t transaction_count) const;

 private:
  WorkloadBlock generate_block(BlockOrdinal ordinal) const;
  void select_drafted_transactions(WorkloadBlock& block, const PlannedRound& round) const;
  Bytes build_random_list(std::uint64_t seed, std::size_t transaction_count) const;

  const Plan& plan_;
  /// The scaled contents of transactions_file, if the scenario has one.
  std::optional<IndexedTransactions> file_transactions_;
  std::size_t transaction_count_ = 0;
  std::size_t block_bytes_ = 0;
  mutable std::once_flag unrelated_flag_;
  mutable std::vector<SharedBytes> unrelated_lists_;
  mutable std::mutex mutex_;
  mutable std::vector<std::weak_ptr<const WorkloadBlock>> cached_blocks_;
};

}  // namespace blockrelay::testnet
