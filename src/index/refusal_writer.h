// Saves the entries of the refused descendants of rejected blocks.
#pragma once

#include "base/action_queue.h"
#include "index/block_index.h"
#include "index/growth_limiter.h"
#include "index/store_client.h"

namespace blockrelay {

/// Held blocks have turned out to descend from a rejected one, so the store has garbage.
struct RejectedOrphans {};

/// Passes the blocks to BlockStore::add_refused_blocks in the order of the calls. Each waits until
/// its producer's GrowthLimit admits it.
class RefusalWriter : public ActionQueue<RejectedOrphans> {
 public:
  RefusalWriter(BlockIndex& index, StoreClient& store, GrowthLimiter& growth_limiter)
      : index_(index), store_(store), growth_limiter_(growth_limiter) {}

  void add_refused_block(TimePoint now, const PublicKey& producer_key, const RefusedBlock& refused);
  /// For the missing ancestor of a held block, which has paid for it. Does not wait.
  void add_refused_gap(TimePoint now, const RefusedBlock& refused);
  bool has_unsaved_gaps() const { return !gaps_.empty(); }
  /// Call periodically, for the blocks that a failure or a limit has delayed.
  void start_update(TimePoint now);
  /// If so, a saved cursor could hide those blocks from the next start.
  bool has_unsaved_blocks() const { return has_overflowed_ || !queue_.empty() || !batch_.empty(); }

 private:
  BlockIndex& index_;
  StoreClient& store_;
  GrowthLimiter& growth_limiter_;
  std::list<std::pair<PublicKey, RefusedBlock>> queue_;
  /// The charged blocks of the running or failed update.
  std::vector<RefusedBlock> batch_;
  std::vector<RefusedBlock> gaps_;
  bool is_update_running_ = false;
  /// Lasts until the next start, which then reads the dropped blocks in the peers' logs again.
  bool has_overflowed_ = false;
};

}  // namespace blockrelay
