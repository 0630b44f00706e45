// The version of the messages on a link.
#pragma once

#include <cstddef>
#include <cstdint>

namespace blockrelay {

/// A link uses the highest version that both ends offer, and keeps it until it closes.
using WireVersion = std::uint8_t;

/// That of release 0.5.0.
constexpr WireVersion kMinWireVersion = 2;
constexpr WireVersion kMaxWireVersion = 3;
/// An earlier version bans the sender of a segment, whose header it takes for a false block.
constexpr WireVersion kMinSegmentWireVersion = 3;
/// An earlier version knows only the first three packet flags.
constexpr WireVersion kMinGrantWireVersion = 3;
/// An earlier version bans the sender of a request for pool transactions.
constexpr WireVersion kMinPoolRequestWireVersion = 3;

/// The record of a packet is a header, the packet and a tag.
constexpr std::size_t kLongRecordHeaderBytes = 13, kShortRecordHeaderBytes = 4;
constexpr std::size_t kRecordTagBytes = 16;

constexpr std::size_t get_record_header_bytes(WireVersion wire_version) {
  return wire_version < 3 ? kLongRecordHeaderBytes : kShortRecordHeaderBytes;
}

}  // namespace blockrelay
