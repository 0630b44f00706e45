// Holds packets until their time.
#pragma once

#include <algorithm>

#include "testnet/emulator/gateway_socket.h"

namespace blockrelay::testnet {

/// Complexity: O(1) per packet with sequential memory access, where a heap of all packets in flight
/// would miss the cache at each level.
class TimingWheel {
 public:
  void add_packet(Packet packet) {
    buckets_[std::max(get_tick(packet.time), current_tick_) % kBucketCount].push_back(
        std::move(packet));
  }

  /// Replaces packets with those that are due, in the order of their times. now never decreases.
  void take_due_packets(TimePoint now, std::vector<Packet>& packets) {
    packets.clear();
    const std::int64_t first_tick = std::max(current_tick_, get_tick(now) - kBucketCount + 1);
    current_tick_ = get_tick(now);
    for (std::int64_t tick = first_tick; tick <= current_tick_; ++tick) {
      std::erase_if(buckets_[tick % kBucketCount], [&](Packet& packet) {
        if (packet.time > now) return false;
        packets.push_back(std::move(packet));
        return true;
      });
    }
    std::ranges::stable_sort(packets, {}, &Packet::time);
  }

  /// Returns the earliest time of a packet, or max_time if that is earlier.
  TimePoint find_next_time(TimePoint max_time) const {
    for (std::int64_t tick = current_tick_; tick <= get_tick(max_time); ++tick) {
      for (const Packet& packet : buckets_[tick % kBucketCount]) {
        max_time = std::min(max_time, packet.time);
      }
    }
    return max_time;
  }

 private:
  /// A packet that is due after a whole turn stays in its bucket.
  static constexpr Duration kTickDuration = 250us;
  static constexpr std::int64_t kBucketCount = 1'024;

  static std::int64_t get_tick(TimePoint time) { return time.time_since_epoch() / kTickDuration; }

  std::array<std::vector<Packet>, kBucketCount> buckets_;
  std::int64_t current_tick_ = 0;
};

}  // namespace blockrelay::testnet
