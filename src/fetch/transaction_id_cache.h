// The transaction IDs of the blocks that a peer still lacks.
#pragma once

#include <list>

#include "block/block.h"

namespace blockrelay {

/// A peer that returns with its pool first requests short IDs, which would otherwise make the
/// server read and hash each block. The IDs are a seventh of a nominal block, and share its memory.
class TransactionIdCache {
 public:
  /// 27 nominal blocks, or 10 s of a chain of 89 MB/s.
  static constexpr std::size_t kMaxBytes = 128 << 20;
  static constexpr std::size_t kMaxBlockCount = 256;
  /// A chain that fills neither limit in this time is slow enough to be served from the disk.
  static constexpr Duration kLifetime = 30s;

  /// Evicts the oldest blocks beyond the limits.
  void add_block(TimePoint now, const Block& block) {
    const SharedArray<Hash>& ids = block.body.transaction_ids;
    entries_.push_back({block.block_id, block.header.height, now, ids.share_range(0, ids.size())});
    std::size_t id_count = 0;
    for (const Entry& entry : entries_) id_count += entry.ids.size();
    for (; id_count * sizeof(Hash) > kMaxBytes || entries_.size() > kMaxBlockCount;
         entries_.pop_front()) {
      id_count -= entries_.front().ids.size();
    }
  }

  /// Also removes the blocks that are older than kLifetime.
  void remove_blocks(TimePoint now, std::uint64_t max_height) {
    std::erase_if(entries_, [=](const Entry& entry) {
      return entry.height <= max_height || now - entry.add_time > kLifetime;
    });
  }

  /// Returns an empty span for an unknown block.
  std::span<const Hash> find_ids(const BlockId& block_id) const {
    const auto entry = std::ranges::find(entries_, block_id, &Entry::block_id);
    return entry == entries_.end() ? std::span<const Hash>() : entry->ids;
  }

 private:
  struct Entry {
    BlockId block_id{};
    std::uint64_t height = 0;
    TimePoint add_time;
    SharedArray<Hash> ids;
  };

  /// Oldest first.
  std::list<Entry> entries_;
};

}  // namespace blockrelay
