// The queue in front of an uplink or a downlink.
#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "base/clock.h"

namespace blockrelay::testnet {

struct QueueConfig {
  /// An empty queue accepts any packet.
  Duration capacity{};
  /// A fluid that enters continuously, so it slows the rate at which the backlog drains.
  double background_rate = 0;
  double burst_bytes = 0;
  bool has_fair_queueing = false;
};

/// A drop-tail queue behind a token bucket, represented by the time that its contents need to
/// leave.
///
/// Fair queueing is a fluid model: all flows with a backlog drain equally, and a full queue drops
/// from the longest one. A packet's departure time is fixed on its arrival, so a flow that starts
/// later delays only later packets.
class PacketQueue {
 public:
  void set_config(const QueueConfig& config) { config_ = config; }
  /// May be called by another thread than add_packet.
  void set_rate(double rate) { rate_.store(rate, std::memory_order_relaxed); }
  /// Returns the time at which the packet's last byte leaves, or std::nullopt if the queue is full.
  std::optional<TimePoint> add_packet(TimePoint now, std::uint64_t flow_id, std::size_t wire_bytes);
  /// Returns the time that the last accepted packet spends behind other traffic.
  Duration get_last_wait_time() const { return from_seconds(last_wait_s_); }

 private:
  struct Flow {
    std::uint64_t flow_id = 0;
    double backlog_s = 0;
    TimePoint departure_time = kDistantPast;
  };

  void drain_flows(double drained_s);
  std::optional<TimePoint> add_flow_packet(std::uint64_t flow_id, double queued_s, bool is_full);

  QueueConfig config_;
  std::atomic<double> rate_ = 0;
  TimePoint update_time_ = kDistantPast;
  /// Negative while the bucket has tokens.
  double backlog_s_ = 0;
  double last_wait_s_ = 0;
  std::vector<Flow> flows_;
};

}  // namespace blockrelay::testnet
