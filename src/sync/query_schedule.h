// When to ask one peer about the blocks that the node lacks.
#pragma once

#include <set>

#include "base/clock.h"
#include "index/block_store.h"

namespace blockrelay {

/// A shorter interval obtains a skipped or missing block sooner, and costs more messages while no
/// peer supplies it.
constexpr Duration kRequeryInterval = 30s;

class QuerySchedule {
 public:
  /// Returns at most max_count of blocks that no call has returned within kRequeryInterval.
  std::vector<BlockReference> take_due_blocks(TimePoint now, const std::set<BlockReference>& blocks,
                                              std::size_t max_count) {
    std::erase_if(query_times_, [&](const auto& entry) {
      return now - entry.second >= kRequeryInterval || !blocks.contains(entry.first);
    });
    std::vector<BlockReference> due_blocks;
    for (auto block = blocks.begin(); block != blocks.end() && due_blocks.size() < max_count;
         ++block) {
      if (query_times_.emplace(*block, now).second) due_blocks.push_back(*block);
    }
    return due_blocks;
  }

 private:
  std::map<BlockReference, TimePoint> query_times_;
};

}  // namespace blockrelay
