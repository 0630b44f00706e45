// How many symbols a node requests, for itself and for its subscribers.
#pragma once

#include "compact/symbol_sink.h"
#include "stream/stream_state.h"

namespace blockrelay {

/// - Until the manifest is matched, the need is an estimate, spread evenly over the stripes.
/// - Afterwards the deficit is spread over the stripes that are delivering. Rationale: any symbols
///   decode, so a late or stalled stripe only raises the limits of the others.
/// - A limit covers the subscribers' limits, except those of outliers. Rationale: one empty pool
///   must not pull the whole block through every node upstream; the fetch serves it.
class DemandTracker {
 public:
  /// expected_need_fraction is the estimated share of the body's rows. state must outlive this.
  DemandTracker(StreamState& state, double expected_need_fraction);

  void set_demand(TimePoint now, const SymbolDemand& demand);
  /// The node has the block, or needs no symbols for it. It still relays.
  void clear_demand() { demand_.phase = SymbolDemand::Phase::kDecoding; }
  void handle_new_symbol(TimePoint now, std::uint32_t stripe);
  /// Recomputes the limits and the progress rate.
  void update_limits(TimePoint now);

  bool is_complete() const { return demand_.phase >= SymbolDemand::Phase::kDecoding; }
  bool needs_manifest() const { return demand_.phase == SymbolDemand::Phase::kAwaitingManifest; }
  /// Returns the measured need if the manifest has been matched.
  std::optional<std::uint32_t> get_measured_need() const { return measured_need_; }
  std::uint32_t get_required_body_symbol_count() const {
    return measured_need_.value_or(expected_need_);
  }
  /// Returns the end of the stripe's subscription, or 0 if nobody needs the stripe.
  std::uint32_t get_limit(std::uint32_t stripe) const { return limits_[stripe]; }
  TimePoint get_last_progress_time() const { return last_progress_time_; }
  /// Returns false if the stream has failed, has stalled or is too slow for this node's deficit.
  bool is_completion_expected(TimePoint now) const;

 private:
  /// Returns the number of symbols that the current phase still requires.
  std::uint32_t get_deficit() const;
  /// Returns the positions per stripe that carry the manifest and body_count body symbols.
  std::uint32_t count_positions(double body_count) const;
  void set_own_limits(TimePoint now);
  void update_symbol_rate(TimePoint now);

  StreamState& state_;
  SymbolDemand demand_;
  std::uint32_t expected_need_;
  std::optional<std::uint32_t> measured_need_;
  bool is_outlier_ = false;
  TimePoint last_progress_time_;
  TimePoint match_deadline_ = kNoDeadline;
  /// Symbols per second, averaged over kProgressTimeout.
  double symbol_rate_ = 0;
  TimePoint rate_sample_time_;
  std::uint32_t rate_sample_count_ = 0;
  std::array<std::uint32_t, kMaxStripeCount> limits_{};
  std::array<TimePoint, kMaxStripeCount> last_symbol_times_;
};

}  // namespace blockrelay
