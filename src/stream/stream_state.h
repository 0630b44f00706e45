// The state of one stream that the scheduling policies share.
#pragma once

#include <list>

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
  /// See StandingLink.
  double relative_uplink = 1;
  TimePoint last_data_time = kDistantPast;
  /// See LinkStatistics. It covers all streams.
  TimePoint last_load_time = kDistantPast;
  /// The peer holds requested symbols and has sent none for kDataTimeout, or it is suspect and has
  /// sent none in this stream.
  bool has_timed_out = false;
  /// The new authenticated symbols that the peer has supplied.
  std::uint32_t delivered_symbol_count = 0;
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
  /// The latest statuses in each direction. A sequence number of 0 means none.
  StreamStatus peer_status;
  StreamStatus sent_status;
};

/// A stream's relation to the node's other streams, as the StreamOrder determines it.
struct Precedence {
  /// Until this time, preceding streams had the links, so a stall was no evidence against a peer.
  TimePoint turn_time;
  /// Another stream of the same producer waits for this one.
  bool has_successor = false;
  /// An earlier segment of the same list has stalled, so a stripe of this one will probably fail.
  bool follows_stalled_segment = false;
  /// Another producer's block of the same height precedes this one.
  bool has_preceding_competitor = false;
  /// Such a block is arriving, and the node has no competitor yet to match this block against.
  bool awaits_competitor = false;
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
  /// Returns the positions that the peer has requested, or presumably will.
  Subscription get_requested_positions(const StreamLink& link, std::uint32_t substream) const;
  bool uses_regeneration() const {
    return !is_background && geometry.row_counts.body >= kMinRegeneratedRowCount;
  }
  /// Returns the body symbols that the peer needs in total.
  double estimate_peer_need(const StreamLink& link) const;
  /// Returns the body symbols that the peer will lack round_trip_count round trips after its latest
  /// status, at its present rate.
  double predict_peer_deficit(const StreamLink& link, double round_trip_count) const;
  /// Returns when the symbol is due within its stripe, which determines the send order.
  Duration get_nominal_time(SymbolAddress address) const;
  /// Returns the time in which a typical uplink sends the expected symbols.
  Duration get_nominal_duration() const {
    return expected_position_counts.get_sum() * position_interval;
  }
  /// Returns kDistantPast if the stream has never waited for another.
  TimePoint get_waiting_end_time() const {
    return precedence.turn_time > start_time ? precedence.turn_time : kDistantPast;
  }
  bool is_overloaded(TimePoint now) const { return now < overload_end_time; }
  /// A slow stream has a longer interval, because its statuses would otherwise outnumber its
  /// symbols.
  Duration get_tick_interval(TimePoint now) const;
  Duration get_status_interval(TimePoint now) const {
    return kTicksPerStatus * get_tick_interval(now);
  }
  /// Returns the median of own_value and of field in the statuses that have arrived.
  double find_status_median(std::uint32_t StreamStatus::*field, double own_value);
  /// Sets uplink_rate, and derives position_interval.
  void update_rates(double own_uplink_rate);
  /// Returns the number of subscriptions that uplink_rate can serve.
  double get_capacity() const;

  const StreamHandle handle;
  const StreamGeometry geometry;
  const TimePoint start_time;
  Precedence precedence{start_time};
  const bool is_producer;
  /// Bytes matter more than time, so no symbol is sent speculatively.
  const bool is_background;
  /// The sum of the link latencies on the announcement's path to this node.
  Duration announcement_latency{};
  SymbolStore symbols;
  /// Empty until it has arrived.
  SharedBytes sample;
  /// In ascending order of RTT. A list, because the policies hold pointers to its elements.
  std::list<StreamLink> links;
  /// Until this time, the node counts as short of CPU time.
  TimePoint overload_end_time = kDistantPast;
  /// See Transport::is_downlink_saturated.
  bool is_downlink_saturated = false;
  /// Bytes per second.
  double uplink_rate = 0;
  /// The nominal time between consecutive symbols of a stripe.
  Duration position_interval{1};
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
  std::vector<double> median_buffer_;
};

/// Returns the upper median, which a minority of lying peers cannot move far. Reorders values.
double find_median(std::span<double> values);

}  // namespace blockrelay
