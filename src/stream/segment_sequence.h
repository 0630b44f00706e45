// The streams of one list's segments, which share the node's links as one flow.
#pragma once

#include "stream/block_stream.h"

namespace blockrelay {

/// Each segment keeps its own symbols, statuses and parents. A segment is announced well before its
/// symbols leave, so its parents are chosen in advance, and a new choice causes no duplicates.
/// - All segments have one send order: a symbol's nominal time within the list, plus a multiple of
///   its path. Rationale: the first copies of a segment must not wait for the last copies of the
///   previous one.
/// - A relay offers stripes in that order, while its unsent symbols are fewer than its uplink sends
///   in about kOfferWindow. Rationale: each uplink then takes work at the rate at which it finishes
///   it.
/// - What a peer has delivered or failed to deliver counts for all segments, also of other lists.
/// - A node whose downlink is saturated takes parents for only as much as it can soon receive.
/// Complexity: O(segments * links * stripes) per tick.
class SegmentSequence {
 public:
  /// sequences will contain this object, and must outlive it.
  explicit SegmentSequence(const std::list<SegmentSequence>& sequences) : sequences_(sequences) {}

  /// Returns true if stream is a segment of the same list. Requires a member.
  bool is_same_list(const BlockStream& stream) const;
  /// stream must remain valid until remove_segment.
  void add_segment(TimePoint now, BlockStream& stream);
  void remove_segment(const BlockStream& stream);
  bool is_empty() const { return members_.empty(); }

  /// Updates each member's SegmentSchedule and offers, once per tick. Call before the members'
  /// handle_timeout.
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return has_unoffered_stripe_ ? tick_time_ : kNoDeadline; }
  /// Returns the member whose symbol is next in the send order, or nullptr.
  BlockStream* select_segment(FlowClass flow_class, const LinkSet& writable_links);

 private:
  struct Member {
    BlockStream* stream;
    std::size_t first_index;
    /// The sum of the nominal durations of the preceding members.
    Duration nominal_start{};

    StreamState& get_state() const { return stream->get_state(); }
  };

  /// The sums and maxima over one peer's links in all segments.
  struct Peer {
    LinkId link_id;
    std::uint32_t delivered_symbol_count = 0, failure_count = 0;
    TimePoint last_data_time = kDistantPast, timeout_time = kDistantPast;
    TimePoint last_receive_time = kDistantPast;
    /// The link with the latest status. Valid only in update_peers.
    const StreamLink* latest_link = nullptr;
    bool has_other_parent = false;
    double unsent_symbol_count = 0;
    /// The part of that count that limits only the offers to this peer.
    double excess_symbol_count = 0;
  };

  Peer& get_peer(LinkId link_id);
  void update_peers(TimePoint now);
  void update_schedules(TimePoint now);
  void update_due_times(TimePoint now, bool awaits_competitor);
  /// Returns the symbols that the node may still promise.
  double compute_offer_budget();
  void make_offers();

  const std::list<SegmentSequence>& sequences_;
  /// In the order of the list.
  std::vector<Member> members_;
  std::vector<Peer> peers_;
  TimePoint tick_time_ = kDistantPast;
  bool has_unoffered_stripe_ = false;
};

}  // namespace blockrelay
