// Estimates a bottleneck's rate from the arrival times of packets that were sent back to back.
#pragma once

#include <optional>
#include <span>

namespace blockrelay {

struct TrainPoint {
  /// The wire bytes of the train, on all of its links, up to this packet.
  double offset_bytes = 0;
  /// By the receiver's clock.
  double arrival_s = 0;
};

struct TrainFit {
  /// Noise can make it 0 or negative.
  double seconds_per_byte = 0;
  /// The length of the fitted part.
  double span_bytes = 0;
  /// The mean distance of the points from the line.
  double residual_s = 0;
};

/// Fits the line that lies below one link's points and is closest to them. Rationale: jitter,
/// batching and stalls only ever delay a packet. The first quarter of the points and of the time is
/// omitted, because a token bucket passes the start of a train at once.
/// Returns std::nullopt for fewer than two points. The offsets must increase.
std::optional<TrainFit> fit_train(std::span<const TrainPoint> points);

}  // namespace blockrelay
