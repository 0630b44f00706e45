// A TCP sender with unlimited data, which competes with a node for its uplink.
#pragma once

#include <deque>
#include <optional>

#include "base/clock.h"

namespace blockrelay::testnet {

/// CUBIC (RFC 9438), clocked by one acknowledgement per packet. Windows count packets.
class CubicFlow {
 public:
  static constexpr std::size_t kPacketBytes = 1'500;

  CubicFlow(TimePoint now, Duration base_rtt) : base_rtt_(base_rtt), time_(now) {}

  /// Processes acknowledgements until the window has room, and returns that time, or std::nullopt
  /// if it is after end_time. The caller then offers a packet to the queue, and calls add_packet.
  std::optional<TimePoint> poll_send_time(TimePoint end_time);
  /// departure_time is absent if the queue has dropped the packet.
  void add_packet(std::optional<TimePoint> departure_time);

 private:
  struct Packet {
    TimePoint send_time;
    TimePoint outcome_time;
    bool is_lost = false;
  };

  void grow_window();
  void reduce_window();

  Duration base_rtt_;
  TimePoint time_;
  std::deque<Packet> in_flight_packets_;
  double window_ = 10;
  double reno_window_ = 0;
  double max_window_ = 0;
  /// Absent during slow start.
  std::optional<TimePoint> reduction_time_;
  /// The time from the reduction until the window regains max_window_.
  double recovery_s_ = 0;
};

}  // namespace blockrelay::testnet
