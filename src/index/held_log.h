// The latest of this node's blocks, in the order in which they became held.
#pragma once

#include <deque>

#include "index/block_store.h"

namespace blockrelay {

/// Returns the cursor after the entry for block_id, which follows cursor.
LogCursor advance_log_cursor(const LogCursor& cursor, const BlockId& block_id);

/// The tail of the store's held log, from which peers that are up to date are served.
class HeldLog {
 public:
  HeldLog(const LogCursor& end, std::size_t capacity) : capacity_(capacity), end_(end) {}

  /// Evicts the oldest entry beyond the capacity.
  void append_block(const BlockReference& block);
  /// As BlockStore::read_log. Returns nothing unless cursor is a position in the tail.
  std::optional<LogPage> read_entries(const LogCursor& cursor, std::size_t max_entry_count,
                                      std::uint64_t prune_height) const;
  const LogCursor& get_end() const { return end_; }

 private:
  struct Entry {
    std::uint64_t preceding_digest = 0;
    BlockReference block;
  };

  /// Returns the position before entries_[index].
  LogCursor get_cursor(std::size_t index) const;

  std::size_t capacity_;
  LogCursor end_;
  std::deque<Entry> entries_;
};

}  // namespace blockrelay
