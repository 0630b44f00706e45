// What a node remembers of its peers' deliveries from one block to the next.
#pragma once

#include "stream/stream_state.h"

namespace blockrelay {

/// A peer is suspect after it has failed to deliver symbols that it claimed, or to relay a stripe
/// of which it was the root, or twice to deliver a standing subscription. It is then the last
/// choice as a parent or root, until it has delivered symbols or kSuspectStreamCount streams have
/// passed. It is still served, and never banned.
class PeerHistory {
 public:
  /// Higher values expose fewer blocks to a faulty peer, and leave a repaired one unused for
  /// longer.
  static constexpr int kSuspectStreamCount = 16;

  void add_link(LinkId link_id) { records_.emplace(link_id); }
  void remove_link(LinkId link_id) { records_.erase(link_id); }
  bool is_suspect(LinkId link_id) const { return records_.at(link_id).remaining_count > 0; }

  /// Call once per stream, when its transfers have ended. Returns the peers that have delivered.
  std::vector<LinkId> record_stream(const StreamState& state);

 private:
  struct Record {
    /// The number of further streams for which the peer is suspect.
    int remaining_count = 0;
    /// One overdue subscription may be the fault of a node further upstream.
    bool was_overdue = false;
  };

  LinkMap<Record> records_;
};

}  // namespace blockrelay
