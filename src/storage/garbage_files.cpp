#include "storage/garbage_files.h"

#include <utility>

namespace blockrelay {

void GarbageFiles::remove_block(const BlockId& block_id) {
  try {
    directory_.remove_block(block_id);
  } catch (const StorageError& error) {
    failed_ids_.insert(block_id);
    last_error_ = error.what();
  }
}

void GarbageFiles::retry_removals() {
  for (const BlockId& block_id : std::exchange(failed_ids_, {})) remove_block(block_id);
  if (!failed_ids_.empty()) throw StorageError(last_error_);
}

void GarbageFiles::cancel_obsolete_removals(IndexReader& reader) {
  for (const BlockId& block_id : std::exchange(failed_ids_, {})) {
    const std::optional<StoredBlock> entry = reader.find_entry(block_id);
    if (entry && (entry->availability == Availability::kPruned ||
                  entry->availability == Availability::kRejected)) {
      failed_ids_.insert(block_id);
    }
  }
}

}  // namespace blockrelay
