// Estimates a bottleneck's rate from the arrival times of packets that were sent back to back.
#pragma once

#include <optional>
#include <vector>

namespace blockrelay {

struct TrainPoint {
  /// The wire bytes of the train up to and including this packet.
  double offset_bytes = 0;
  /// From the start of the train until the packet's arrival, less the link's minimum delay.
  double arrival_s = 0;
};

struct TrainEstimate {
  /// Bytes per second.
  double rate = 0;
  /// The expected relative error that the scatter of the arrival times causes.
  double relative_error = 0;
  /// A stall has delayed the train or a part of it, so rate is only a lower bound.
  bool was_delayed = false;
};

/// Fits the line that lies below all points and is closest to them. Rationale: jitter, batching and
/// stalls only ever delay a packet, which biases a least-squares fit but not the lower envelope.
/// Returns std::nullopt for fewer than two points. Precondition: the offsets are distinct.
std::optional<TrainEstimate> estimate_train_rate(std::vector<TrainPoint> points);

}  // namespace blockrelay
