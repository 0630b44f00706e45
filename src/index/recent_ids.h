// A set that forgets its oldest block ID.
#pragma once

#include <list>
#include <set>

#include "block/header.h"

namespace blockrelay {

class RecentIds {
 public:
  /// The log windows of eight peers, in at most 600 kB.
  static constexpr std::size_t kCapacity = 4'096;

  bool contains(const BlockId& block_id) const { return ids_.contains(block_id); }
  void clear() { *this = {}; }
  void insert(const BlockId& block_id) {
    if (!ids_.insert(block_id).second) return;
    insertion_order_.push_back(block_id);
    if (ids_.size() <= kCapacity) return;
    ids_.erase(insertion_order_.front());
    insertion_order_.pop_front();
  }

 private:
  std::set<BlockId> ids_;
  std::list<BlockId> insertion_order_;
};

}  // namespace blockrelay
