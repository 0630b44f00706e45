// The version of the messages on a link.
#pragma once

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

}  // namespace blockrelay
