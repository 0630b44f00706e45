// Spaces the packets of all links.
#pragma once

#include <algorithm>

#include "transport/measurement.h"

namespace blockrelay {

/// Tracks when the uplink will have sent everything, and then releases one quantum of packets.
/// Every packet waits here: it would otherwise wait as long in the router, where it could be
/// neither overtaken nor merged with another.
class Pacer {
 public:
  /// max_rate is the upload limit, and is infinite if there is none.
  explicit Pacer(double max_rate) : max_rate_(max_rate) {}

  /// Decides how many packets leave together. A large quantum saves wake-ups, but must fit in the
  /// router's queue. Its runs, each for one link, save system calls, but delay the other links.
  void set_rate(double rate, std::size_t queue_room, bool is_host_overloaded) {
    seconds_per_byte_ = 1 / rate;
    const auto count_packets = [&](Duration duration) {
      const double count = std::min(rate * to_seconds(duration) / kMaxWireBytes, queue_room / 4.0);
      return std::max<std::size_t>(static_cast<std::size_t>(count), 1);
    };
    run_length_ = count_packets(is_host_overloaded ? kMaxQuantum : kRunDuration);
    // The packet that crosses this limit is the last, and may be slightly shorter than the maximum.
    quantum_ = get_transmission_time((count_packets(kMaxQuantum) - 0.5) * kMaxWireBytes);
  }

  /// Returns the earliest time of the next packet.
  TimePoint get_release_time() const { return release_time_; }

  std::size_t get_run_length() const { return run_length_; }

  void add_packet(TimePoint now, std::size_t wire_bytes) {
    drain_time_ = get_start_time(now) + get_transmission_time(static_cast<double>(wire_bytes));
    is_idle_ = false;
    if (drain_time_ >= now + quantum_) release_time_ = drain_time_;
  }

  /// An ordinary queue has sent or dropped a train within kMaxPacketGap at any rate. The upload
  /// limit applies to the rest of the train too.
  void add_train_packet(TimePoint now) {
    if (drain_time_ < now + kMaxPacketGap) return add_packet(now, kMaxWireBytes);
    drain_time_ += from_seconds(kMaxWireBytes / max_rate_);
    release_time_ = drain_time_;
  }

  /// Takes the time of bytes that have bypassed the pacer, at the upload limit.
  void charge_upload(TimePoint now, std::size_t wire_bytes) {
    drain_time_ = get_start_time(now) + from_seconds(wire_bytes / max_rate_);
    if (drain_time_ >= now + quantum_) release_time_ = drain_time_;
  }

  /// Call when a packet could have been sent, but none was available.
  void mark_idle() { is_idle_ = true; }

 private:
  static constexpr Duration kRunDuration = 500us;
  /// A later timer releases a larger quantum, up to this limit. The resulting queue keeps the
  /// uplink busy during the next such delay.
  static constexpr Duration kMaxLateness = 30ms;

  Duration get_transmission_time(double wire_bytes) const {
    return from_seconds(wire_bytes * seconds_per_byte_);
  }
  TimePoint get_start_time(TimePoint now) const {
    return std::max(drain_time_, is_idle_ ? now : now - kMaxLateness);
  }

  double max_rate_;
  double seconds_per_byte_ = 0;
  std::size_t run_length_ = 1;
  Duration quantum_{};
  TimePoint drain_time_ = kDistantPast;
  TimePoint release_time_ = kDistantPast;
  bool is_idle_ = true;
};

}  // namespace blockrelay
