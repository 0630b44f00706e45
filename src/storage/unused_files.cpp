#include "storage/unused_files.h"

namespace blockrelay {

void UnusedFiles::remove_block(const BlockId& block_id) {
  const bool is_removed = try_storage_operation([&] { directory_.remove_block(block_id); });
  const std::lock_guard lock(mutex_);
  unrecorded_heights_.erase(block_id);
  if (!is_removed) failed_ids_.insert(block_id);
}

void UnusedFiles::retry_removals() {
  const std::lock_guard lock(mutex_);
  std::erase_if(failed_ids_, [&](const BlockId& block_id) {
    return try_storage_operation([&] { directory_.remove_block(block_id); });
  });
  // Reports the error.
  if (!failed_ids_.empty()) directory_.remove_block(*failed_ids_.begin());
}

Bytes UnusedFiles::serialize_failed_removals() {
  const std::lock_guard lock(mutex_);
  Bytes bytes;
  for (const BlockId& block_id : failed_ids_) WireWriter(bytes).write_bytes(block_id);
  return bytes;
}

void UnusedFiles::cancel_removal(const BlockId& block_id) {
  const std::lock_guard lock(mutex_);
  failed_ids_.erase(block_id);
  unrecorded_heights_.erase(block_id);
}

void UnusedFiles::add_unrecorded_file(const BlockReference& block) {
  const std::lock_guard lock(mutex_);
  unrecorded_heights_[block.block_id] = block.height;
}

std::size_t UnusedFiles::count_unrecorded_files() {
  const std::lock_guard lock(mutex_);
  return unrecorded_heights_.size();
}

void UnusedFiles::remove_unrecorded_files(std::uint64_t below_height) {
  std::unique_lock lock(mutex_);
  const std::map<BlockId, std::uint64_t> heights = unrecorded_heights_;
  lock.unlock();
  for (const auto& [block_id, height] : heights) {
    if (height < below_height) remove_block(block_id);
  }
}

}  // namespace blockrelay
