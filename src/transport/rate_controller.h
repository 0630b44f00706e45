// Node-wide congestion control.
#pragma once

#include "transport/capacity_probe.h"
#include "transport/delivery_estimator.h"

namespace blockrelay {

/// Only a probe changes the capacity. Each burst starts with the share of it that other traffic
/// left during the last block as its available rate, and passes through these states:
/// - kHolding: congestion does not lower the available rate, because an underestimate costs a block
///   more than a queue or some lost symbols.
/// - kFollowing: a long transfer follows the delivery rate, and keeps the queue empty.
/// - kSharing: another flow takes whatever the node leaves, so the node keeps to its fair share.
///   Rationale: TCP needs seconds without loss to claim the rest.
/// - kTesting: the same for a short time, because noise or random loss may resemble that flow.
/// - kReclaiming: afterwards the rate rises. Congestion below the earlier rate confirms the flow.
class RateController {
 public:
  /// host_load must outlive this object.
  RateController(double max_rate, const HostLoad& host_load);

  void set_capacity(const Capacity& capacity);
  /// Takes a packet of a burst. Returns true if that starts the burst anew, because the rate was
  /// reduced by samples of at most half of the loaded links. Rationale: while a few peers receive
  /// everything, their own congestion looks like the uplink's, and must not slow the others.
  bool add_packet(LinkId link_id, const SentPacket& packet);
  void handle_sample(TimePoint now, const UplinkSample& sample);
  /// Notes that another flow is filling the uplink's queue.
  void mark_queue_shared(TimePoint now);
  void finish_burst(TimePoint now);
  /// Starts a new burst, whose samples may change the share at which later ones start.
  void start_block(TimePoint now);

  /// Returns true if traffic has contradicted the last probe.
  bool needs_probe() const { return needs_probe_; }
  /// Returns true during a burst that may be an ordinary block, which a probe would delay.
  bool is_sending_block() const { return burst_.state == State::kHolding && burst_.sent_bytes > 0; }
  bool has_block_overflowed() const { return is_sending_block() && burst_.has_overflowed; }
  bool is_queue_shared(TimePoint now) const { return now < shared_queue_end_time_; }
  /// Returns how many packets the uplink's queue accepts in succession. A queue that another flow
  /// keeps full accepts only one.
  std::size_t get_queue_room(TimePoint now) const {
    return is_queue_shared(now) || burst_.state == State::kTesting ? 1 : capacity_.accepted_count;
  }
  const Capacity& get_capacity() const { return capacity_; }
  double get_available_rate() const { return burst_.available_share * capacity_.rate; }
  /// Returns the rate that blocks really get. Unlike the available rate, it follows at once, and
  /// goes below the fair share. It sets no pace, so an underestimate never idles the line.
  double get_delivery_rate() const {
    return std::min(get_available_rate(), delivery_.get_share() * capacity_.rate);
  }
  /// It is below the available rate while a queue drains, and otherwise slightly above it.
  double get_pacing_rate() const { return std::min(burst_.gain * get_available_rate(), max_rate_); }

 private:
  enum class State : std::uint8_t { kHolding, kFollowing, kReclaiming, kSharing, kTesting };

  /// Rates are shares of the capacity.
  struct Burst {
    State state = State::kHolding;
    double sent_bytes = 0;
    double available_share = 1;
    double initial_share = 1;
    bool is_block = false;
    double share_at_probe = 1;
    double share_before_test = 1;
    double gain = 1;
    /// Since when the present gain has caused neither a queue nor loss.
    std::optional<TimePoint> uncongested_time;
    bool was_congested = false;
    bool has_overflowed = false;
    TimePoint probe_request_time = kDistantPast;
    /// The time with unexplained loss or a refilled queue, less the time without.
    Duration contended_time{};
    RunningMean<8> lost_share;
    double max_lost_share = 0;
    TimePoint test_end_time;
    double random_lost_share = 0;
    /// The loaded links of the latest sample, and the others since.
    LinkSet sampled_links;
    LinkSet unsampled_links;
  };

  /// Returns true if the DeliveryEstimator sets the rate.
  bool is_beside_constant_flow(TimePoint now) const;
  void follow_delivery_estimate();
  void reduce_rate(TimePoint now, const UplinkSample& sample, bool is_overloaded);
  void raise_rate(TimePoint now, const UplinkSample& sample, Duration tolerance);
  void request_upward_probe(TimePoint now);
  State select_state(TimePoint now, const UplinkSample& sample, bool has_queue);

  double max_rate_;
  const HostLoad& host_load_;
  Capacity capacity_;
  DeliveryEstimator delivery_;
  bool needs_probe_ = false;
  TimePoint shared_queue_end_time_ = kDistantPast;
  Burst burst_;
};

}  // namespace blockrelay
