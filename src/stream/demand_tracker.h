// How many symbols a node requests, for itself and for its subscribers.
#pragma once

#include "compact/symbol_sink.h"
#include "stream/stream_state.h"

namespace blockrelay {

/// - The body's deficit, estimated or known, is divided among the stripes, from the position that
///   each has reached. Rationale: any symbols decode, so an early stripe replaces a late one
///   without a timeout, and all stripes end when the node completes instead of a round trip later.
/// - A stripe's manifest quota grows with the symbols that it delivers. Rationale: the match needs
///   the manifest long before the body's end, and no claim can prevent this extension.
/// - While the producer's next stream waits, each stripe carries only an equal share of the need,
///   unless this one stalls. Rationale: a surplus symbol would displace one of that stream.
/// - Each stripe of a segment carries an equal share. The others replace one that no peer has, or
///   that is very late. Rationale: any earlier surplus would displace the next segment.
/// - A list's final segments have a surplus, which is sent last. Rationale: the links would be idle
///   during the round trip of a repair or of a higher limit.
/// - Of the other segments, a node whose downlink is the bottleneck requests exactly its need. The
///   stripes that it does not relay get shorter by what its subscribers add to the others.
/// - A limit covers the subscribers' limits, except those of outliers. Rationale: one empty pool or
///   false claim must not pull the whole block through every node upstream.
class DemandTracker {
 public:
  /// previous_need_fraction is the share of the body's rows that earlier blocks required, if there
  /// were any. state must outlive this object.
  DemandTracker(StreamState& state, std::optional<double> previous_need_fraction)
      : state_(state), previous_need_fraction_(previous_need_fraction) {}

  void set_demand(const SymbolDemand& demand);
  /// The node has the block, or needs no symbols for it. It still relays.
  void clear_demand();
  void handle_new_symbol(TimePoint now) { last_progress_time_ = now; }
  /// Recomputes the limits and the progress rate.
  void update_limits(TimePoint now);

  const SymbolDemand& get_symbol_demand() const { return demand_; }
  SymbolDemand::Phase get_phase() const { return demand_.phase; }
  bool is_complete() const { return demand_.phase >= SymbolDemand::Phase::kDecoding; }
  bool needs_manifest() const { return demand_.phase == SymbolDemand::Phase::kAwaitingManifest; }
  bool needs_symbols() const {
    return needs_manifest() || demand_.phase == SymbolDemand::Phase::kAwaitingBody;
  }
  /// Returns the measured need if the manifest has been matched.
  std::optional<std::uint32_t> get_measured_need() const { return measured_need_; }
  /// An estimate includes kNeedEstimateFactor, except for a segment.
  std::uint32_t get_required_body_symbol_count() const;
  /// Returns the end of the substream's subscription, or 0 if nobody needs it.
  std::uint32_t get_limit(std::uint32_t substream) const { return limits_[substream]; }
  TimePoint get_last_progress_time() const { return last_progress_time_; }
  /// Returns true if the stream has failed, or will never carry this node's need.
  bool requires_fetch() const;
  /// Returns false if the stream has failed, has stalled or is too slow for this node's deficit.
  /// other_symbol_rate is that of the streams with which this one shares the links.
  bool is_completion_expected(TimePoint now, double other_symbol_rate = 0) const;
  double get_symbol_rate() const { return symbol_rate_; }
  /// Returns the number of symbols that the current phase still requires.
  std::uint32_t get_deficit() const;
  /// Returns the measured need, or at the producer the median of those that its peers report.
  std::optional<std::uint32_t> find_known_need() const {
    return state_.is_producer ? std::optional(median_need_) : measured_need_;
  }

 private:
  /// Returns the positions per stripe that carry symbol_count symbols of object.
  std::uint32_t count_positions(StreamObject object, double symbol_count) const;
  double estimate_need_fraction() const;
  /// Returns true if the estimate gets no margin. That would be most of the stream, whereas the
  /// round trip of a higher limit overlaps the producer's next streams.
  bool is_small_in_backlog() const;
  double correct_prior_by_sample(std::optional<double> prior_fraction) const;
  void update_expected_counts();
  void set_manifest_limits();
  void set_body_limits(TimePoint now);
  void restrict_limits_to_need(TimePoint now);
  void set_segment_limits(TimePoint now);
  /// Sets the lowest even limits that supply symbol_counts, together with the symbols that have
  /// arrived or that the node relays.
  void set_exact_limits(ObjectCounts symbol_counts);
  /// Raises the other limits for each unfinished stripe that has stopped, and of which no peer has
  /// more.
  void replace_absent_stripes(TimePoint now);
  /// Returns the number of stripes, but so many that none carries more than two equal shares.
  double count_sharing_stripes(StripeMask stripes) const;
  /// Divides the deficit among the stripes that have reached their limits.
  void extend_finished_stripes();
  void add_subscriber_limits();
  /// Returns true if a member of a series has received about all that most peers have needed. The
  /// producer sends further positions only once the series pauses.
  bool is_series_supply_exhausted(TimePoint now) const;
  void update_symbol_rate(TimePoint now);

  StreamState& state_;
  SymbolDemand demand_;
  const std::optional<double> previous_need_fraction_;
  std::uint32_t estimated_need_ = 0, median_need_ = 0;
  std::optional<std::uint32_t> measured_need_;
  bool is_outlier_ = false;
  bool has_stalled_ = false;
  TimePoint last_progress_time_ = state_.start_time;
  /// Symbols per second, averaged over kDataTimeout.
  double symbol_rate_ = 0;
  TimePoint rate_sample_time_ = state_.start_time;
  std::uint32_t rate_sample_count_ = 0;
  std::array<std::uint32_t, kSubstreamCount> limits_{};
};

}  // namespace blockrelay
