// The rate that other traffic leaves a node's blocks.
#pragma once

#include "transport/uplink_monitor.h"

namespace blockrelay {

/// Estimates the share of the capacity that the uplink delivers while it is busy. Its samples need
/// not be limited by the pacer, and may include stalls of the host, because a relay on a busy
/// machine has few others.
/// - Only a changing or overflowing queue lowers the share. Rationale: a standing queue may be
///   another flow's, or a peer's, and would confirm any rate.
/// - A queue that grows for several samples before it overflows shows a constant flow, such as a
///   ledger's gossip. Rationale: a TCP upload leaves neither that room nor any rate.
class DeliveryEstimator {
 public:
  void add_sample(TimePoint now, const UplinkSample& sample, double capacity_rate);
  /// Forgets an old estimate, and a queue that has had time to drain.
  void start_burst(TimePoint now);

  double get_share() const { return share_; }
  /// Returns true if sending faster than the share would only fill the queue.
  bool has_constant_flow() const;
  /// Returns the multiple of the share that drains the node's own queue, or finds a higher rate.
  double get_gain() const { return gain_; }

 private:
  double compute_gain(Duration queue_delay, Duration feedback_delay) const;

  double share_ = 1;
  /// share_ after the last sample in which the uplink was busy.
  double busy_share_ = 1;
  double gain_ = 1;
  /// The samples in which the uplink was busy, and those of them that suggest a constant flow.
  unsigned busy_sample_count_ = 0, growth_sample_count_ = 0;
  /// The part of the queue that the node's own excess explains.
  double own_queue_s_ = 0;
  TimePoint sample_time_ = kDistantPast;
  TimePoint expiry_time_ = kDistantPast;
};

/// Returns the share of capacity_rate that the uplink has delivered during sample.
double compute_delivered_share(const UplinkSample& sample, double lost_share, double capacity_rate);

}  // namespace blockrelay
