// The policy of one stream.
#pragma once

#include "stream/control_sender.h"
#include "stream/distributor.h"
#include "stream/precomputed_trees.h"

namespace blockrelay {

/// Turns the peers' statuses and the node's demand into subscriptions, offers and flows. The
/// handlers only record their input, so an event loop iteration plans once, in handle_timeout.
/// - The flows follow a changed subscription or a stripe's first symbol in the same iteration.
/// - Limits, parents and statuses change at ticks, which are at least a tick interval apart. A
///   complete relay runs a tick only after input, or for a status that is due.
class StreamPlanner {
 public:
  /// The references must outlive this object. See DemandTracker for previous_need_fraction.
  StreamPlanner(StreamState& state, SendQueue& send_queue, const Transport& transport,
                std::optional<double> previous_need_fraction);

  void add_link(TimePoint now, StreamLink& link, const PrecomputedLink& precomputed);
  void remove_link(TimePoint now, const StreamLink& link);
  void handle_status(TimePoint now, StreamLink& link, const StreamStatus& status);
  /// Takes the routes of a preannouncement's status, until the peer sends one for this stream.
  void inherit_status(TimePoint now, StreamLink& link, const StreamStatus& status);
  void handle_new_symbol(TimePoint now, StreamLink& link, std::uint32_t stripe,
                         std::uint8_t path_code);
  /// demand is empty if the node has the block, or needs no symbols for it.
  void set_demand(TimePoint now, const std::optional<SymbolDemand>& demand);
  /// Call when regenerated_position_count has risen.
  void handle_regeneration(TimePoint now);
  /// Makes the flows due now, and a tick as soon as possible.
  void schedule_plan(TimePoint now);
  void handle_timeout(TimePoint now);
  void update_limits(TimePoint now) { demand_.update_limits(now); }

  TimePoint get_next_deadline() const { return std::min(plan_deadline_, tick_deadline_); }
  const DemandTracker& get_demand() const { return demand_; }
  ControlSender& get_control_sender() { return control_; }
  /// Returns the positions of object that the producer should generate.
  std::uint32_t count_requested_positions(TimePoint now, StreamObject object) const;
  /// Returns true once this node and most of its peers have been complete for kStaleDelay.
  bool is_stale(TimePoint now) const { return now >= stale_time_; }

 private:
  void schedule_tick(TimePoint earliest_time);
  void update_rtts();
  void update_rates(TimePoint now);
  void run_tick(TimePoint now);
  void update_flows(TimePoint now);

  StreamState& state_;
  SendQueue& send_queue_;
  const Transport& transport_;
  DemandTracker demand_;
  ParentSelector parents_{state_, demand_};
  ControlSender control_{state_, demand_, parents_};
  const std::unique_ptr<Distributor> distributor_;
  std::vector<Flow> flows_;
  TimePoint last_tick_time_ = state_.start_time;
  TimePoint tick_deadline_ = kNoDeadline;
  TimePoint plan_deadline_ = state_.start_time;
  TimePoint stale_time_ = kNoDeadline;
};

}  // namespace blockrelay
