// The pool misses of a draft's parts and deltas, for modelled nodes.
#pragma once

#include <set>
#include <unordered_map>

#include "block/block.h"
#include "testnet/scenario/workload.h"

namespace blockrelay::testnet {

/// Remembers where in the workload each transaction that one producer was given comes from.
class DraftModel {
 public:
  /// body has the transactions of block at indexes, or all of them if indexes is empty.
  void add_transactions(const WorkloadBlockPtr& block, const BlockBody& body,
                        std::span<const std::uint32_t> indexes = {});
  /// Returns a block without a list, for which Workload::get_missing_indexes gives the misses of
  /// object. No pool has the transactions from its first unknown one on: a delta's descriptor.
  WorkloadBlockPtr describe_object(const BlockBody& object) const;

 private:
  struct Origin {
    const WorkloadBlock* block = nullptr;
    std::size_t index = 0;
  };

  std::set<WorkloadBlockPtr> blocks_;
  /// Keyed by the first 8 bytes of the transaction's ID.
  std::unordered_map<std::uint64_t, Origin> origins_;
};

}  // namespace blockrelay::testnet
