// Spaces the packets of all links.
#pragma once

#include <algorithm>

#include "transport/sent_packet.h"

namespace blockrelay {

/// Tracks when the uplink will have sent everything, and releases one quantum of packets shortly
/// before then. Every packet waits here: it would otherwise wait as long in the router, where it
/// could be neither overtaken nor merged with another.
class Pacer {
 public:
  /// Returns the earliest time of the next packet.
  TimePoint get_release_time() const { return release_time_; }

  /// Returns the number of full-size packets that completes the current quantum, at least 1.
  std::size_t get_run_length(TimePoint now, double rate, bool has_recent_loss) const {
    const Duration free_time =
        now + kLeadTime + get_quantum(rate, has_recent_loss) - get_start_time(now);
    return 1 +
           static_cast<std::size_t>(std::max(to_seconds(free_time), 0.0) * rate / kMaxWireBytes);
  }

  void add_packet(TimePoint now, std::size_t wire_bytes, double rate, bool has_recent_loss) {
    const Duration transmission_time = from_seconds(static_cast<double>(wire_bytes) / rate);
    const Duration quantum = get_quantum(rate, has_recent_loss);
    drain_time_ = get_start_time(now) + transmission_time;
    is_idle_ = false;
    if (drain_time_ >= now + kLeadTime + quantum) release_time_ = drain_time_ - kLeadTime;
  }

  /// Call when a packet could have been sent, but none was available.
  void mark_idle() { is_idle_ = true; }

 private:
  /// A larger quantum saves wake-ups, and needs a longer queue in the router.
  static constexpr double kQuantumBytes = 5'000;
  static constexpr Duration kMinQuantum = 1ms;
  static constexpr Duration kMaxQuantum = 4ms;
  /// The uplink stays busy if a timer is at most this late.
  static constexpr Duration kLeadTime = 500us;
  /// A later timer releases a larger burst, up to this limit. The resulting queue keeps the uplink
  /// busy during the next such delay.
  static constexpr Duration kMaxLateness = 30ms;

  /// After a loss the quantum is minimal, because the queue may hold only a packet or two.
  static Duration get_quantum(double rate, bool has_recent_loss) {
    return std::clamp(from_seconds(kQuantumBytes / rate), kMinQuantum,
                      has_recent_loss ? kMinQuantum : kMaxQuantum);
  }
  TimePoint get_start_time(TimePoint now) const {
    return std::max(drain_time_, is_idle_ ? now : now - kMaxLateness);
  }

  TimePoint drain_time_ = kDistantPast;
  TimePoint release_time_ = kDistantPast;
  bool is_idle_ = true;
};

}  // namespace blockrelay
