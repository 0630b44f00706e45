// What the acknowledgements of all links reveal about the uplink.
#pragma once

#include <cstddef>

#include "base/clock.h"

namespace blockrelay {

/// With this many links, one peer's false feedback changes no node-wide decision.
constexpr std::size_t kQuorumLinkCount = 3;
/// Exceeds any usable RTT plus its queues. A longer time would merge more bursts into one.
constexpr Duration kFeedbackTimeout = 1s;
/// Rates that differ by less are treated as equal.
constexpr double kRateTolerance = 0.1;

struct UplinkLoss {
  /// The share of lost packets beyond what random loss could explain.
  double share = 0;
  /// How much of it may yet be random, because few idle packets have been observed.
  double uncertainty = 0;
  /// Most links have lost so many packets that the uplink must have dropped them.
  bool is_overflow = false;
};

/// The feedback for the packets that the node sent on all links during duration, up to end_time.
/// Consecutive samples overlap, and their ends are interval_duration apart.
struct UplinkSample {
  TimePoint end_time;
  Duration duration{};
  Duration interval_duration{};
  Duration burst_age{};
  double send_rate = 0;
  /// send_rate relative to the pacing rate.
  double pacer_utilization = 0;
  /// The queue that has persisted near end_time, and the change of the queue during the sample.
  Duration queue_delay{};
  Duration queue_growth{};
  /// Either of those can reach this value without any queue.
  Duration noise{};
  UplinkLoss loss;

  bool is_pacer_limited() const { return pacer_utilization >= 1 - kRateTolerance; }
};

}  // namespace blockrelay
