// Per-link back-off for congestion beyond the node's own uplink.
#pragma once

#include <limits>

#include "transport/measurement.h"

namespace blockrelay {

/// A link loses this share of its packets only if its rate is too high.
constexpr double kMaxRandomLossRate = 0.15;

/// Limits a link's rate. There is no limit until the path shows a standing queue or heavy loss, or
/// the peer reports its downlink's rate, so a burst never meets slow start.
class PathLimiter {
 public:
  /// 200 Mbit/s for 670 ms.
  static constexpr std::size_t kMaxInFlightBytes = 16 << 20;

  /// queue_delay excludes that of the node's uplink. loss_rate is the link's moving average.
  void handle_outcome(TimePoint now, const SentPacket& packet, bool is_lost,
                      std::optional<Duration> queue_delay, double loss_rate);
  /// Takes the bytes per second that the peer reports for its downlink, or 0.
  void set_downlink_rate(TimePoint now, double rate);
  void clear_congestion_limit() { congestion_limit_ = {}; }
  /// Takes the grant of each acknowledgement. While it lasts, neither delay nor loss lowers the
  /// limit, because the peer's DownlinkAllocator reacts to its own queue.
  void set_grant(TimePoint now, std::optional<double> rate);
  bool has_grant(TimePoint now) const { return now < grant_.expiry_time; }
  /// Returns true if a run could overflow the path's queue. A grant implies a queue with room.
  bool needs_single_packets(TimePoint now) const {
    return now < congestion_limit_.expiry_time ||
           (now < downlink_limit_.expiry_time && !has_grant(now));
  }
  void add_packet(const SentPacket& packet, Duration rtt);
  /// Returns the earliest time of the link's next data packet.
  TimePoint get_release_time() const { return release_time_; }

 private:
  struct Limit {
    double get_rate(TimePoint now) const {
      return now < expiry_time ? rate : std::numeric_limits<double>::infinity();
    }

    double rate = 0;
    TimePoint expiry_time = kDistantPast;
  };

  /// Consecutively sent packets whose outcomes are evaluated together.
  struct Interval {
    TimePoint first_send_time;
    std::size_t sent_bytes = 0;
    std::size_t lost_bytes = 0;
    std::optional<Duration> min_queue_delay;
  };

  void finish_interval(TimePoint now, TimePoint last_send_time, double loss_rate);

  Limit congestion_limit_;
  Limit downlink_limit_;
  Limit grant_;
  /// The limit returns to this rate once the queue has drained.
  double drained_rate_ = 0;
  /// When the limit was last reduced or restored. Earlier packets say nothing about it.
  TimePoint step_time_ = kDistantPast;
  TimePoint last_send_time_ = kDistantPast;
  TimePoint release_time_ = kDistantPast;
  Interval interval_;
  /// That of the previous interval, unless a reduction has followed it.
  std::optional<Duration> previous_queue_delay_;
};

}  // namespace blockrelay
