// The wire format of a packet: a header, an optional acknowledgement, and frames.
// docs/protocol-transport.md has the layout. The read functions throw InputError.
#pragma once

#include <boost/container/static_vector.hpp>

#include "base/wire.h"
#include "transport/transport.h"

namespace blockrelay {

/// A packet whose number is this far below the largest received number is discarded.
constexpr std::uint64_t kReceiveWindowPackets = 1'024;
constexpr std::size_t kMaxAckRangeCount = 32;
/// Keeps the largest acknowledgement within one packet.
constexpr std::size_t kMaxAckArrivalCount = 96;

constexpr std::size_t kMaxGrantBytes = 4;

/// When the receiver acknowledges a packet. It reports arrival times for all but kNone.
enum class AckPolicy : std::uint8_t { kNone, kWithNextAck, kDelayed, kImmediate };

struct PacketHeader {
  std::uint64_t packet_number = 0;
  AckPolicy ack_policy = AckPolicy::kNone;
  bool has_ack = false;
  /// A grant follows the acknowledgement.
  bool has_grant = false;
};

/// The packet numbers [begin, end).
struct PacketRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

struct PacketArrival {
  std::uint64_t packet_number = 0;
  /// From the packet's arrival until the acknowledgement was written.
  Duration age{};
};

struct Acknowledgement {
  /// The time since the acknowledging side added the link.
  Duration timestamp{};
  /// Not empty; disjoint, descending and within the receive window. Ranges repeat earlier
  /// acknowledgements, which may have been lost.
  boost::container::static_vector<PacketRange, kMaxAckRangeCount> ranges;
  /// Packets that no earlier acknowledgement has reported.
  boost::container::static_vector<PacketArrival, kMaxAckArrivalCount> arrivals;
};

/// The fragment types have the values of their Channel.
/// kDownlinkRate has a u32: its sender's downlink rate in kB/s, or 0 if that is unknown.
/// kMtuFailure has no payload, and says that its sender's full-size packets do not arrive.
enum class FrameType : std::uint8_t {
  kControlFragment,
  kBulkFragment,
  kDatagram,
  kPadding,
  kDownlinkRate = 6,
  kMtuFailure = 7
};

struct FrameHeader {
  FrameType type = FrameType::kPadding;
  std::size_t payload_bytes = 0;
  /// For fragments only.
  std::uint64_t sequence_number = 0;
  bool is_message_end = false;
};

constexpr bool is_fragment_type(FrameType type) { return type <= FrameType::kBulkFragment; }

/// Returns the first byte of a packet, which write_packet_header also writes.
std::uint8_t encode_packet_flags(const PacketHeader& header);
void write_packet_header(WireWriter& writer, const PacketHeader& header);
PacketHeader read_packet_header(WireReader& reader);

void write_acknowledgement(WireWriter& writer, const Acknowledgement& ack);
Acknowledgement read_acknowledgement(WireReader& reader);

/// rate is in bytes per second.
void write_grant(WireWriter& writer, double rate);
double read_grant(WireReader& reader);

inline FrameHeader make_datagram_header(const OutgoingDatagram& datagram) {
  return {FrameType::kDatagram, datagram.head.size() + datagram.tail.bytes.size()};
}

/// Returns the size of the frame, including its payload.
std::size_t get_frame_bytes(const FrameHeader& header);
void write_frame_header(WireWriter& writer, const FrameHeader& header);
FrameHeader read_frame_header(WireReader& reader);

}  // namespace blockrelay
