// The one copy of each block that all modelled nodes share.
#pragma once

#include <map>
#include <mutex>

#include "block/block.h"
#include "testnet/scenario/workload.h"

namespace blockrelay::testnet {

struct CatalogEntry {
  BlockPtr block;
  /// Has no list.
  WorkloadBlockPtr workload_block;
  /// References block.
  std::vector<ByteSpan> transactions;
  Hash list_sha256{};
  /// The result of get_equal_length_probability.
  double equal_length_probability = 0;
  /// Guards the two fields below.
  std::unique_ptr<std::mutex> cache_mutex = std::make_unique<std::mutex>();
  /// Which transactions a segment with this first ID, last ID and size contains.
  mutable std::map<std::tuple<Hash, Hash, std::size_t>, std::vector<bool>> segment_overlaps;
  /// A framed payload, whose prefixes stand for the block's transfers in the baseline protocols.
  /// Created on first use.
  mutable SharedBytes filler_payload;
};

/// The producer adds each block before it publishes it.
/// Thread safety: any thread may call any method.
class BlockCatalog {
 public:
  void add_entry(CatalogEntry entry) {
    const std::lock_guard lock(mutex_);
    // A repeated publish call has another body with the same ID.
    block_ids_[&entry.block->body] = entry.block->block_id;
    entries_.emplace(BlockId(entry.block->block_id), std::move(entry));
  }
  const CatalogEntry& get_entry(const BlockId& block_id) const {
    const std::lock_guard lock(mutex_);
    return entries_.at(block_id);
  }
  const CatalogEntry& get_entry(const BlockBody& body) const {
    const std::lock_guard lock(mutex_);
    return entries_.at(block_ids_.at(&body));
  }

 private:
  mutable std::mutex mutex_;
  std::map<BlockId, CatalogEntry> entries_;
  std::map<const BlockBody*, BlockId> block_ids_;
};

}  // namespace blockrelay::testnet
