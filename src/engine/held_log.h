// This node's blocks in the order in which they became held.
#pragma once

#include "engine/sync_messages.h"

namespace blockrelay {

/// Derived from the store's kHeld events, so it needs no storage of its own. Pruning removes
/// entries but keeps every cursor valid.
class HeldLog {
 public:
  explicit HeldLog(const StoredState& state);

  void append_block(const BlockReference& block);
  void prune_blocks(std::uint64_t below_height);

  /// Returns the unpruned entries after cursor, or after the start if cursor is not in this log.
  LogEntriesMessage read_entries(const LogCursor& cursor, std::size_t max_entry_count) const;
  LogCursor get_end() const { return get_cursor(digests_.size() - 1); }

 private:
  struct Entry {
    std::uint64_t index = 0;
    BlockReference block;
  };

  LogCursor get_cursor(std::uint64_t entry_count) const {
    return {entry_count, digests_[entry_count]};
  }

  /// digests_[n] covers the first n entries.
  std::vector<std::uint64_t> digests_{0};
  std::vector<Entry> unpruned_entries_;
};

}  // namespace blockrelay
