#include "transport/packet_train.h"

#include <algorithm>

namespace blockrelay {
namespace {

/// Interrupt coalescing can give this many seconds of packets one timestamp.
constexpr double kTimestampResolutionSeconds = 200e-6;
/// How far the fitted rate may exceed the rate that the absolute arrival times prove.
constexpr double kMaxProvenRateFactor = 1.3;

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
  const bool was_delayed = fitted_rate > kMaxProvenRateFactor * proven_rate;
  // The envelope of n points with uniform scatter is uncertain by about 8 / n mean residuals.
  const auto point_count = static_cast<double>(points.size());
  return TrainEstimate{
      .rate = was_delayed ? proven_rate : fitted_rate,
      .relative_error = 8 * residual_sum_s / (point_count * point_count * duration_s),
      .was_delayed = was_delayed};
}

}  // namespace blockrelay
