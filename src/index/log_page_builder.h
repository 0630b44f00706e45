// The cursor rules of BlockStore::read_log. Every BlockStore uses them.
#pragma once

#include <functional>

#include "index/block_store.h"

namespace blockrelay {

/// A decision that deletes side blocks appends an entry to the log. A cursor that has skipped an
/// entry must commit to that later one too, because a log that is restored from before the decision
/// has the skipped block. Until it reaches the log's end, such a cursor therefore has the digest of
/// the end, and the distance to the end in the upper 32 bits of entry_count.
class LogPageBuilder {
 public:
  /// is_in_log is called only with a position up to end.
  LogPageBuilder(const LogCursor& cursor, const LogCursor& end, std::size_t max_entry_count,
                 const std::function<bool(const LogCursor&)>& is_in_log);

  /// Returns the number of log entries that precede the next one to add.
  std::uint64_t get_position() const { return position_; }
  /// block is empty unless it is kStored. Returns false, and adds nothing, if the page is full.
  bool add_entry(const std::optional<BlockReference>& block, const LogCursor& next_cursor);
  LogPage take_page();

 private:
  const LogCursor end_;
  const std::size_t max_entry_count_;
  std::uint64_t position_ = 0;
  /// The position whose digest the page's cursor has. Never before position_.
  LogCursor digest_cursor_;
  std::vector<BlockReference> entries_;
};

}  // namespace blockrelay
