#include "index/log_page_builder.h"

namespace blockrelay {
namespace {

constexpr unsigned kDistanceShift = 32;

}  // namespace

LogPageBuilder::LogPageBuilder(const LogCursor& cursor, const LogCursor& end,
                               std::size_t max_entry_count,
                               const std::function<bool(const LogCursor&)>& is_in_log)
    : end_(end), max_entry_count_(max_entry_count) {
  const std::uint64_t distance =
      cursor.entry_count > end.entry_count ? cursor.entry_count >> kDistanceShift : 0;
  const std::uint64_t position = cursor.entry_count - (distance << kDistanceShift);
  const LogCursor digest_cursor{position + distance, cursor.digest};
  if (digest_cursor.entry_count > end.entry_count || !is_in_log(digest_cursor)) return;
  position_ = position;
  digest_cursor_ = digest_cursor;
}

bool LogPageBuilder::add_entry(const std::optional<BlockReference>& block,
                               const LogCursor& next_cursor) {
  if (block) {
    if (entries_.size() == max_entry_count_) return false;
    entries_.push_back(*block);
  } else if (end_.entry_count <= UINT32_MAX) {
    digest_cursor_ = end_;
  }
  position_ = next_cursor.entry_count;
  if (position_ > digest_cursor_.entry_count) digest_cursor_ = next_cursor;
  return true;
}

LogPage LogPageBuilder::take_page() {
  const std::uint64_t distance = digest_cursor_.entry_count - position_;
  return {std::move(entries_), {position_ + (distance << kDistanceShift), digest_cursor_.digest}};
}

}  // namespace blockrelay
