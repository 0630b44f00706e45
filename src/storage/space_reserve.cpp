#include "storage/space_reserve.h"

#include "index/block_store.h"

namespace blockrelay {

/// Covers the rewrite of the write-ahead log at start-up, a checkpoint and a few commits.
constexpr std::size_t kReserveBytes = 2 << 20;

void SpaceReserve::allocate_space() {
  const std::lock_guard lock(mutex_);
  if (is_allocated_) return;
  file_system_.open_file(path_, OpenMode::kReadWrite)->allocate_space(kReserveBytes);
  is_allocated_ = true;
}

void SpaceReserve::run_with_reserve(const std::function<void()>& operation) {
  try {
    operation();
  } catch (const StorageError&) {
    const std::lock_guard lock(mutex_);
    is_allocated_ = false;
    file_system_.remove_file(path_);
    operation();
  }
}

}  // namespace blockrelay
