// The state of one stream that the scheduling policies share.
#pragma once

#include <list>
#include <optional>

#include "block/list_segment.h"
#include "stream/datagram.h"
#include "stream/parameters.h"
#include "stream/symbol_store.h"

namespace blockrelay {

/// What has crossed one link of one batch.
struct LinkBatch {
  /// The symbols sent or received. A loss clears a bit.
  std::uint16_t transferred_mask = 0;
  bool is_descriptor_sent = false;
  /// kConflicting: the producer signed two descriptors for this batch, and the peer has the other.
  enum class PeerDescriptor : std::uint8_t { kUnknown, kEqual, kConflicting } peer_descriptor{};
};

/// One peer's participation in one stream.
struct StreamLink {
  LinkId link_id = 0;
  Duration rtt{};
  /// The part of the smoothed RTT that exceeds the link's lowest ever. The peer can enlarge it.
  Duration queue_delay{};
  /// See PrecomputedLink.
  double relative_uplink = 1;
  TimePoint last_data_time = kDistantPast;
  /// See LinkStatistics. It covers all streams.
  TimePoint last_load_time = kDistantPast, last_receive_time = kDistantPast;
  /// The peer holds requested symbols and has sent none for kDataTimeout, or it is suspect and has
  /// sent none in this stream.
  bool has_timed_out = false;
  /// The new authenticated symbols that the peer has supplied.
  std::uint32_t delivered_symbol_count = 0;
  /// The PeerHistory's verdict at the stream's start.
  bool is_suspect = false;
  /// When a segment's stream last set has_timed_out.
  TimePoint timeout_time = kDistantPast;
  /// For a segment: delivered_symbol_count, the number of failed_stripes and last_data_time over
  /// all segments.
  std::uint32_t sequence_symbol_count = 0, sequence_failure_count = 0;
  TimePoint sequence_data_time = kDistantPast;
  /// For a segment: the queue and the uplink in the latest status of any segment, or 0.
  std::uint32_t sequence_queue_ms = 0, sequence_kilobytes_per_second = 0;
  /// For a segment: the peer has stopped sending packets of any kind, and most others have not.
  bool is_silent = false;
  /// For a segment: in some segment, the peer has had a stripe that this node did not offer it.
  bool has_other_parent = false;
  std::uint32_t sent_symbol_count = 0;
  /// The stripes that the peer did not deliver in time as their parent, or relay as their root.
  StripeMask failed_stripes = 0;
  /// The need that the peer last reported without the manifest.
  std::uint32_t peer_need_estimate = 0;
  /// The symbols per second that the peer's statuses imply.
  double peer_symbol_rate = 0;
  /// When a symbol last left for the peer.
  TimePoint last_send_time = kDistantPast;
  /// Ranks repeated symbols behind the other peers' first copies.
  Duration retry_rank_offset{};
  /// The stripes that this node pulls from the peer.
  StripeMask parent_stripes = 0;
  /// The link came up after the stream began. Its peer may have the block or prefer a fetch, so it
  /// gets no symbol before its first status.
  bool is_late = false;
  /// The stripes that this node has offered to the peer.
  StripeMask offered = 0;
  /// Index it only with a batch of the SymbolStore, which bounds the allocation.
  BatchArray<LinkBatch> batches;

  bool is_announcement_pending = false;
  bool is_sample_pending = true;
  bool is_status_pending = true;
  TimePoint peer_status_time = kDistantPast, sent_status_time = kDistantPast;
  /// When the peer's first status arrived, which follows its receipt of the announcement.
  TimePoint first_status_time = kNoDeadline;
  /// The latest statuses in each direction. A sequence number of 0 means none.
  StreamStatus peer_status;
  StreamStatus sent_status;

