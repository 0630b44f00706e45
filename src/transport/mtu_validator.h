// Detects a path that delivers small packets but drops large ones.
#pragma once

#include <algorithm>

#include "transport/sent_packet.h"

namespace blockrelay {

/// Losses of large packets start a series of single full-size probes, which ends when a packet of
/// the lost size is delivered. Rationale: congestion and outages also drop many large packets in a
/// row, but not single ones for seconds while the small packets between them arrive.
class MtuValidator {
 public:
  /// Takes every outcome, except the losses of an outage.
  void handle_outcome(TimePoint now, const SentPacket& packet, bool is_lost) {
    if (packet.wire_bytes <= kMinPathMtu) return;
    if (!is_lost) {
      if (packet.wire_bytes >= min_lost_bytes_) *this = {};
      return;
    }
    min_lost_bytes_ = std::min<std::size_t>(min_lost_bytes_, packet.wire_bytes);
    if (++lost_count_ == kMinLostCount) probe_time_ = now + kProbeInterval;
    if (packet.send_time == last_probe_time_ && probe_time_ == kNoDeadline) {
      last_probe_time_ = kDistantPast;
      if (++failed_probe_count_ < kMaxProbeCount) probe_time_ = now + kProbeInterval;
    }
  }

  /// An outage hides the outcome of the pending probe, so the series starts again.
  void handle_outage() { *this = {}; }
  /// Returns when the link must send a packet of kMaxPacketBytes, and call record_probe.
  TimePoint get_probe_time() const { return probe_time_; }
  void record_probe(TimePoint now) {
    last_probe_time_ = now;
    probe_time_ = kNoDeadline;
  }
  /// While true, large packets would probably be wasted.
  bool is_failing() const { return failed_probe_count_ >= kMaxProbeCount / 4; }
  bool has_failed() const { return failed_probe_count_ >= kMaxProbeCount; }

 private:
  /// Every IPv4 host accepts this size.
  static constexpr std::size_t kMinPathMtu = 576;
  static constexpr std::size_t kMinLostCount = 3;
  /// At 30% random loss, one series in two million fails. Fewer or faster probes would replace a
  /// defective link sooner, and a congested one more often.
  static constexpr unsigned kMaxProbeCount = 12;
  static constexpr Duration kProbeInterval = 100ms;

  std::size_t lost_count_ = 0;
  std::size_t min_lost_bytes_ = SIZE_MAX;
  unsigned failed_probe_count_ = 0;
  TimePoint probe_time_ = kNoDeadline;
  TimePoint last_probe_time_ = kDistantPast;
};

}  // namespace blockrelay
