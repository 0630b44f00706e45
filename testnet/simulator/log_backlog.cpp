#include "testnet/simulator/log_backlog.h"

#include <algorithm>

namespace blockrelay::testnet {

void LogBacklog::add_insertion(std::optional<BlockOrdinal> block, std::size_t byte_count) {
  if (byte_count == 0) return;
  added_bytes_ += byte_count;
  if (block || insertions_.empty() || insertions_.back().block) insertions_.push_back({block});
  insertions_.back().byte_count += byte_count;
}

void LogBacklog::remove_block(BlockOrdinal block) {
  std::erase_if(insertions_, [&](const Insertion& entry) { return entry.block == block; });
}

std::size_t LogBacklog::log_bytes(std::size_t max_bytes) {
  std::size_t total_bytes = 0;
  for (Insertion& entry : insertions_) {
    const std::size_t byte_count =
        std::min(max_bytes - total_bytes, entry.byte_count - entry.logged_bytes);
    entry.logged_bytes += byte_count;
    total_bytes += byte_count;
  }
  return total_bytes;
}

void LogBacklog::clear_log() {
  for (Insertion& entry : insertions_) entry.logged_bytes = 0;
}

std::size_t LogBacklog::count_unlogged_bytes() const {
  std::size_t byte_count = 0;
  for (const Insertion& entry : insertions_) byte_count += entry.byte_count - entry.logged_bytes;
  return byte_count;
}

double LogBacklog::find_logged_share(BlockOrdinal block) const {
  const auto entry = std::ranges::find(insertions_, std::optional(block), &Insertion::block);
  return entry == insertions_.end() ? 0
                                    : static_cast<double>(entry->logged_bytes) / entry->byte_count;
}

}  // namespace blockrelay::testnet
