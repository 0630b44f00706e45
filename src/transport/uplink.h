// The state that all links of a node share.
#pragma once

#include "transport/pacer.h"
#include "transport/uplink_monitor.h"
#include "transport/uplink_prober.h"

namespace blockrelay {

class Uplink {
 public:
  explicit Uplink(std::optional<double> max_rate) : controller(max_rate) {}
  Uplink(const Uplink&) = delete;

  void add_packet(LinkId link_id, SentPacket& packet) {
    monitor.add_packet(link_id, packet);
    if (packet.kind == PacketKind::kTrain) {
      prober.add_packet(packet);
      if (pacer.get_release_time() > packet.send_time + kMaxWaitAfterTrain) return;
    }
    pacer.add_packet(packet.send_time, packet.wire_bytes, controller.get_pacing_rate(),
                     has_recent_loss());
  }

  /// Returns the earliest time of the next packet.
  TimePoint get_release_time() const {
    return prober.is_sending_train() ? prober.get_release_time() : pacer.get_release_time();
  }

  Duration get_transmission_time(std::size_t wire_bytes) const {
    return from_seconds(static_cast<double>(wire_bytes) / controller.get_pacing_rate());
  }

  void handle_outcome(LinkId link_id, const SentPacket& packet, const PacketOutcome& outcome) {
    monitor.handle_outcome(link_id, packet, outcome);
    loss_countdown_ = outcome.is_lost ? kLossHistoryPackets : std::max(loss_countdown_ - 1, 0);
  }

  /// Returns true unless enough packets have been delivered since the last loss on any link.
  bool has_recent_loss() const { return loss_countdown_ > 0; }

  Pacer pacer;
  RateController controller;
  UplinkMonitor monitor{controller};
  UplinkProber prober{controller};

 private:
  /// An ordinary queue has sent or dropped a train by then, whatever the estimate says.
  static constexpr Duration kMaxWaitAfterTrain = 100ms;
  /// Twice the mean distance between bursts of 10 packets at 1% loss.
  static constexpr int kLossHistoryPackets = 2'000;

  int loss_countdown_ = kLossHistoryPackets / 10;
};

}  // namespace blockrelay
