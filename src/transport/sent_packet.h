// What the sender records about a packet, and what it later learns.
#pragma once

#include "transport/transport.h"

namespace blockrelay {

/// The overhead that every rate and window includes. IP, UDP and the record add 48 to 77 B.
constexpr std::size_t kPacketOverheadBytes = 65;
constexpr std::size_t kMaxWireBytes = kMaxPacketBytes + kPacketOverheadBytes;

/// Only kRegular and kTrain packets are acknowledged promptly, and count as in flight.
enum class PacketKind : std::uint8_t { kAckOnly, kKeepalive, kRegular, kTrain };

struct SentPacket {
  TimePoint send_time;
  /// Identifies a kTrain packet to the PacketTrain, and any other's interval to the UplinkMonitor.
  std::uint32_t measurement_number = 0;
  std::uint16_t wire_bytes = 0;
  PacketKind kind = PacketKind::kAckOnly;
  /// Fragments or datagrams, not padding, fill more than half of the packet.
  bool has_load = false;

  bool is_in_flight() const { return kind >= PacketKind::kRegular; }
};

struct DelaySample {
  /// Includes the unknown offset between the two nodes' clocks.
  Duration one_way_delay{};
  /// The excess of one_way_delay over the link's recent minimum.
  Duration queue_delay{};
};

struct PacketOutcome {
  bool is_lost = false;
  /// Absent if the packet, or its first acknowledgement, was lost.
  std::optional<DelaySample> delay;
};

/// What one acknowledgement or timeout reveals. Each packet other than kAckOnly is reported once.
struct AckReport {
  std::vector<std::pair<SentPacket, PacketOutcome>> packets;
  std::vector<std::uint64_t> lost_datagram_tags;
  /// These three are the link's values before the report. The losses of an outage, in which the
  /// link was unresponsive, are not congestion.
  std::size_t in_flight_bytes = 0;
  double loss_rate = 0;
  bool is_outage = false;
};

struct ReceivedPacket {
  TimePoint arrival_time;
  std::size_t wire_bytes = 0;
  /// The gap after the link's largest earlier packet number. Negative if the packet is reordered.
  std::int64_t skipped_count = 0;
  /// As in SentPacket.
  bool has_load = false;
  /// For FairShares::charge_input.
  std::size_t input_cost = 0;
  /// Known if the packet has an acknowledgement. Includes the offset between the two nodes' clocks.
  std::optional<Duration> one_way_delay;
  /// The bytes per second that the peer reports for its downlink, or 0 to withdraw a report.
  std::optional<double> downlink_rate;
  /// The bytes per second that the peer grants this node. An acknowledgement without one ends it.
  std::optional<double> grant;
};

/// Loss rates cover this many packets, so that one loss burst does not resemble congestion.
constexpr unsigned kLossSampleCount = 256;

/// Returns the new moving average.
inline double update_loss_rate(double loss_rate, bool is_lost) {
  // Unlike the loss rate, the delivery rate never decays to subnormal values, which are slow.
  const double delivery_rate = 1 - loss_rate;
  return 1 - (delivery_rate + ((is_lost ? 0 : 1) - delivery_rate) / kLossSampleCount);
}

}  // namespace blockrelay
