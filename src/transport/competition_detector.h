// Detects a flow, such as TCP, that takes whatever part of the uplink the node leaves.
#pragma once

#include "transport/delay_estimator.h"
#include "transport/uplink_sample.h"

namespace blockrelay {

/// Two observations indicate such a flow:
/// - A queue does not drain although the node has slowed down.
/// - Packets are lost continually although the node sends no faster than the capacity. This covers
///   a queue that is too short to measure. If the loss does not fall with the rate, it was random.
class CompetitionDetector {
 public:
  /// Call one of these two for each sample that shows whether there is a queue.
  void handle_queue(TimePoint now, const UplinkSample& sample, double available_rate);
  void handle_empty_queue(double available_rate);
  /// Call for every sample.
  void handle_loss(TimePoint now, const UplinkSample& sample, double capacity);

  /// While this is true, the caller sends at about half of the capacity.
  bool has_competitor(TimePoint now) const { return now < end_time_; }

 private:
  TimePoint end_time_ = kDistantPast;
  /// The available rate when the present queue formed, and what should have drained since.
  double drain_base_rate_ = 0;
  double expected_drain_s_ = 0;
  RunningMean<8> queue_growth_s_;

  /// The time with unexplained loss less the time without.
  Duration lossy_time_{};
  RunningMean<32> lost_share_;
  double random_lost_share_ = 0;
  /// When to compare lost_share_ with its value before the rate was reduced.
  TimePoint loss_check_time_ = kNoDeadline;
  double initial_lost_share_ = 0;
};

}  // namespace blockrelay
