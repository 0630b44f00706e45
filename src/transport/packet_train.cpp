#include "transport/packet_train.h"

#include <algorithm>

namespace blockrelay {
namespace {

/// Interrupt coalescing can give this many seconds of packets one timestamp.
constexpr double kTimestampResolutionSeconds = 200e-6;
/// How far the fitted rate may exceed the rate that the absolute arrival times prove.
constexpr double kMaxProvenRateFactor = 1.3;
/// Exceeds the period at which routers and network cards release batches of packets.
constexpr double kMinStallSeconds = 3e-3;

double get_slope(const TrainPoint& first, const TrainPoint& second) {
  return (second.arrival_s - first.arrival_s) / (second.offset_bytes - first.offset_bytes);
}

std::vector<TrainPoint> compute_lower_hull(const std::vector<TrainPoint>& sorted_points) {
  std::vector<TrainPoint> hull;
  for (const TrainPoint& point : sorted_points) {
    while (hull.size() >= 2 &&
           get_slope(hull[hull.size() - 2], hull.back()) >= get_slope(hull.back(), point)) {
      hull.pop_back();
    }
    hull.push_back(point);
  }
  return hull;
}

/// Returns true if most of the time between two hull points lies in one pause, and the packets
/// after it arrived together. The slope between these points then measures a stall.
bool spans_stall(const std::vector<TrainPoint>& sorted_points, const TrainPoint& first,
                 const TrainPoint& last) {
  const auto begin =
      std::ranges::find(sorted_points, first.offset_bytes, &TrainPoint::offset_bytes);
  const auto end =
      std::ranges::find(sorted_points, last.offset_bytes, &TrainPoint::offset_bytes) + 1;
  // Jitter also causes long pauses, but reorders the packets.
  if (!std::ranges::is_sorted(begin, end, {}, &TrainPoint::arrival_s)) return false;
  const double min_pause_s = std::max(kMinStallSeconds, (last.arrival_s - first.arrival_s) / 3);
  const auto is_pause = [&](const TrainPoint& left, const TrainPoint& right) {
    const double expected_s = get_slope(first, last) * (right.offset_bytes - left.offset_bytes);
    return right.arrival_s - left.arrival_s - expected_s > min_pause_s;
  };
  return std::adjacent_find(begin, end, is_pause) != end;
}

}  // namespace

std::optional<TrainEstimate> estimate_train_rate(std::vector<TrainPoint> points) {
  if (points.size() < 2) return std::nullopt;
  std::sort(points.begin(), points.end(), [](const TrainPoint& left, const TrainPoint& right) {
    return left.offset_bytes < right.offset_bytes;
  });
  const double span_bytes = points.back().offset_bytes - points.front().offset_bytes;
  const double middle_offset = points.front().offset_bytes + span_bytes / 2;
  const std::vector<TrainPoint> hull = compute_lower_hull(points);
  const auto edge_end = std::find_if(hull.begin(), hull.end(), [&](const TrainPoint& point) {
    return point.offset_bytes > middle_offset;
  });
  const double slope = get_slope(*std::prev(edge_end), *edge_end);

  double residual_sum_s = 0;
  double proven_rate = 0;
  for (const TrainPoint& point : points) {
    residual_sum_s += point.arrival_s - edge_end->arrival_s -
                      slope * (point.offset_bytes - edge_end->offset_bytes);
    if (point.offset_bytes <= middle_offset) continue;
    proven_rate = std::max(
        proven_rate, point.offset_bytes / std::max(point.arrival_s, kTimestampResolutionSeconds));
  }
  const double duration_s = std::max(slope * span_bytes, kTimestampResolutionSeconds);
  const double fitted_rate = span_bytes / duration_s;
  const bool was_delayed = fitted_rate > kMaxProvenRateFactor * proven_rate ||
                           spans_stall(points, *std::prev(edge_end), *edge_end);
  // The envelope of n points with uniform scatter is uncertain by about 8 / n mean residuals.
  const auto point_count = static_cast<double>(points.size());
  return TrainEstimate{
      .rate = was_delayed ? proven_rate : fitted_rate,
      .relative_error = 8 * residual_sum_s / (point_count * point_count * duration_s),
      .was_delayed = was_delayed};
}

}  // namespace blockrelay
