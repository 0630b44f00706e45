// The bodies of the harness's pool and publish requests, with or without handles.
#pragma once

#include <atomic>
#include <mutex>

#include "testnet/driver/cluster.h"

namespace blockrelay::testnet {

/// With publish_format = "handles", each node's handles count up in the order of its insertions, in
/// one range per block. Thread safety: all methods may be called concurrently.
class PoolEncoder {
 public:
  /// The arguments must outlive this object.
  PoolEncoder(const Plan& plan, const Workload& workload) : plan_(plan), workload_(workload) {}

  bool uses_handles() const {
    return plan_.scenario.workload.publish_format == PublishFormat::kHandles;
  }
  /// Returns blocks with the one that node publishes last: a transaction that competitors share
  /// keeps only its latest handle.
  std::vector<WorkloadBlockPtr> order_added_blocks(std::vector<WorkloadBlockPtr> blocks,
                                                   NodeIndex node) const;

  SharedBytes encode_addition(const WorkloadBlock& block, NodeIndex node);
  /// list has transactions that no block contains.
  SharedBytes encode_insertion(const SharedBytes& list);
  SharedBytes encode_removal(const WorkloadBlock& block);
  /// If request.uses_handles, encode_addition must have been called for the block's producer.
  SharedBytes encode_publication(const PublishRequest& request);

 private:
  bool is_producer(const WorkloadBlock& block, NodeIndex node) const {
    return block.ordinal < plan_.blocks.size() && plan_.blocks[block.ordinal].producer == node;
  }

  const Plan& plan_;
  const Workload& workload_;
  std::atomic<std::uint64_t> next_insertion_handle_ = std::uint64_t{1} << 63;
  std::mutex mutex_;
  /// Every node is sent the same removals, so those of the latest blocks are kept.
  std::map<BlockOrdinal, SharedBytes> removals_;
  /// For each transaction of an unpublished block, its handle at the producer or 0.
  std::map<BlockOrdinal, std::vector<std::uint64_t>> producer_handles_;
};

}  // namespace blockrelay::testnet
