// The nodes that are temporarily neither dialled nor accepted.
#pragma once

#include <algorithm>
#include <map>

#include "base/clock.h"
#include "peers/peer_address.h"

namespace blockrelay {

class BanList {
 public:
  /// Never shortens a ban. A full list forgets the ban that ends first.
  void add_ban(const NodeId& node_id, TimePoint end_time) {
    end_times_[node_id] = std::max(end_time, get_end_time(node_id));
    if (end_times_.size() <= kMaxBanCount) return;
    end_times_.erase(std::min_element(
        end_times_.begin(), end_times_.end(),
        [](const auto& left, const auto& right) { return left.second < right.second; }));
  }

  void remove_ban(const NodeId& node_id) { end_times_.erase(node_id); }
  bool is_banned(TimePoint now, const NodeId& node_id) const { return now < get_end_time(node_id); }

 private:
  /// Anyone can generate node IDs, so the list must be bounded.
  static constexpr std::size_t kMaxBanCount = 4'096;

  TimePoint get_end_time(const NodeId& node_id) const {
    const auto entry = end_times_.find(node_id);
    return entry == end_times_.end() ? kDistantPast : entry->second;
  }

  std::map<NodeId, TimePoint> end_times_;
};

}  // namespace blockrelay
