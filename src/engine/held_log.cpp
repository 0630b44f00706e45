#include "engine/held_log.h"

#include <algorithm>

namespace blockrelay {

HeldLog::HeldLog(const StoredState& state) {
  for (const StoredBlock& block : state.blocks) append_block({block.height, block.block_id});
  prune_blocks(state.prune_height);
}

void HeldLog::append_block(const BlockReference& block) {
  unpruned_entries_.push_back({digests_.size() - 1, block});
  const auto previous_digest = std::bit_cast<std::array<std::uint8_t, 8>>(digests_.back());
  const Hash hash = compute_sha256({previous_digest, block.block_id});
  digests_.push_back(WireReader(hash).read_integer<std::uint64_t>("digest"));
}

void HeldLog::prune_blocks(std::uint64_t below_height) {
  std::erase_if(unpruned_entries_,
                [&](const Entry& entry) { return entry.block.height < below_height; });
}

LogEntriesMessage HeldLog::read_entries(const LogCursor& cursor,
                                        std::size_t max_entry_count) const {
  const bool is_known =
      cursor.entry_count < digests_.size() && get_cursor(cursor.entry_count) == cursor;
  const std::uint64_t first_index = is_known ? cursor.entry_count : 0;
  auto entry = std::partition_point(unpruned_entries_.begin(), unpruned_entries_.end(),
                                    [&](const Entry& other) { return other.index < first_index; });
  LogEntriesMessage page;
  for (; entry != unpruned_entries_.end() && page.entries.size() < max_entry_count; ++entry) {
    page.entries.push_back(entry->block);
  }
  page.is_log_end = entry == unpruned_entries_.end();
  page.cursor = page.is_log_end ? get_end() : get_cursor(entry->index);
  return page;
}

}  // namespace blockrelay
