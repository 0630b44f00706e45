#include "transport/packet_train.h"

#include <algorithm>
#include <vector>

#include "base/check.h"

namespace blockrelay {
namespace {

double get_slope(const TrainPoint& first, const TrainPoint& second) {
  BLOCKRELAY_CHECK(second.offset_bytes > first.offset_bytes);
  return (second.arrival_s - first.arrival_s) / (second.offset_bytes - first.offset_bytes);
}

std::vector<TrainPoint> compute_lower_hull(std::span<const TrainPoint> points) {
  std::vector<TrainPoint> hull;
  for (const TrainPoint& point : points) {
    while (hull.size() >= 2 &&
           get_slope(hull[hull.size() - 2], hull.back()) >= get_slope(hull.back(), point)) {
      hull.pop_back();
    }
    hull.push_back(point);
  }
  return hull;
}

}  // namespace

std::optional<TrainFit> fit_train(std::span<const TrainPoint> points) {
  if (points.size() < 2) return std::nullopt;
  const double last_s = std::ranges::max(points, {}, &TrainPoint::arrival_s).arrival_s;
  const double start_s = (3 * points.front().arrival_s + last_s) / 4;
  const std::size_t early_count =
      std::ranges::find_if(points.subspan(1),
                           [&](const auto& point) { return point.arrival_s >= start_s; }) -
      points.begin();
  // The last early point is kept: if packets arrive in batches, it has waited least.
  points = points.subspan(
      std::clamp(last_s > start_s ? early_count - 1 : 0, points.size() / 4, points.size() - 2));

  const double span_bytes = points.back().offset_bytes - points.front().offset_bytes;
  const std::vector<TrainPoint> hull = compute_lower_hull(points);
  const auto edge_end = std::ranges::upper_bound(hull, points.front().offset_bytes + span_bytes / 2,
                                                 {}, &TrainPoint::offset_bytes);
  const double slope = get_slope(*std::prev(edge_end), *edge_end);
  double residual_sum_s = 0;
  for (const TrainPoint& point : points) {
    residual_sum_s += point.arrival_s - edge_end->arrival_s -
                      slope * (point.offset_bytes - edge_end->offset_bytes);
  }
  return TrainFit{slope, span_bytes, residual_sum_s / static_cast<double>(points.size())};
}

}  // namespace blockrelay
