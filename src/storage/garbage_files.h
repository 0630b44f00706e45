// The removal of block files that the index no longer has.
#pragma once

#include <set>

#include "storage/block_directory.h"
#include "storage/index_reader.h"

namespace blockrelay {

/// A file that cannot be removed delays no other file, and is tried again later. After a crash,
/// start-up finds the remaining files.
/// Thread safety: one caller at a time, and no undo may run concurrently.
class GarbageFiles {
 public:
  explicit GarbageFiles(BlockDirectory& directory) : directory_(directory) {}

  /// Leaves a failure to retry_removals.
  void remove_block(const BlockId& block_id);
  /// Tries every failed removal again, and throws StorageError if a file remains.
  void retry_removals();
  void cancel_removal(const BlockId& block_id) { failed_ids_.erase(block_id); }
  /// Cancels the failed removals of the blocks that are neither pruned nor rejected, because they
  /// may be saved again. If it throws, it has cancelled others too.
  void cancel_obsolete_removals(IndexReader& reader);

 private:
  BlockDirectory& directory_;
  std::set<BlockId> failed_ids_;
  std::string last_error_;
};

}  // namespace blockrelay
