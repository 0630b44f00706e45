// Per-link back-off for congestion beyond the node's own uplink.
#pragma once

#include "transport/sent_packet.h"

namespace blockrelay {

/// Limits a link's bytes in flight. The window is fully open until the path shows a standing queue
/// or heavy loss, and opens fully again soon afterwards, so a burst never meets slow start.
class CongestionWindow {
 public:
  /// 200 Mbit/s for 670 ms.
  static constexpr std::size_t kMaxWindowBytes = 16 << 20;

  struct Feedback {
    TimePoint send_time;
    bool is_lost = false;
    /// The packet's queueing delay less that of the node's uplink, if known.
    std::optional<Duration> path_queue_delay;
    /// The link's values before this outcome.
    std::size_t in_flight_bytes = 0;
    double loss_rate = 0;
  };

  void handle_feedback(TimePoint now, const Feedback& feedback);
  /// Takes the bytes per second that the peer reports for its downlink, or 0.
  void set_downlink_rate(TimePoint now, double rate);
  /// Call about once per second.
  void expire_reduction(TimePoint now);
  /// Spreads a reduced window over the RTT, because a burst at the uplink's rate would overflow a
  /// short queue.
  void add_packet(const SentPacket& packet, Duration rtt);
  std::size_t get_window_bytes() const { return window_bytes_; }
  /// Returns the earliest time of the link's next data packet.
  TimePoint get_release_time() const { return release_time_; }

 private:
  /// Consecutively sent packets whose outcomes are evaluated together.
  struct Round {
    TimePoint first_send_time;
    std::size_t packet_count = 0;
    std::size_t lost_count = 0;
    std::size_t max_in_flight_bytes = 0;
    std::optional<Duration> min_queue_delay;
  };

  void finish_round(TimePoint now, const Feedback& last_feedback);
  void grow_window(TimePoint now, TimePoint last_send_time);
  void reduce_window(TimePoint now, double factor, std::size_t min_window_bytes);

  std::size_t window_bytes_ = kMaxWindowBytes;
  TimePoint reduction_time_ = kDistantPast;
  /// When the window last limited the link.
  TimePoint limit_time_ = kDistantPast;
  TimePoint release_time_ = kDistantPast;
  double max_rate_ = 0;
  TimePoint max_rate_expiry_time_ = kDistantPast;
  Round round_;
};

}  // namespace blockrelay
