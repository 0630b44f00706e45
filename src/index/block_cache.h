// The most recently verified blocks, which peers fetch and competing blocks are matched against.
#pragma once

#include <map>

#include "base/jobs.h"
#include "index/block_index.h"
#include "pool/pool_snapshot.h"

namespace blockrelay {

/// Keeps the latest two blocks, and further ones while they are small. Evicted blocks are released
/// in a job, because unmapping 32 MB takes milliseconds.
class BlockCache {
 public:
  /// index must outlive this object.
  BlockCache(JobRunner& job_runner, const BlockIndex& index)
      : job_runner_(job_runner), index_(index) {}

  void add_block(const BlockPtr& block);
  void remove_block(const BlockId& block_id);
  /// Evicts the ancestor whose memory the assembly of header's block then reuses.
  void evict_ancestor(const Header& header);
  /// The same for this node's child of parent_id. Returns the evicted block or null, which the
  /// caller releases on another thread.
  BlockPtr take_ancestor(const BlockId& parent_id);
  /// Call when a block above kMaxWholeListBytes starts at height. Evicts the lower held blocks of
  /// that size, so that a node keeps one of them in memory instead of two.
  void evict_large_blocks(std::uint64_t height);
  /// Call periodically. Evicts a held block with a ScatteredList after 10 s, because the pool
  /// cannot free the transactions that the ledger has removed while a block refers to them.
  void expire_scattered_blocks(TimePoint now);
  BlockPtr find_block(const BlockId& block_id) const;
  std::size_t get_block_count() const { return blocks_.size(); }
  /// Appends the blocks that can share transactions with header's block. Its ancestors cannot, and
  /// hashing their IDs would delay every match.
  void append_competitors(const Header& header, PoolSnapshot& snapshot) const;
  void append_blocks(std::uint64_t min_height, PoolSnapshot& snapshot) const;

 private:
  bool is_large_and_held(const Block& block) const;
  BlockPtr take_grandparent(const BlockId& parent_id, std::size_t list_bytes);
  BlockPtr take_block(std::vector<BlockPtr>::iterator position);
  void release_in_job(BlockPtr block);

  JobRunner& job_runner_;
  const BlockIndex& index_;
  /// Oldest first.
  std::vector<BlockPtr> blocks_;
  std::size_t cached_bytes_ = 0;
  std::map<BlockId, TimePoint> expiry_times_;
};

}  // namespace blockrelay
