// The block files that the index does not have.
#pragma once

#include "index/block_store.h"
#include "storage/block_directory.h"

namespace blockrelay {

/// A file that cannot be removed delays no other file, and is tried again later.
/// An unrecorded file, which startup has found, may be the only copy of a block that was held
/// under a newer log. It stays until its block is saved again, or a new prune covers it. Thread
/// safety: all functions may run concurrently.
class UnusedFiles {
 public:
  explicit UnusedFiles(BlockDirectory& directory) : directory_(directory) {}

  /// Must not overlap a save of the block. Leaves a failure to retry_removals.
  void remove_block(const BlockId& block_id);
  /// Tries every failed removal again, and throws StorageError if a file remains.
  void retry_removals();
  /// Returns the concatenated IDs.
  Bytes serialize_failed_removals();
  /// Must precede each write of the block's file.
  void cancel_removal(const BlockId& block_id);

  void add_unrecorded_file(const BlockReference& block);
  std::size_t count_unrecorded_files();
  void remove_unrecorded_files(std::uint64_t below_height);

 private:
  BlockDirectory& directory_;
  /// Held during a retry, but no other removal, so that a save does not wait for a prune.
  std::mutex mutex_;
  std::set<BlockId> failed_ids_;
  std::map<BlockId, std::uint64_t> unrecorded_heights_;
};

}  // namespace blockrelay
