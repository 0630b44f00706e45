#include "transport/packet_format.h"

#include "base/arithmetic.h"

namespace blockrelay {
namespace {

constexpr std::uint8_t kAckPolicyMask = 3;
constexpr std::uint8_t kHasAckFlag = 4;
constexpr std::uint8_t kHasGrantFlag = 8;
constexpr std::uint64_t kMaxGrantKilobytesPerSecond = (1 << 7 * kMaxGrantBytes) - 1;
constexpr std::uint16_t kFrameTypeMask = 3;
constexpr std::uint16_t kMessageEndFlag = 4;
constexpr unsigned kPayloadBytesShift = 3;
/// Packet and sequence numbers occupy at most 8 bytes, and never wrap.
constexpr std::uint64_t kMaxWireNumber = (std::uint64_t{1} << 56) - 1;
/// 35 years. Sums and differences of a few such values fit in a Duration.
constexpr std::uint64_t kMaxTimestampMicroseconds = std::uint64_t{1} << 50;

static_assert((1 + 8) + (2 + 8) + kMaxDatagramBytes <= kMaxPacketBytes);

}  // namespace

std::uint8_t encode_packet_flags(const PacketHeader& header) {
  return static_cast<std::uint8_t>(header.ack_policy) | (header.has_ack ? kHasAckFlag : 0) |
         (header.has_grant ? kHasGrantFlag : 0);
}

void write_packet_header(WireWriter& writer, const PacketHeader& header) {
  writer.write_varint(encode_packet_flags(header));
  writer.write_varint(header.packet_number);
}

PacketHeader read_packet_header(WireReader& reader) {
  const auto flags = reader.read_integer<std::uint8_t>("packet_flags");
  check_range("packet_flags", flags, 0, kAckPolicyMask | kHasAckFlag | kHasGrantFlag);
  return {.packet_number = reader.read_varint("packet_number", kMaxWireNumber),
          .ack_policy = static_cast<AckPolicy>(flags & kAckPolicyMask),
          .has_ack = (flags & kHasAckFlag) != 0,
          .has_grant = (flags & kHasGrantFlag) != 0};
}

void write_acknowledgement(WireWriter& writer, const Acknowledgement& ack) {
  const std::uint64_t end_number = ack.ranges.front().end;
  writer.write_varint(ack.timestamp / 1us);
  writer.write_varint(end_number);
  writer.write_varint(ack.ranges.size());
  for (std::size_t index = 0; index < ack.ranges.size(); ++index) {
    if (index > 0) writer.write_varint(ack.ranges[index - 1].begin - ack.ranges[index].end);
    writer.write_varint(ack.ranges[index].end - ack.ranges[index].begin);
  }
  writer.write_varint(ack.arrivals.size());
  for (const PacketArrival& arrival : ack.arrivals) {
    writer.write_varint(end_number - 1 - arrival.packet_number);
    writer.write_varint(arrival.age / 1us);
  }
}

Acknowledgement read_acknowledgement(WireReader& reader) {
  Acknowledgement ack;
  const std::uint64_t timestamp_us = reader.read_varint("ack_timestamp", kMaxTimestampMicroseconds);
  ack.timestamp = std::chrono::microseconds(timestamp_us);
  const std::uint64_t end_number =
      check_range("ack_end_number", reader.read_varint("ack_end_number"), 1, kMaxWireNumber);
  const std::uint64_t min_number = end_number - std::min(end_number, kReceiveWindowPackets);

  const std::size_t range_count =
      check_range("ack_range_count", reader.read_varint("ack_range_count"), 1, kMaxAckRangeCount);
  for (std::uint64_t end = end_number; ack.ranges.size() < range_count;) {
    if (!ack.ranges.empty()) end -= reader.read_varint("ack_gap_length", end - min_number);
    ack.ranges.push_back({end - reader.read_varint("ack_range_length", end - min_number), end});
    end = ack.ranges.back().begin;
  }

  ack.arrivals.resize(reader.read_varint("ack_arrival_count", kMaxAckArrivalCount));
  for (PacketArrival& arrival : ack.arrivals) {
    arrival.packet_number =
        end_number - 1 - reader.read_varint("arrival_offset", end_number - 1 - min_number);
    arrival.age = std::chrono::microseconds(reader.read_varint("arrival_age", timestamp_us));
  }
  return ack;
}

void write_grant(WireWriter& writer, double rate) {
  writer.write_varint(
      static_cast<std::uint64_t>(std::min<double>(rate / 1e3, kMaxGrantKilobytesPerSecond)));
}

double read_grant(WireReader& reader) {
  return 1e3 * static_cast<double>(reader.read_varint("grant", kMaxGrantKilobytesPerSecond));
}

std::size_t get_frame_bytes(const FrameHeader& header) {
  const std::size_t number_bytes =
      divide_rounding_up(std::bit_width(header.sequence_number | 1), 7);
  return sizeof(std::uint16_t) + (is_fragment_type(header.type) ? number_bytes : 0) +
         header.payload_bytes;
}

void write_frame_header(WireWriter& writer, const FrameHeader& header) {
  writer.write_integer(static_cast<std::uint16_t>(header.payload_bytes << kPayloadBytesShift |
                                                  (header.is_message_end ? kMessageEndFlag : 0) |
                                                  static_cast<std::uint16_t>(header.type)));
  if (is_fragment_type(header.type)) writer.write_varint(header.sequence_number);
}

FrameHeader read_frame_header(WireReader& reader) {
  const auto bits = reader.read_integer<std::uint16_t>("frame_header");
  FrameHeader header{.type = static_cast<FrameType>(bits & kFrameTypeMask),
                     .payload_bytes = check_range("frame_payload_bytes", bits >> kPayloadBytesShift,
                                                  0, kMaxDatagramBytes),
                     .is_message_end = (bits & kMessageEndFlag) != 0};
  if (is_fragment_type(header.type)) {
    header.sequence_number = reader.read_varint("sequence_number", kMaxWireNumber);
  } else if (header.is_message_end) {
    header.type = static_cast<FrameType>(bits & (kFrameTypeMask | kMessageEndFlag));
  }
  return header;
}

}  // namespace blockrelay
