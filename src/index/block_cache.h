// The most recently verified blocks, which peers fetch and competing blocks are matched against.
#pragma once

#include "base/jobs.h"
#include "pool/pool_snapshot.h"

namespace blockrelay {

/// Keeps the latest two blocks, and further ones while they are small. Evicted blocks are released
/// in a job, because unmapping 32 MB takes milliseconds.
class BlockCache {
 public:
  explicit BlockCache(JobRunner& job_runner) : job_runner_(job_runner) {}

  void add_block(const BlockPtr& block);
  void remove_block(const BlockId& block_id);
  /// Evicts a large grandparent of header's block, whose assembly then reuses its memory.
  void evict_grandparent(const Header& header);
  /// The same for a child of parent_id with at least list_bytes. Returns the evicted block or null,
  /// which the caller releases on another thread.
  BlockPtr take_grandparent(const BlockId& parent_id, std::size_t list_bytes = 0);
  BlockPtr find_block(const BlockId& block_id) const;
  std::size_t get_block_count() const { return blocks_.size(); }
  /// Appends the blocks that can share transactions with header's block. Its ancestors cannot, and
  /// hashing their IDs would delay every match.
  void append_competitors(const Header& header, PoolSnapshot& snapshot) const;

 private:
  BlockPtr take_block(std::vector<BlockPtr>::iterator position);
  void release_in_job(BlockPtr block);

  JobRunner& job_runner_;
  /// Oldest first.
  std::vector<BlockPtr> blocks_;
  std::size_t cached_bytes_ = 0;
};

}  // namespace blockrelay