  bool is_producer() const { return peer_status.is_producer; }
  StripeMask get_unanswered_offers() const {
    return offered & ~peer_status.routed & ~peer_status.subscribed;
  }
  /// Returns the stripes that the peer lacks a parent for, and that have not been offered to it.
  StripeMask get_unoffered_stripes() const {
    return ~(offered | peer_status.routed | parent_stripes);
  }
};

/// A stream's relation to the node's other streams, as the StreamOrder determines it.
struct Precedence {
  /// Until this time, preceding streams had the links, so a stall was no evidence against a peer.
  TimePoint turn_time;
  /// Another stream of the same producer waits for this one.
  bool has_successor = false;
  /// Another producer's block of the same height precedes this one.
  bool has_preceding_competitor = false;
  /// Such a block is arriving, and the node has no competitor yet to match this block against.
  bool awaits_competitor = false;
};

class SegmentSequence;

/// A segment's relation to the other segments of its list, as their SegmentSequence determines it.
struct SegmentSchedule : SegmentExtent {
  SegmentSequence* sequence = nullptr;
  /// All segments tick at the same multiples of the interval, so their statuses share packets.
  TimePoint tick_origin;
  /// When a new symbol of any segment last arrived, or left the producer.
  TimePoint progress_time;
  /// When a whole stripe of this or a later segment had arrived, or half of it had left the
  /// producer. The timeouts of its stripes start then.
  TimePoint due_time = kNoDeadline;
  /// The share of the body's rows that the latest preceding segment required.
  std::optional<double> need_fraction;
  /// The symbols of all segments that are ready to leave.
  std::size_t queued_symbol_count = 0;
  /// False while the preceding segments will occupy the downlink for long.
  bool accepts_offers = true;
  /// All that the node lacks of the list would arrive within kReceiveWindow at its present rate.
  bool is_list_ending = false;
  /// When a symbol of any segment last arrived or left.
  TimePoint activity_time;
  /// At the producer, the stripes whose roots relay nothing.
  StripeMask failed_stripes = 0;
  /// At the producer: when its peers last reported progress with this segment, and with an earlier
  /// one.
  TimePoint confirmation_time = kDistantPast, preceding_confirmation_time = kDistantPast;
  /// For a whole block in a series (see block_series.h): the height of the first.
  std::optional<std::uint64_t> series_height;

  /// Returns 0 before due_time.
  Duration get_lateness(TimePoint now) const { return now - std::min(now, due_time); }
};

struct StreamState {
  StreamState(TimePoint now, StreamHandle stream_handle, const Announcement& stream_announcement,
              bool is_stream_producer = false);

  /// Returns the stripes of which a new symbol has arrived after time.
  StripeMask find_stripes_active_since(TimePoint time) const;
  /// Returns true if the peer's subscriptions should get only the uplink that others leave idle.
  bool is_excessive_subscriber(const StreamLink& link) const;
  /// Returns true if at least half of the peers need no more symbols.
  bool are_most_peers_complete() const;
  /// Returns true at the producer of a whole block if every peer that has answered was sent
  /// symbols, holds none and has requested a retry. The fault is then the producer's, not that of a
  /// root.
  bool has_lost_all_symbols() const;
  /// Returns the positions that the peer has requested, or presumably will.
  Subscription get_requested_positions(const StreamLink& link, std::uint32_t substream) const;
  bool uses_regeneration() const {
    return !is_background && !segment && geometry.row_counts.body >= kMinRegeneratedRowCount;
  }
  /// Returns the stripes of which about the expected symbols have arrived.
  StripeMask find_finished_stripes() const;
  /// Returns true for a segment after which the links will soon be idle.
  bool is_final_segment() const;
  /// Returns true if the list's other segments will keep the downlink full.
  bool has_downlink_backlog() const { return is_downlink_bottleneck && !segment->is_list_ending; }
  bool is_segment_of_same_list(const StreamState& other) const;
  /// Returns true if this stream's object is the delta of the list of which other is a segment.
  bool is_seal_of(const StreamState& other) const;
  /// Returns the peer's claimed uplink over the median.
  double get_relative_uplink(const StreamLink& link) const;
  /// Returns by how much a segment's offers and symbols for the peer are postponed, so that slow
  /// uplinks become leaves.
  Duration get_uplink_penalty(const StreamLink& link) const;
  /// Returns the path latency that the stripe has at the peer if this node is its parent.
  Duration get_path_latency(const StreamLink& link, std::uint32_t stripe) const {
    return path_latencies[stripe] + link.rtt / 2;
  }
  /// Returns the body symbols that the peer needs in total.
  double estimate_peer_need(const StreamLink& link) const;
  /// Returns the body symbols that the peer will lack round_trip_count round trips after its latest
  /// status, at its present rate.
  double predict_peer_deficit(const StreamLink& link, double round_trip_count) const;
  /// Returns when the symbol is due within its stripe, which determines the send order.
  Duration get_nominal_time(SymbolAddress address) const;
  /// Returns the positions of a segment that nearly all nodes' needs fit into.
  std::uint32_t count_typical_positions(StreamObject object) const;
  std::uint32_t count_expected_symbols() const {
    return expected_position_counts.get_sum() * geometry.stripe_count;
  }
  /// Returns the time in which a typical uplink sends the expected symbols.
  Duration get_nominal_duration() const {
    return expected_position_counts.get_sum() * position_interval;
  }
  /// Returns kDistantPast if the stream has never waited for another.
  TimePoint get_waiting_end_time() const {
    return precedence.turn_time > start_time ? precedence.turn_time : kDistantPast;
  }
  /// Returns the latest time at which a peer may have been waiting to request symbols.
  TimePoint get_last_demand_time() const;
  bool is_overloaded(TimePoint now) const { return now < overload_end_time; }
  /// A slow stream has a longer interval, because its statuses would otherwise outnumber its
  /// symbols.
  Duration get_tick_interval(TimePoint now) const;
  TimePoint get_next_tick_time(TimePoint last_tick_time) const;
  Duration get_status_interval(TimePoint now) const {
    return kTicksPerStatus * get_tick_interval(now);
  }
  /// Returns the median of own_value and of field in the statuses that have arrived.
  double find_status_median(std::uint32_t StreamStatus::*field, double own_value);
  /// Sets uplink_rate, and derives position_interval.
  void update_rates(double own_uplink_rate);
  /// Returns the number of subscriptions that uplink_rate can serve.
  double get_capacity() const;
  /// symbol_count is what the node would request without a surplus.
  void update_surplus_factor(double symbol_count);
  /// Returns the longest path from a root on which a rare stripe follows its offer.
  Duration get_push_latency() const;

