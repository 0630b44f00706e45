// Where and when the recent blocks came from, for the operator.
#pragma once

#include <deque>
#include <map>

#include "diagnostics/engine_observer.h"

namespace blockrelay {

/// Forgets the oldest entries, which costs only those blocks' diagnostics.
class ProvenanceTable {
 public:
  /// Keeps the block's first provenance that has an age, or else its first one.
  void add_block(const BlockId& block_id, const BlockProvenance& provenance) {
    constexpr std::size_t kMaxEntryCount = 256;  // A whole download window.
    const auto [entry, is_new] = entries_.emplace(block_id, provenance);
    if (provenance.age && !entry->second.age) entry->second = provenance;
    if (is_new) insertion_order_.push_back(block_id);
    if (insertion_order_.size() <= kMaxEntryCount) return;
    entries_.erase(insertion_order_.front());
    insertion_order_.pop_front();
  }

  /// The result is empty for an unknown block.
  BlockProvenance get_provenance(const BlockId& block_id) const {
    const auto entry = entries_.find(block_id);
    return entry == entries_.end() ? BlockProvenance() : entry->second;
  }

 private:
  std::map<BlockId, BlockProvenance> entries_;
  std::deque<BlockId> insertion_order_;
};

}  // namespace blockrelay
