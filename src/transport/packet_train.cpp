#include "transport/packet_train.h"

#include "transport/order_statistics.h"

namespace blockrelay {
namespace {

struct Point {
  /// The wire bytes of the train, on all of its links, up to this packet.
  double offset_bytes = 0;
  double arrival_s = 0;
};

double get_slope(const Point& first, const Point& second) {
  return (second.arrival_s - first.arrival_s) / (second.offset_bytes - first.offset_bytes);
}

std::vector<Point> compute_lower_hull(std::span<const Point> points) {
  std::vector<Point> hull;
  for (const Point& point : points) {
    while (hull.size() >= 2 &&
           get_slope(hull[hull.size() - 2], hull.back()) >= get_slope(hull.back(), point)) {
      hull.pop_back();
    }
    hull.push_back(point);
  }
  return hull;
}

/// Fits the line that lies below two or more points and is closest to them. Rationale: jitter,
/// batching and stalls only ever delay a packet. The first quarter of the points and of the time is
/// omitted, because a token bucket passes the start of a train at once.
TrainFit fit_line(std::span<const Point> points) {
  const Point first = points.front();
  const double last_s = std::ranges::max(points, {}, &Point::arrival_s).arrival_s;
  const double start_s = (3 * first.arrival_s + last_s) / 4;
  const std::size_t early_count =
      std::ranges::find_if(points.subspan(1),
                           [&](const Point& point) { return point.arrival_s >= start_s; }) -
      points.begin();
  // The last early point is kept: if packets arrive in batches, it has waited least.
  points = points.subspan(
      std::clamp(last_s > start_s ? early_count - 1 : 0, points.size() / 4, points.size() - 2));

  const double span_bytes = points.back().offset_bytes - points.front().offset_bytes;
  const std::vector<Point> hull = compute_lower_hull(points);
  const auto edge_end = std::ranges::upper_bound(hull, points.front().offset_bytes + span_bytes / 2,
                                                 {}, &Point::offset_bytes);
  const double slope = get_slope(*std::prev(edge_end), *edge_end);
  const auto get_residual_s = [&](const Point& point) {
    return point.arrival_s - edge_end->arrival_s -
           slope * (point.offset_bytes - edge_end->offset_bytes);
  };
  double residual_s = 0;
  for (const Point& point : points) residual_s += get_residual_s(point) / points.size();
  return {slope, span_bytes, residual_s, std::max(get_residual_s(first) - residual_s, 0.0)};
}

double compute_rate(double packet_count, Duration duration) {
  return packet_count * kMaxWireBytes / to_seconds(std::max(duration, Duration(1)));
}

}  // namespace

PacketTrain::PacketTrain(TimePoint now, const Shape& shape, std::vector<std::size_t> link_indexes)
    : shape_(shape),
      link_indexes_(std::move(link_indexes)),
      outcomes_(shape.head_length + shape.tail_length),
      start_time_(now) {}

// A full queue accepts packets periodically, so single packets in turn would favour some links.
std::size_t PacketTrain::get_link_slot(std::size_t index) const {
  return (index < shape_.head_length ? index : (index - shape_.head_length) / kMinPacketsPerLink) %
         link_indexes_.size();
}

TimePoint PacketTrain::get_release_time() const {
  if (sent_count_ < shape_.head_length) return kDistantPast;
  return head_end_time_.value_or(last_send_time_) +
         from_seconds((sent_count_ + 1 - shape_.head_length) * kMaxWireBytes /
                      shape_.tail_send_rate);
}

PacketTrain::Packet PacketTrain::pop_packet(TimePoint now) {
  if (head_end_time_) {
    max_tail_gap_ = std::max(max_tail_gap_, now - std::max(last_send_time_, *head_end_time_));
  }
  last_send_time_ = now;
  const std::size_t slot = get_link_slot(sent_count_++);
  std::size_t next_index = sent_count_;
  while (next_index < outcomes_.size() && get_link_slot(next_index) != slot) ++next_index;
  return {link_indexes_[slot], next_index == outcomes_.size()};
}

void PacketTrain::confirm_departure(TimePoint now) {
  if (sent_count_ == shape_.head_length && !head_end_time_) head_end_time_ = now;
}

void PacketTrain::handle_outcome(const SentPacket& packet, const PacketOutcome& outcome) {
  // The packet may belong to an earlier train.
  if (packet.send_time < start_time_ || packet.measurement_number >= sent_count_) return;
  Outcome& result = outcomes_[packet.measurement_number];
  ++outcome_count_;
  result.is_delivered = !outcome.is_lost;
  if (!outcome.delay) return;
  result.arrival_time = packet.send_time.time_since_epoch() + outcome.delay->one_way_delay;
}

bool PacketTrain::is_complete(TimePoint now) const {
  return outcome_count_ == outcomes_.size() ||
         (!is_sending() && now - last_send_time_ > kFeedbackTimeout);
}

// A full queue still accepts an occasional packet, whose offset would include the dropped ones.
// This finds the prefix in which deliveries most outweigh losses. Random loss hardly shortens it.
std::size_t PacketTrain::count_accepted_packets() const {
  std::size_t best_count = 0;
  int score = 0;
  int best_score = 0;
  for (std::size_t index = 0; index < shape_.head_length; ++index) {
    score += outcomes_[index].is_delivered ? 2 : -3;
    if (score < best_score) continue;
    best_score = score;
    best_count = index + 1;
  }
  return best_score > 0 ? best_count : 0;
}

double PacketTrain::compute_delivered_tail_share() const {
  std::vector<double> sent_counts(link_indexes_.size());
  std::vector<double> shares(link_indexes_.size());
  for (std::size_t index = shape_.head_length; index < outcomes_.size(); ++index) {
    const std::size_t slot = get_link_slot(index);
    shares[slot] += ((outcomes_[index].is_delivered ? 1 : 0) - shares[slot]) / ++sent_counts[slot];
  }
  return select_value(shares, shares.size() / 2);
}

TrainResult PacketTrain::compute_result() const {
  TrainResult result{.accepted_count = count_accepted_packets()};
  // Fewer losses at the end can be random, or the effect of reordering.
  result.has_overflowed = shape_.head_length - result.accepted_count >
                          std::max(shape_.head_length / 4, kMinPacketsPerLink);
  for (std::size_t slot = 0; slot < link_indexes_.size(); ++slot) {
    std::vector<Point> points;
    for (std::size_t index = slot; index < result.accepted_count; index += link_indexes_.size()) {
      if (const auto& time = outcomes_[index].arrival_time) {
        points.push_back({static_cast<double>(index * kMaxWireBytes), to_seconds(*time)});
      }
    }
    if (points.size() < 2) continue;
    result.fits.push_back(fit_line(points));
    result.fitted_links.set(static_cast<LinkId>(link_indexes_[slot]));
  }
  const TimePoint head_end_time = head_end_time_.value_or(start_time_);
  result.max_visible_rate = compute_rate(shape_.head_length, head_end_time - start_time_);
  if (result.has_overflowed && shape_.tail_length > 0) {
    result.tail_rate = compute_rate(compute_delivered_tail_share() * shape_.tail_length,
                                    last_send_time_ - head_end_time);
    // At a higher rate, the queue would have emptied during the gap.
    result.max_visible_rate =
        std::min(result.max_visible_rate, compute_rate(result.accepted_count + 1, max_tail_gap_));
  }
  return result;
}

}  // namespace blockrelay
