// The prefix of every stream datagram, and the tag by which its loss is reported.
#pragma once

#include "base/wire.h"
#include "propagation/message_type.h"
#include "transport/transport.h"

namespace blockrelay {

/// A node's short name for one of its streams. The announcement binds it on each link.
using StreamHandle = std::uint32_t;

struct DatagramTag {
  StreamHandle handle;
  /// The batch index of a descriptor or the number of a symbol, or an AnnouncementIndex.
  std::uint32_t index : 24;
  DatagramType type : 8;
};

struct StreamDatagram {
  DatagramTag tag;
  /// Follows the prefix.
  ByteSpan payload;
};

/// Up to kBatchSymbolCount symbols with one handle and ascending numbers, or one other datagram.
using DatagramRun = std::span<const StreamDatagram>;

/// The unsigned part of an announcement, which each sender sets.
struct AnnouncementIndex {
  /// The sender has finished, and keeps the stream only for late peers.
  bool is_retained = false;
  /// The sum of the link latencies from the producer to the sender.
  Duration latency{};

  static AnnouncementIndex decode_index(std::uint32_t index) {
    return {index % 2 != 0, index / 2 * 1ms};
  }
  std::uint32_t encode_index() const {
    return std::min<Duration>(latency, 8s) / 1ms * 2 + is_retained;
  }
};

/// Sets the link, the tag and the prefix, and returns a writer for the rest of the head.
inline WireWriter begin_datagram(OutgoingDatagram& datagram, LinkId link_id, DatagramTag tag) {
  datagram.link_id = link_id;
  datagram.tag = std::bit_cast<std::uint64_t>(tag);
  WireWriter writer(datagram.head);
  writer.write_varint(static_cast<std::uint8_t>(tag.type));
  writer.write_varint(tag.handle);
  writer.write_varint(tag.index);
  return writer;
}

inline DatagramTag read_datagram_prefix(WireReader& reader) {
  DatagramTag tag{};
  tag.type = static_cast<DatagramType>(
      reader.read_varint("datagram_type", static_cast<std::uint8_t>(DatagramType::kSample)));
  tag.handle = reader.read_varint("stream_handle", UINT32_MAX);
  tag.index = reader.read_varint("index", (1U << 24) - 1);
  return tag;
}

/// A symbol carries its sender's path latency in one byte, as a multiple of kPathLatencyUnit plus
/// 1. The producer sends 0, because a path starts at the stripe's root.
constexpr Duration kPathLatencyUnit = 2ms;

inline std::uint8_t encode_path_latency(Duration path_latency) {
  return std::min<std::int64_t>(path_latency / kPathLatencyUnit + 1, UINT8_MAX);
}

/// Returns the receiver's path latency.
inline Duration decode_path_latency(std::uint8_t code, Duration link_rtt) {
  return code == 0 ? 0ms : (code - 1) * kPathLatencyUnit + link_rtt / 2;
}

}  // namespace blockrelay
