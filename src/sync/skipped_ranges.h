// The parts of one peer's held log that must be read again.
#pragma once

#include <map>
#include <optional>

#include "index/block_store.h"

namespace blockrelay {

struct LogPosition {
  /// Orders the positions of one link. It is the lower 32 bits of cursor.entry_count, whose others
  /// are the server's own, but 0 for the first cursor, which the peer may not recognise.
  std::uint64_t offset = 0;
  LogCursor cursor;

  bool operator<(const LogPosition& other) const { return offset < other.offset; }
};

/// The entries from begin up to end_offset.
struct LogRange {
  LogPosition begin;
  std::uint64_t end_offset = 0;
};

/// For each producer, one range that contains all of its skipped entries.
class SkippedRanges {
 public:
  /// Entries without a header have no known producer, and count as those of one producer.
  using Producer = std::optional<PublicKey>;

  const std::map<Producer, LogRange>& get_ranges() const { return ranges_; }

  /// An entry of producer in page has been skipped.
  void add_page(const Producer& producer, const LogRange& page) {
    LogRange& range = ranges_.emplace(producer, page).first->second;
    range = {std::min(range.begin, page.begin), std::max(range.end_offset, page.end_offset)};
  }

  /// The entries from begin to end have been read. end is lower if the peer's log has restarted.
  void remove_page(const LogPosition& begin, const LogPosition& end, bool is_log_end) {
    for (auto entry = ranges_.begin(); entry != ranges_.end();) {
      LogRange& range = entry->second;
      const bool is_read =
          range.begin.offset == begin.offset || (begin < range.begin && range.begin < end);
      if (is_read) range.begin = end;
      const bool is_empty = is_read && (is_log_end || end.offset >= range.end_offset);
      entry = is_empty ? ranges_.erase(entry) : std::next(entry);
    }
  }

 private:
  std::map<Producer, LogRange> ranges_;
};

}  // namespace blockrelay