  const StreamHandle handle;
  const StreamGeometry geometry;
  const TimePoint start_time;
  Precedence precedence{start_time};
  const bool is_producer;
  /// Bytes matter more than time, so no symbol is sent speculatively.
  const bool is_background;
  /// Set if the stream's object is a segment, or a block in a series.
  std::optional<SegmentSchedule> segment;
  /// The sum of the link latencies on the announcement's path to this node.
  Duration announcement_latency{};
  /// By how much the offers started before this stream, with its preannouncement.
  Duration offer_lead{};
  SymbolStore symbols;
  /// Empty until it has arrived.
  SharedBytes sample;
  /// In ascending order of RTT. A list, because the policies hold pointers to its elements.
  std::list<StreamLink> links;
  /// Until this time, the node counts as short of CPU time.
  TimePoint overload_end_time = kDistantPast;
  /// See Transport::is_downlink_saturated.
  bool is_downlink_saturated = false;
  /// The downlink has recently been full at a rate that this stream will probably reach.
  bool is_downlink_bottleneck = false;
  /// Bytes per second.
  double uplink_rate = 0;
  /// The median of this node and its peers.
  double median_uplink_rate = 1;
  /// The nominal time between consecutive symbols of a stripe.
  Duration position_interval{1};
  /// Multiplies the estimated need and the manifest's redundancy. Above 1 for a
  /// stream whose time depends on round trips rather than on bytes.
  double surplus_factor = 1;
  /// The number of positions that a subscription is expected to carry.
  ObjectCounts expected_position_counts{1, 0};
  /// The highest limits that a subscriber can make this node request or generate.
  ObjectCounts max_position_counts;
  /// The body positions of every stripe that this node has regenerated.
  std::uint32_t regenerated_position_count = 0;
  /// The stripes for which the node has accepted an offer. It offers them before they arrive.
  StripeMask accepted_stripes = 0;
  /// Per stripe, when its latest new symbol arrived.
  std::array<TimePoint, kMaxStripeCount> last_symbol_times;
  /// Per stripe, the sum of the link latencies from its root to this node. An estimate until the
  /// first symbol.
  std::array<Duration, kMaxStripeCount> path_latencies{};
  const Announcement announcement;
  const Hash stream_id;

 private:
  Duration get_median_rtt() const;

  std::vector<double> median_buffer_;
};

/// Near the root, no other offer can arrive first.
double estimate_acceptance_probability(Duration path_latency);

/// Returns the upper median, which a minority of lying peers cannot move far. Reorders values.
double find_median(std::span<double> values);

}  // namespace blockrelay
