#include "index/held_log.h"

namespace blockrelay {

LogCursor advance_log_cursor(const LogCursor& cursor, const BlockId& block_id) {
  const auto previous_digest = std::bit_cast<std::array<std::uint8_t, 8>>(cursor.digest);
  const Hash hash = compute_sha256({previous_digest, block_id});
  return {cursor.entry_count + 1, WireReader(hash).read_integer<std::uint64_t>("digest")};
}

void HeldLog::append_block(const BlockReference& block) {
  entries_.push_back({end_.digest, block});
  end_ = advance_log_cursor(end_, block.block_id);
  if (entries_.size() > capacity_) entries_.pop_front();
}

std::optional<LogPage> HeldLog::read_entries(const LogCursor& cursor, std::size_t max_entry_count,
                                             std::uint64_t prune_height) const {
  // A cursor before the tail wraps around to a large index.
  std::uint64_t index = cursor.entry_count - get_cursor(0).entry_count;
  if (index > entries_.size() || get_cursor(index) != cursor) return std::nullopt;
  LogPage page;
  for (; index < entries_.size(); ++index) {
    if (entries_[index].block.height < prune_height) continue;
    if (page.entries.size() == max_entry_count) break;
    page.entries.push_back(entries_[index].block);
  }
  page.cursor = get_cursor(index);
  return page;
}

LogCursor HeldLog::get_cursor(std::size_t index) const {
  if (index == entries_.size()) return end_;
  return {end_.entry_count - entries_.size() + index, entries_[index].preceding_digest};
}

}  // namespace blockrelay
